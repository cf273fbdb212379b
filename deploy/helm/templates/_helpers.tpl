{{/* Each of these takes a list: the root context, the role, and any more that it names. */}}

{{- define "forkyard.labels" -}}
app.kubernetes.io/name: forkyard
app.kubernetes.io/instance: {{ (index . 0).Release.Name | quote }}
app.kubernetes.io/component: {{ index . 1 }}
{{- end }}

{{- define "forkyard.metadata" -}}
name: {{ (index . 0).Release.Name }}-{{ index . 1 }}
namespace: {{ (index . 0).Release.Namespace | quote }}
labels: {{- include "forkyard.labels" . | nindent 2 }}
{{- end }}

{{- define "forkyard.secret" -}}
{{- $ := index . 0 }}{{ $roles := printf "%ss" (index . 1) -}}
{{ (index $.Values $roles).secret | default (printf "%s-%s" $.Release.Name $roles) }}
{{- end }}

{{/* What all pods have. It also takes the role's own volumes. */}}
{{- define "forkyard.pod" -}}
{{- $ := index . 0 }}{{ $own := index $.Values (printf "%ss" (index . 1)) -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
nodeSelector: {{ merge (dict "kubernetes.io/os" "linux" "kubernetes.io/arch" "amd64") $own.nodeSelector | toJson }}
tolerations: {{ toJson $own.tolerations }}
volumes: {{ concat (slice . 2) $.Values.volumes | toJson }}
{{- end }}

{{/* What all containers have. It also takes the role's port, and a dict of its own args, env and mounts. */}}
{{- define "forkyard.container" -}}
{{- $ := index . 0 }}{{ $role := index . 1 }}{{ $port := index . 2 }}{{ $more := index . 3 }}
{{- $own := index $.Values (printf "%ss" $role) }}
{{- $listen := printf "--listen=0.0.0.0:%d" $port }}
{{- $monitor := printf "--monitor=%s:%d" (ternary "0.0.0.0" "127.0.0.1" $.Values.exposeMonitor) (add $port 10) -}}
name: {{ $role }}
image: {{ required "set image to where you have pushed the released image" $.Values.image | quote }}
args: {{ concat (list $role $listen $monitor) $more.args $.Values.flags $own.flags | toJson }}
env:
  - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
  - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
  {{- range concat $more.env $.Values.env }}
  - {{ toJson . }}
  {{- end }}
ports:
  - {name: api, containerPort: {{ $port }}}
  - {name: monitor, containerPort: {{ add $port 10 }}}
resources: {{ toJson $own.resources }}
volumeMounts: {{ concat $more.mounts $.Values.volumeMounts | toJson }}
terminationMessagePolicy: FallbackToLogsOnError
{{- end }}

{{/* The pod of a gateway or a janitor, which ends within its container. It also takes the role's port, args and env. */}}
{{- define "forkyard.unprivileged" -}}
{{- $ := index . 0 }}{{ $role := index . 1 }}
{{- $etcd := join "," $.Values.etcd | required "set etcd to the URLs of this cluster's own etcd" }}
{{- $args := concat (list "--keys=/etc/forkyard/keys" (print "--etcd=" $etcd)) (index . 3) }}
{{- $keys := dict "name" "keys" "secret" (dict "secretName" (include "forkyard.secret" .)) }}
{{- $mounts := list (dict "name" "keys" "mountPath" "/etc/forkyard/keys") (dict "name" "tmp" "mountPath" "/tmp") -}}
{{ include "forkyard.pod" (list $ $role $keys (dict "name" "tmp" "emptyDir" dict)) }}
topologySpreadConstraints:
  - maxSkew: 1
    topologyKey: kubernetes.io/hostname
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {{- include "forkyard.labels" . | nindent 8 }}
containers:
  - {{ include "forkyard.container" (list $ $role (index . 2) (dict "args" $args "env" (index . 4) "mounts" $mounts)) | indent 4 | trim }}
    securityContext:
      runAsUser: 65532
      runAsGroup: 65532
      runAsNonRoot: true
      readOnlyRootFilesystem: true
      allowPrivilegeEscalation: false
      capabilities: {drop: [ALL]}
      seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "forkyard.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "forkyard.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "forkyard.labels" . | nindent 6 }}
{{- end }}

{{- $host := list . "host" }}
{{- $_ := required "set hosts.resources.limits.memory to what a host and all its sandboxes may use" .Values.hosts.resources.limits.memory }}
{{- $args := list "--name=$(NODE)" "--advertise=$(POD_IP):7781" }}
{{- $join := dict "name" "FORKYARD_JOIN" "valueFrom" (dict "secretKeyRef" (dict "name" (include "forkyard.secret" $host) "key" "join")) }}
{{- $dir := dict "name" "dir" "hostPath" (dict "path" .Values.hosts.dir "type" "DirectoryOrCreate") }}
{{- /* Whatever runs sandboxes on a machine shares out user ids by locks there. */}}
{{- $locks := dict "name" "locks" "hostPath" (dict "path" "/run/lock" "type" "DirectoryOrCreate") }}
{{- $mounts := list (dict "name" "dir" "mountPath" "/var/lib/forkyard") (dict "name" "locks" "mountPath" "/run/lock") -}}
apiVersion: apps/v1
kind: DaemonSet
metadata: {{- include "forkyard.metadata" $host | nindent 2 }}
spec:
  selector:
    matchLabels: {{- include "forkyard.labels" $host | nindent 6 }}
  minReadySeconds: 5
  updateStrategy:
    rollingUpdate: {maxUnavailable: {{ toJson .Values.hosts.maxUnavailable }}}
  template:
    metadata:
      labels: {{- include "forkyard.labels" $host | nindent 8 }}
      annotations:
        cluster-autoscaler.kubernetes.io/enable-ds-eviction: "true"
    spec:
      {{- include "forkyard.pod" (list . "host" $dir $locks) | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}-store
      priorityClassName: {{ quote .Values.hosts.priorityClassName }}
      # Egress then knows the node's addresses for the host's own, and keeps sandboxes from them.
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      # At SIGTERM a host drains: it pauses every sandbox to the store, and only then exits.
      terminationGracePeriodSeconds: {{ int .Values.hosts.drainSeconds }}
      containers:
        - {{ include "forkyard.container" (list . "host" 7781 (dict "args" $args "env" (list $join) "mounts" $mounts)) | indent 10 | trim }}
          securityContext: {privileged: true}
          # The only probe, and it never gives up. In an outage of the store, one for liveness would restart hosts that cannot
          # save, and one for readiness would let an upgrade stop them all at once.
          startupProbe:
            httpGet: {host: 127.0.0.1, port: 7791, path: /healthz}
            periodSeconds: 2
            failureThreshold: 2147483647
---
apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "forkyard.metadata" (list . "store") | nindent 2 }}
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
{{- if hasPrefix "system-" .Values.hosts.priorityClassName }}
---
# Some clusters admit such a class only to a namespace that has a quota for it.
apiVersion: v1
kind: ResourceQuota
metadata: {{- include "forkyard.metadata" $host | nindent 2 }}
spec:
  hard: {pods: 100k}
  scopeSelector:
    matchExpressions:
      - {scopeName: PriorityClass, operator: In, values: [{{ quote .Values.hosts.priorityClassName }}]}
{{- end }}

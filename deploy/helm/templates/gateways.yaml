{{- $gateway := list . "gateway" -}}
# Gateways keep nothing, but their names must last: one that has gone holds `forkyard raise-level` up for a day.
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "forkyard.metadata" $gateway | nindent 2 }}
spec:
  replicas: {{ int .Values.gateways.replicas }}
  serviceName: {{ .Release.Name }}-gateway
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "forkyard.labels" $gateway | nindent 6 }}
  template:
    metadata:
      labels: {{- include "forkyard.labels" $gateway | nindent 8 }}
    spec:
      {{- include "forkyard.unprivileged" (list . "gateway" 7780 list list) | nindent 6 }}
          readinessProbe:
            httpGet: {port: 7780, path: /readyz, scheme: {{ has "--plain-http" .Values.gateways.flags | ternary "HTTP" "HTTPS" }}}
            periodSeconds: 2
            timeoutSeconds: 5
          # The Service takes a moment to stop sending it connections.
          lifecycle:
            preStop: {sleep: {seconds: 3}}
{{- /* While etcd is away no gateway is ready, yet each serves running sandboxes. Clients then reach them by the second Service. */}}
{{- range list "gateway" "any-gateway" }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "forkyard.metadata" (list $ .) | nindent 2 }}
  annotations: {{ toJson $.Values.gateways.service.annotations }}
spec:
  type: {{ $.Values.gateways.service.type }}
  publishNotReadyAddresses: {{ eq . "any-gateway" }}
  selector: {{- include "forkyard.labels" $gateway | nindent 4 }}
  ports:
    - {name: api, port: 7780, targetPort: api}
{{- end }}
---
{{ include "forkyard.disruptionBudget" $gateway }}

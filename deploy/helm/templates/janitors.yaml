{{- $janitor := list . "janitor" }}
{{- $store := dict "name" "FORKYARD_STORE" "valueFrom" (dict "secretKeyRef" (dict "name" (include "forkyard.secret" $janitor) "key" "store")) -}}
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "forkyard.metadata" $janitor | nindent 2 }}
spec:
  replicas: {{ int .Values.janitors.replicas }}
  # One with a wrong flag or key has exited by then. One with a wrong bucket has not, and shows in `forkyard status`.
  minReadySeconds: 5
  selector:
    matchLabels: {{- include "forkyard.labels" $janitor | nindent 6 }}
  template:
    metadata:
      labels: {{- include "forkyard.labels" $janitor | nindent 8 }}
    spec:
      serviceAccountName: {{ .Release.Name }}-store
      {{- include "forkyard.unprivileged" (list . "janitor" 7782 (list "--advertise=$(POD_IP):7782") (list $store)) | nindent 6 }}
---
{{ include "forkyard.disruptionBudget" $janitor }}

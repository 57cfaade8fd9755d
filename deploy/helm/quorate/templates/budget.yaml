# A healthy fleet can lose any one node, and a node is ready only once it carries its share again.
{{- $nodes := 0 }}
{{- range .Values.zones }}
{{- $nodes = add $nodes (int .) }}
{{- end }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "quorate.labels" . | nindent 4 }}
spec:
  # `maxUnavailable` would count only the sets that have a pod just now, and so let a second pod go.
  minAvailable: {{ sub $nodes 1 }}
  selector:
    matchLabels: {{- include "quorate.labels" . | nindent 6 }}

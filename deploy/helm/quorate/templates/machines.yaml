# The pods, as the machines of a fleet file. No pod reads it.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-machines
  labels: {{- include "quorate.labels" . | nindent 4 }}
data:
  fleet.toml: |
    {{- range $zone, $count := .Values.zones }}
    {{- range until (int $count) }}
    [[machine]]
    host = "{{ $.Release.Name }}-{{ $zone }}-{{ . }}.{{ $.Release.Name }}.{{ $.Release.Namespace }}.svc.{{ $.Values.clusterDomain }}"
    zone = "{{ $zone }}"
    {{- end }}
    {{- end }}

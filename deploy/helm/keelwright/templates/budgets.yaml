{{- /* A group of one has no member to spare, and a budget would keep its node from ever being drained. */ -}}
{{- range .Values.groups }}
{{- $size := int (include "keelwright.size" (list $ .)) }}
{{- $spares := int (include "keelwright.spares" (list $ .)) }}
{{- if gt $size 1 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-group-{{ int . }}
  labels: {{- include "keelwright.labels" $ | nindent 4 }}
  annotations: {keelwright-spares: "{{ $spares }}"}
spec:
  minAvailable: {{ add $size $spares -1 }}
  selector:
    matchLabels:
      {{- include "keelwright.selector" $ | nindent 6 }}
      keelwright-group: "{{ int . }}"
{{- end }}
{{- end }}

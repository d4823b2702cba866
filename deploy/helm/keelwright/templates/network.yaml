{{- /* A rule whose "from" is empty admits everybody, so an empty list must leave its rule out. */ -}}
{{- if .Values.networkPolicy.enabled }}
# Nothing reaches the release's pods, but for what the policies below allow.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "keelwright.labels" . | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- include "keelwright.selector" . | nindent 6 }}
  policyTypes: [Ingress]
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}-acceptors
  labels: {{- include "keelwright.labels" . | nindent 4 }}
spec:
  podSelector:
    matchLabels:
      {{- include "keelwright.selector" . | nindent 6 }}
      app.kubernetes.io/component: acceptor
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7400, protocol: UDP}, {port: 7400, protocol: TCP}]
      from:
        - podSelector:
            matchLabels: {{- include "keelwright.selector" . | nindent 14 }}
    {{- with .Values.networkPolicy.clients }}
    - ports: [{port: 7400, protocol: UDP}, {port: 7400, protocol: TCP}] # they use TCP where UDP does not pass
      from: {{ toJson . }}
    {{- end }}
    {{- with .Values.networkPolicy.metrics }}
    - ports: [{port: 7401, protocol: TCP}]
      from: {{ toJson . }}
    {{- end }}
{{- if and .Values.console.enabled .Values.networkPolicy.console }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}-console
  labels: {{- include "keelwright.labels" . | nindent 4 }}
spec:
  podSelector:
    matchLabels:
      {{- include "keelwright.selector" . | nindent 6 }}
      app.kubernetes.io/component: console
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7480, protocol: TCP}]
      from: {{ toJson .Values.networkPolicy.console }}
{{- end }}
{{- end }}

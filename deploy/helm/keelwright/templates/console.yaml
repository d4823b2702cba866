{{- if .Values.console.enabled }}
{{- $name := print .Release.Name "-console" }}
{{- $self := print (include "keelwright.selector" .) "\napp.kubernetes.io/component: console" }}
{{- $url := urlParse .Values.console.url }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- include "keelwright.labels" . | nindent 4 }}
spec:
  replicas: 1
  selector:
    matchLabels: {{- $self | nindent 6 }}
  template:
    metadata:
      labels: {{- $self | nindent 8 }}
    spec:
      {{- include "keelwright.pod" . | nindent 6 }}
      containers:
        - name: console
          {{- include "keelwright.container" . | nindent 10 }}
          args:
            - console
            - --listen=:7480
            - {{ print "--url=" .Values.console.url | quote }}
            - --token-file=/etc/keelwright/token
          ports:
            - {name: http, containerPort: 7480, protocol: TCP}
          readinessProbe:
            httpGet: {path: /healthz, port: http}
          resources: {{ toJson .Values.console.resources }}
          volumeMounts:
            - {name: credential, mountPath: /etc/keelwright, readOnly: true}
      volumes:
        - {{ include "keelwright.credential" (list . $name) | indent 10 | trim }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "keelwright.labels" . | nindent 4 }}
spec:
  selector: {{- $self | nindent 4 }}
  ports:
    - {name: http, port: 80, targetPort: http}
{{- with .Values.console.ingress }}
{{- if .enabled }}
---
apiVersion: networking.k8s.io/v1
kind: Ingress
metadata:
  name: {{ $name }}
  labels: {{- include "keelwright.labels" $ | nindent 4 }}
  annotations: {{ toJson .annotations }}
spec:
  {{- with .className }}
  ingressClassName: {{ . }}
  {{- end }}
  tls:
    - hosts: [{{ $url.hostname | quote }}]
      {{- with .tlsSecret }}
      secretName: {{ . }}
      {{- end }}
  rules:
    - host: {{ $url.hostname | quote }}
      http:
        paths:
          - path: {{ $url.path | trimSuffix "/" | default "/" | quote }}
            pathType: Prefix
            backend:
              service: {name: {{ $name }}, port: {name: http}}
{{- end }}
{{- end }}
{{- include "keelwright.certificate" (list . $name "admin/console") }}
{{- end }}

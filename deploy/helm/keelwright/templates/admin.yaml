{{- if .Values.admin.enabled }}
{{- $name := print .Release.Name "-admin" }}
{{- $self := print (include "keelwright.selector" .) "\napp.kubernetes.io/component: admin" }}
# It is a StatefulSet only so that its pod keeps one name, which `kubectl cp` needs.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "keelwright.labels" . | nindent 4 }}
spec:
  serviceName: {{ $name }}
  replicas: 1
  selector:
    matchLabels: {{- $self | nindent 6 }}
  template:
    metadata:
      labels: {{- $self | nindent 8 }}
      annotations:
        kubectl.kubernetes.io/default-container: admin
    spec:
      {{- include "keelwright.pod" . | nindent 6 }}
      terminationGracePeriodSeconds: 2
      containers:
        # The console keeps this container running, and can be seen with `kubectl port-forward`.
        - name: admin
          {{- include "keelwright.container" . | nindent 10 }}
          args: [console, --listen=127.0.0.1:7480]
          workingDir: /admin
          resources: {{ toJson .Values.admin.resources }}
          volumeMounts:
            - {name: credential, mountPath: /etc/keelwright, readOnly: true}
            - {name: work, mountPath: /admin}
        {{- with .Values.admin.filesImage }}
        - name: files
          image: {{ . | quote }}
          command: [sleep, "2147483647"]
          {{- include "keelwright.confined" $ | nindent 10 }}
          resources:
            requests: {cpu: 1m, memory: 8Mi}
          volumeMounts:
            - {name: work, mountPath: /admin}
        {{- end }}
      volumes:
        - {{ include "keelwright.credential" (list . $name) | indent 10 | trim }}
        - name: work
          emptyDir: {medium: Memory, sizeLimit: 1Gi} # the authority is copied here, and must not reach a disk
{{- include "keelwright.certificate" (list . $name "admin/admin") }}
{{- end }}

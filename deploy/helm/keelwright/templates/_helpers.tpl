{{/* These take the chart's context. */}}

{{- define "keelwright.selector" -}}
app.kubernetes.io/name: keelwright
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "keelwright.labels" -}}
{{ include "keelwright.selector" . }}
app.kubernetes.io/managed-by: {{ .Release.Service }}
helm.sh/chart: {{ .Chart.Name }}-{{ .Chart.Version }}
{{- end }}

{{/* Every acceptor and spare, as YAML under the key "all". */}}
{{- define "keelwright.acceptors" -}}
all:
{{- range $group := .Values.groups }}
{{- $size := int (include "keelwright.size" (list $ $group)) }}
{{- range $member := until (int (add $size (include "keelwright.spares" (list $ $group)))) }}
{{- $role := lt $member $size | ternary "acceptor" "spare" }}
{{- $id := lt $member $size | ternary (toString (add (mul 16 $group) $member)) (printf "%d-%d" (int $group) (sub $member $size)) }}
  - id: "{{ $id }}"
    role: {{ $role }}
    name: {{ $.Release.Name }}-{{ $role }}-{{ $id }}
    group: "{{ int $group }}"
    size: {{ $size }}
    {{- with $.Values.zones }}
    zone: {{ index . (mod $member (len .)) | quote }}
    {{- end }}
{{- end }}
{{- end }}
{{- end }}

{{- define "keelwright.pod" -}}
automountServiceAccountToken: false # or a pod could ask Kubernetes for another's key
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with .Values.image.pullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
{{- end }}

{{- define "keelwright.confined" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "keelwright.container" -}}
image: "{{ required "set image.repository to where you pushed Keelwright's image" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
env:
  - {name: KEELWRIGHT_PROFILE, value: /etc/keelwright/profile.toml}
{{ include "keelwright.confined" . }}
{{- end }}

{{/* A group's size, from a list of the chart's context and the group's number. Only an upgrade may leave it unsaid. */}}
{{- define "keelwright.size" -}}
{{- $values := (first .).Values }}
{{- $size := get ($values.groupSizes | default dict) (toString (int (last .))) | default $values.groupSize }}
{{- if not (or $size (first .).Release.IsUpgrade) }}
{{- fail "set groupSize to the number of acceptors that `keelwright init` was given: 6 for production, or 3 for a release that was installed without it" }}
{{- end }}
{{- int ($size | default 3) }}
{{- end }}

{{/* How many spares it has, from the same list. */}}
{{- define "keelwright.spares" -}}
{{- $chart := first . }}
{{- $budget := lookup "policy/v1" "PodDisruptionBudget" $chart.Release.Namespace (printf "%s-group-%d" $chart.Release.Name (int (last .))) }}
{{- $spares := kindIs "invalid" $chart.Values.spares | ternary (dig "metadata" "annotations" "keelwright-spares" 0 $budget) $chart.Values.spares }}
{{- eq (mod (include "keelwright.size" .) 2) 0 | ternary (int $spares) 0 }}
{{- end }}

{{/* These take a list of the chart's context and a pod's name. */}}

{{/* It is mounted whole, since Kubernetes never updates a file that is mounted with subPath. */}}
{{- define "keelwright.credential" -}}
{{- $name := index . 1 }}
{{- $issuer := (first .).Values.certManager -}}
name: credential
projected:
  defaultMode: 288 # 0440
  sources:
    - secret: {name: {{ $name }}}
    {{- if and $issuer.enabled $issuer.bundleConfigMap }}
    - secret:
        name: {{ $name }}-tls
        items: [{key: tls.crt, path: tls.crt}, {key: tls.key, path: tls.key}]
    - configMap:
        name: {{ $issuer.bundleConfigMap }}
        items: [{key: ca.crt, path: ca.crt}]
    {{- else if $issuer.enabled }}
    - secret: {name: {{ $name }}-tls}
    {{- end }}
{{- end }}

{{/* The list's third item is the holder, ROLE/NAME. */}}
{{- define "keelwright.certificate" -}}
{{- $name := index . 1 }}
{{- $holder := index . 2 }}
{{- $labels := include "keelwright.labels" (first .) }}
{{- with (first .).Values.certManager }}
{{- if .enabled }}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  secretName: {{ $name }}-tls
  issuerRef: {{ toJson .issuerRef }}
  duration: {{ .duration }}
  privateKey: {algorithm: ECDSA, size: 256, rotationPolicy: Always}
  usages: [digital signature, client auth, server auth]
  uris:
    - spiffe://{{ .trustDomain }}/keelwright/{{ .cluster }}/{{ $holder }}
{{- end }}
{{- end }}
{{- end }}

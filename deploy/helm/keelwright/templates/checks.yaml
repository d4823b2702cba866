{{- /* Mistakes that values.schema.json cannot explain. This file renders nothing. */ -}}

{{- if gt (len .Release.Name) 35 }}
{{- fail "the release's name may have at most 35 characters, since the names of its pods are made from it" }}
{{- end }}

{{- $zones := len .Values.zones }}
{{- if and (gt $zones 0) (lt $zones 3) (gt (int .Values.groupSize) 1) (eq .Values.spread.zones "required") }}
{{- fail "with fewer than three zones, one holds a majority of each group, and losing it stops every transaction: list three zones, or accept that with spread.zones=preferred" }}
{{- end }}

{{- with .Values.certManager }}
{{- if and .enabled (not (and .issuerRef.name .trustDomain .cluster)) }}
{{- fail "certManager needs issuerRef.name, trustDomain and cluster: `keelwright trust-issuer` prints the last two" }}
{{- end }}
{{- if and .enabled (not .idsAreReserved) }}
{{- fail "by default cert-manager would sign an acceptor's certificate for any namespace, whose pods could then decide transactions: reserve this cluster's SPIFFE IDs as docs/guides/kubernetes.md says, and then set certManager.idsAreReserved=true" }}
{{- end }}
{{- end }}

{{- if and .Values.console.enabled (not (hasPrefix "https://" .Values.console.url)) }}
{{- fail "console.url must be the address that browsers will use, such as https://ops.example.com/keelwright/" }}
{{- end }}

{{- if and .Values.console.enabled .Values.console.ingress.enabled .Values.networkPolicy.enabled (not .Values.networkPolicy.console) }}
{{- fail "the network policy would keep the ingress controller from the console: select the controller's pods in networkPolicy.console" }}
{{- end }}

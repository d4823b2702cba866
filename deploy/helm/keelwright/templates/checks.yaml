{{- /* Mistakes that values.schema.json cannot explain. This file renders nothing. */ -}}

{{- if gt (len .Release.Name) 35 }}
{{- fail "the release's name may have at most 35 characters, since the names of its pods are made from it" }}
{{- end }}

{{- $zones := len .Values.zones }}
{{- range $group := .Values.groups }}
{{- $size := int (include "keelwright.size" (list $ $group)) }}
{{- if and $zones (gt $size 1) (eq $.Values.spread.zones "required") }}
{{- $most := div (add $size $zones -1) $zones }}
{{- if ge (mul 2 $most) $size }}
{{- fail (printf "one zone would have %d of group %d's %d acceptors, and losing it would stop the group: list three zones, or four for a group of four, or accept that with spread.zones=preferred" $most (int $group) $size) }}
{{- end }}
{{- end }}
{{- with lookup "policy/v1" "PodDisruptionBudget" $.Release.Namespace (printf "%s-group-%d" $.Release.Name (int $group)) }}
{{- $was := sub (add1 .spec.minAvailable) (dig "metadata" "annotations" "keelwright-spares" 0 .) }}
{{- if ne (int $was) $size }}
{{- fail (printf "by its disruption budget group %d has %d acceptors, and a group cannot be resized to %d: set groupSize or groupSizes to what it has, and to change size add a group and retire this one" (int $group) $was $size) }}
{{- end }}
{{- end }}
{{- end }}

{{- if and .Values.spares (not (contains "role: spare" (include "keelwright.acceptors" .))) }}
{{- fail "only a group of four or six can take spares: set spares to 0, or add a group of six" }}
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

# A group of three and the six that take over from it, in three zones, with certificates from cert-manager and the console behind an ingress.
image:
  repository: registry.example.com/keelwright
groups: [0, 1]
groupSize: 6
groupSizes: {"0": 3}
zones: [east, west, north]
certManager:
  enabled: true
  issuerRef: {name: corporate, kind: ClusterIssuer}
  trustDomain: example.com
  cluster: "0123456789abcdef"
  idsAreReserved: true # only once an approval policy does that
  bundleConfigMap: corporate-roots
console:
  enabled: true
  url: https://ops.example.com/keelwright/
  ingress:
    className: traefik
    tlsSecret: ops-example-com
networkPolicy:
  console:
    - namespaceSelector:
        matchLabels: {kubernetes.io/metadata.name: traefik}

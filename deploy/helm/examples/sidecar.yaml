# A service in any language, with the agent beside it. See docs/guides/kubernetes.md.
#
#   keelwright issue client yard vessel yard --authority prod/authority.toml
#   kubectl create secret generic yard-keelwright \
#       --from-file=service.toml=prod/services/yard.toml --from-file=client.toml=prod/clients/yard.toml
#   kubectl create secret generic yard-database --from-literal=url=postgres://yard:PASSWORD@db/yard
apiVersion: apps/v1
kind: Deployment
metadata:
  name: yard
spec:
  replicas: 2
  selector:
    matchLabels: {app: yard}
  template:
    metadata:
      labels:
        app: yard
        keelwright-client: "true" # the chart's network policy admits pods with this label
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532 # only the agent's user and group can open its socket
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        # With restartPolicy, this is a sidecar: it starts before the application and stops after it.
        - name: agent
          image: registry.example.com/keelwright:0.2.0
          restartPolicy: Always
          args:
            - agent
            - --socket=/run/keelwright/agent.sock
            - --client=/etc/keelwright/client.toml
            - --service=/etc/keelwright/service.toml
            - --json
          env:
            - {name: KEELWRIGHT_STATE_DIR, value: /var/lib/keelwright}
            - name: KEELWRIGHT_POSTGRES
              valueFrom:
                secretKeyRef: {name: yard-database, key: url}
          resources:
            requests: {cpu: 250m, memory: 64Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credential, mountPath: /etc/keelwright, readOnly: true}
            - {name: state, mountPath: /var/lib/keelwright}
            - {name: socket, mountPath: /run/keelwright}
      containers:
        # The application gets the socket, and never sees a key.
        - name: application
          image: registry.example.com/yard:1.0.0
          env:
            - {name: KEELWRIGHT_AGENT, value: /run/keelwright/agent.sock}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: socket, mountPath: /run/keelwright}
      volumes:
        - name: credential
          secret: {secretName: yard-keelwright, defaultMode: 288} # 0440
        - name: state
          emptyDir: {}
        - name: socket
          emptyDir: {medium: Memory}

apiVersion: v1
kind: Service
metadata:
  name: hivelane
spec:
  selector: {app.kubernetes.io/name: hivelane, app.kubernetes.io/component: gateway}
  ports:
    - {name: client, port: 7400}
    - {name: mqtt, port: 7402}
    - {name: websocket, port: 7403}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: hivelane-gateway
spec:
  replicas: 3
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: &labels {app.kubernetes.io/name: hivelane, app.kubernetes.io/component: gateway}
  template:
    metadata:
      labels: *labels
    spec:
      # This covers the preStop hook and --shutdown-timeout, for which a stopping pod waits for the calls of consumer groups.
      terminationGracePeriodSeconds: 90
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector: {matchLabels: *labels}
      containers:
        - name: hivelane
          image: hivelane
          args:
            - serve
            # As many as the CPU request.
            - --cores=2
            - --roles=ingress,egress
            - --listen=0.0.0.0:7404
            - --join=hivelane-broker-0.hivelane-brokers,hivelane-broker-1.hivelane-brokers,hivelane-broker-2.hivelane-brokers
            - --credentials=/etc/hivelane/credentials
            - --wait-after-shutdown
          env:
            - {name: HIVELANE_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HIVELANE_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: HIVELANE_ADVERTISE, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports:
            - {name: client, containerPort: 7400}
            - {name: admin, containerPort: 7401}
            - {name: mqtt, containerPort: 7402}
            - {name: websocket, containerPort: 7403}
            # The first of one peer port per core.
            - {name: peer, containerPort: 7404}
          readinessProbe:
            httpGet: {path: /readyz, port: admin, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 6
          livenessProbe:
            httpGet: {path: /healthz, port: admin, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 6
          # The Service must drop this pod before its clients are told to reconnect.
          lifecycle:
            preStop: {sleep: {seconds: 5}}
          # --memory-limit defaults to 60% of the limit, which admits about 48,000 TLS connections.
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: credentials, mountPath: /etc/hivelane/credentials, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: hivelane-credentials}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: hivelane-gateways
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: hivelane, app.kubernetes.io/component: gateway}

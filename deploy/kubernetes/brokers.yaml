# Brokers and gateways are in separate pods, because the kernel kills a whole container that runs out of memory.
# Peers must resolve a broker before it is ready, because it becomes ready by talking to them.
apiVersion: v1
kind: Service
metadata:
  name: hivelane-brokers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: hivelane, app.kubernetes.io/component: broker}
  ports:
    - {name: admin, port: 7401}
    - {name: peer, port: 7404}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: hivelane-broker
spec:
  serviceName: hivelane-brokers
  replicas: 5
  # The founders must start together. An update replaces one pod at a time and waits for its /readyz, but
  # ignores failures of the pods that it has yet to replace. --safe-stop-timeout covers those.
  podManagementPolicy: Parallel
  selector:
    matchLabels: &labels {app.kubernetes.io/name: hivelane, app.kubernetes.io/component: broker}
  template:
    metadata:
      labels: *labels
    spec:
      # A deleted pod keeps serving while its stop is not safe. This is --safe-stop-timeout and two minutes.
      terminationGracePeriodSeconds: 2592120
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: *labels}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {matchLabels: *labels}
      containers:
        - name: hivelane
          image: hivelane
          args:
            - serve
            # As many as the CPU request. Without a CPU limit, the default would be all of the machine's.
            - --cores=4
            - --roles=broker
            - --listen=0.0.0.0:7404
            - --advertise=$(HIVELANE_NAME).hivelane-brokers:7404
            # A pod that is not in the list joins the cluster that the listed ones create.
            - --bootstrap=hivelane-broker-0.hivelane-brokers,hivelane-broker-1.hivelane-brokers,hivelane-broker-2.hivelane-brokers
            # The prefixes to which devices subscribe with wildcards; see docs/shard-keys.md. Only a new cluster takes them.
            - --shard-key=driver/+,rider/+,trip/+
            - --data-dir=/var/lib/hivelane/broker
            - --credentials=/etc/hivelane/credentials
            - --safe-stop-timeout=720h
            # The kubelet restarts a container that exits, which would undo `hivelane shutdown`.
            - --wait-after-shutdown
            - --require-zone
          env:
            - {name: HIVELANE_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: HIVELANE_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            # Kubernetes copies this label from the node since 1.35. Without it the broker refuses to start. If all
            # nodes are in one zone, use {name: HIVELANE_ZONE, value: main}.
            - {name: HIVELANE_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
          ports:
            - {name: admin, containerPort: 7401}
            # The first of one peer port per core.
            - {name: peer, containerPort: 7404}
          readinessProbe:
            httpGet: {path: /readyz, port: admin, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 6
          # This judges only the supervisor. A restart loses all of the pod's replicas, so only a minute without an answer causes one.
          livenessProbe:
            httpGet: {path: /healthz, port: admin, scheme: HTTPS}
            periodSeconds: 10
            timeoutSeconds: 6
            failureThreshold: 6
            # A hung supervisor cannot exit by itself.
            terminationGracePeriodSeconds: 30
          # No CPU limit: throttling pauses the event loop for tens of milliseconds.
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/hivelane}
            - {name: credentials, mountPath: /etc/hivelane/credentials, readOnly: true}
      volumes:
        - name: credentials
          secret: {secretName: hivelane-credentials}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        # A shutdown writes all that the brokers hold, so this follows the pod's memory.
        resources: {requests: {storage: 16Gi}}
---
# An evicted broker is ready again only when its replicas are rebuilt, which holds back the next eviction.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: hivelane-brokers
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: hivelane, app.kubernetes.io/component: broker}

# Six edges. A pod's ordinal is its seat. deploy/README.md says how to make the Secret and the ConfigMap.

apiVersion: v1
kind: Service
metadata:
  name: driftwood
spec:
  clusterIP: None
  # An edge is ready only once it has caught up, for which the others must find it.
  publishNotReadyAddresses: true
  selector: { app: driftwood }
  ports:
    - { name: clients, port: 7400 }
    - { name: edges, port: 7401 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: driftwood
spec:
  # So that no ledger ever lacks two keepers on purpose.
  maxUnavailable: 1
  selector:
    matchLabels: { app: driftwood }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: driftwood
spec:
  serviceName: driftwood
  replicas: 6
  # In order, the first edge would wait for ever to hear from a second. Updates still go one by one.
  podManagementPolicy: Parallel
  # Time for a restarted keeper to have its ledgers whole before the next one stops.
  minReadySeconds: 15
  selector:
    matchLabels: { app: driftwood }
  template:
    metadata:
      labels: { app: driftwood }
      annotations: { backup.velero.io/backup-volumes-excludes: witness }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        fsGroup: 7400
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app: driftwood }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: driftwood }
      initContainers:
        # The edge gets only its own keys. It keeps its copy of the folder current, so that is made once.
        - name: keys
          # Driftwood's image has no shell or tar.
          image: debian:bookworm-slim
          command:
            - sh
            - -c
            - >-
              mkdir -p /var/lib/driftwood/cluster &&
              tar -xzf /etc/driftwood-keys/keys.tar.gz -C /var/lib/driftwood/cluster --skip-old-files
              --exclude=standing
              cluster.toml ca.pem "edges/$DRIFTWOOD_EDGE"
          env: &seat
            - name: DRIFTWOOD_EDGE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" }
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/driftwood }
            - { name: keys, mountPath: /etc/driftwood-keys, readOnly: true }
      containers:
        - name: edge
          image: driftwood:0.1.0
          args:
            - serve
            - /etc/driftwood/app.sql
            - --cluster=/var/lib/driftwood/cluster
            - --witness=/var/lib/driftwood-witness
            - --log-json
          env: *seat
          securityContext: *confined
          ports:
            - { name: clients, containerPort: 7400 }
            - { name: edges, containerPort: 7401 }
          resources:
            requests: { cpu: "1", memory: 512Mi }
            limits: { memory: 1Gi }
          # By plain HTTP, which an overloaded edge never turns away.
          readinessProbe:
            httpGet: { port: clients, path: /ready }
            periodSeconds: 5
            timeoutSeconds: 3
            failureThreshold: 6
          # Patient, because a restart would not help an edge that is starved of CPU.
          livenessProbe:
            httpGet: { port: clients, path: /health }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 30
          volumeMounts:
            - { name: data, mountPath: /var/lib/driftwood }
            - { name: app, mountPath: /etc/driftwood, readOnly: true }
            - { name: witness, mountPath: /var/lib/driftwood-witness }
      volumes:
        - name: app
          configMap: { name: driftwood-app }
        - name: keys
          secret: { secretName: driftwood-keys }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 10Gi }
    # Never back up, snapshot, clone or restore this one: see deploy/README.md, also before you delete it.
    - metadata:
        name: witness
        labels: { velero.io/exclude-from-backup: "true" }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          # It holds little more than a copy of the SQL file. Few providers sell less.
          requests: { storage: 1Gi }

# Three nodes of one pool. docs/installation.md says what to edit, and which secret to create.
apiVersion: v1
kind: ConfigMap
metadata:
  name: deedstore
data:
  deed.toml: |
    pool = "s3://my-bucket/pool"
    region = "us-east-1"
    # If the pods' primary address is IPv6, replace 0.0.0.0 with [::].
    listen = "0.0.0.0:9100"
    peer-listen = "0.0.0.0:9101"
    health-listen = "0.0.0.0:9102"  # An overloaded node delays new connections to the API.
    token-file = "/etc/deedstore/secret/token"
    shutdown-delay = 10  # Seconds; longer than the service needs to remove the pod.
---
# Give this account access to the bucket, for example through EKS Pod Identity.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: deedstore
---
apiVersion: v1
kind: Service
metadata:
  name: deedstore
spec:
  selector: {app: deedstore}
  ports:
    - {name: api, port: 9100, targetPort: api}
---
# Gives each pod a DNS name, for clients that fail over by themselves.
apiVersion: v1
kind: Service
metadata:
  name: deedstore-nodes
spec:
  clusterIP: None
  selector: {app: deedstore}
  ports:
    - {name: api, port: 9100, targetPort: api}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: deedstore
spec:
  maxUnavailable: 10%
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app: deedstore}
---
# A node needs no volume. A StatefulSet only keeps its name, which is its server id.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: deedstore
spec:
  serviceName: deedstore-nodes
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: deedstore}
  template:
    metadata:
      labels: {app: deedstore}
    spec:
      serviceAccountName: deedstore
      terminationGracePeriodSeconds: 45  # A node exits at most 30 s after its shutdown-delay.
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: deedstore}
      containers:
        - name: node
          image: deedstore:0.7.0
          args:
            - node
            - --config=/etc/deedstore/config/deed.toml
            - --server-id=$(POD_NAME).$(POD_NAMESPACE)
            - --peer-advertise=$(POD_IP)
            - --memory-limit=$(MEMORY_LIMIT)
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: MEMORY_LIMIT  # All budgets follow from it. Without it, they stop at 2Gi.
              valueFrom: {resourceFieldRef: {resource: limits.memory}}
          envFrom:
            - secretRef: {name: deedstore-aws, optional: true}
          ports:
            - {name: api, containerPort: 9100}
            - {name: peer, containerPort: 9101}
            - {name: health, containerPort: 9102}
          readinessProbe:
            httpGet: {path: /healthz, port: health}
            periodSeconds: 2
            timeoutSeconds: 2
          # /healthz also fails while the store denies access, which a restart cannot fix.
          startupProbe:
            tcpSocket: {port: health}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            tcpSocket: {port: health}
          resources:
            # No CPU limit: a throttled node delays every table that it leads.
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
            runAsNonRoot: true
            seccompProfile: {type: RuntimeDefault}
          volumeMounts:
            - {name: config, mountPath: /etc/deedstore/config}
            - {name: secret, mountPath: /etc/deedstore/secret}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: config
          configMap: {name: deedstore}
        - name: secret
          secret: {secretName: deedstore}
        - name: temporary
          emptyDir: {}

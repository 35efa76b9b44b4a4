# One node. Each has its own name, key, roles and zone, and so its own StatefulSet.
# ./manifests fills in the variables, and keeps the "if" blocks that fit the node.
apiVersion: v1
kind: Service
metadata:
  name: "${NODE}"
spec:
  # Nodes must reach each other to become ready.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: hindsight
    app.kubernetes.io/instance: "${NODE}"
  ports:
    - name: nodes
      port: ${NODE_PORT}
    # if gateway
    - name: https
      port: ${HTTPS_PORT}
    # end
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: "${NODE}"
spec:
  serviceName: "${NODE}"
  replicas: 1
  # Otherwise a new image would restart all nodes at once.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels:
      app.kubernetes.io/name: hindsight
      app.kubernetes.io/instance: "${NODE}"
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests:
            storage: ${DISK}
  template:
    metadata:
      labels:
        app.kubernetes.io/name: hindsight
        app.kubernetes.io/instance: "${NODE}"
        app.kubernetes.io/component: ${COMPONENT}
    spec:
      nodeSelector:
        topology.kubernetes.io/zone: "${ZONE}"
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: hindsight
      # A gateway takes up to 75 s to finish its requests.
      terminationGracePeriodSeconds: 90
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      volumes:
        - name: config
          projected:
            defaultMode: 288 # 0440
            sources:
              - configMap:
                  name: hindsight
              - secret:
                  name: "${NODE}"
        - name: tmp
          emptyDir: {}
      containers:
        - name: node
          image: "${IMAGE}"
          # A node must own its folder, and the top of a volume belongs to root.
          args:
            - node
            - --config=/etc/hindsight/cluster.json
            - --name=${NODE}
            - --data=/var/lib/hindsight/data
          # A node sizes its threads, its heap and its serving copy by these.
          resources:
            limits:
              cpu: "${CORES}"
              memory: ${MEMORY}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - name: config
              mountPath: /etc/hindsight
              readOnly: true
            - name: data
              mountPath: /var/lib/hindsight
            - name: tmp
              mountPath: /tmp
          ports:
            - name: nodes
              containerPort: ${NODE_PORT}
            # A node without a gateway answers only its probes here.
            - name: https
              containerPort: ${HTTPS_PORT}
          # Catching up gets a day.
          startupProbe:
            httpGet: {scheme: HTTPS, port: https, path: "/ready?stores=any&roles=spare"}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 17280
          # The budget goes by this, so it fails while any role of the node cannot vote.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: https, path: "/ready?stores=any&roles=spare"}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 2
            successThreshold: 3
          livenessProbe:
            httpGet: {scheme: HTTPS, port: https, path: /health}
            timeoutSeconds: 10
            failureThreshold: 6

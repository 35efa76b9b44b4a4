# The address for clients. ./manifests fills in the variables.
apiVersion: v1
kind: Service
metadata:
  name: hindsight
spec:
  selector:
    app.kubernetes.io/name: hindsight
    app.kubernetes.io/component: gateway
  ports:
    - name: https
      port: ${HTTPS_PORT}
      targetPort: https
---
# Any two nodes may be the majority of a shard or of the ledger, so one budget covers them all.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: hindsight
spec:
  # Not maxUnavailable, which counts only the StatefulSets that have a pod at that moment.
  minAvailable: ${ALL_BUT_ONE}
  selector:
    matchLabels:
      app.kubernetes.io/name: hindsight
    # "kubectl apply" deletes nothing, and the pod of a removed node must not count.
    matchExpressions:
      - {key: app.kubernetes.io/instance, operator: In, values: ${NAMES}}

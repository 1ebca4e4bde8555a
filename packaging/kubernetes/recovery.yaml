# The controller that makes pods follow their volumes.
apiVersion: v1
kind: ServiceAccount
metadata: {name: epochvol-recovery, namespace: epochvol}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: epochvol-recovery}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [list, watch, patch, delete]}
  - {apiGroups: [""], resources: [pods/eviction], verbs: [create]}
  - {apiGroups: [""], resources: [persistentvolumes], verbs: [list, watch, patch]}
  - {apiGroups: [""], resources: [persistentvolumeclaims, nodes], verbs: [list, watch]}
  - {apiGroups: [""], resources: [events], verbs: [create, patch]}
  - {apiGroups: [storage.k8s.io], resources: [storageclasses], verbs: [list, watch]}
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [list, watch]}
  - apiGroups: [admissionregistration.k8s.io]
    resources: [mutatingwebhookconfigurations]
    resourceNames: [epochvol-recovery]
    verbs: [patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: epochvol-recovery, namespace: epochvol}
rules:
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [get, create, update]}
  - {apiGroups: [discovery.k8s.io], resources: [endpointslices], resourceNames: [epochvol-recovery], verbs: [create, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: epochvol-recovery}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: epochvol-recovery}
subjects: [{kind: ServiceAccount, name: epochvol-recovery, namespace: epochvol}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: epochvol-recovery, namespace: epochvol}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: epochvol-recovery}
subjects: [{kind: ServiceAccount, name: epochvol-recovery, namespace: epochvol}]
---
# The leader writes this Service's endpoint, and the webhook's caBundle.
apiVersion: v1
kind: Service
metadata: {name: epochvol-recovery, namespace: epochvol}
spec:
  ports: [{name: webhook, port: 443}]
---
apiVersion: admissionregistration.k8s.io/v1
kind: MutatingWebhookConfiguration
metadata: {name: epochvol-recovery}
webhooks:
  - name: placement.csi.epochvol.io
    admissionReviewVersions: [v1]
    sideEffects: None
    failurePolicy: Ignore
    timeoutSeconds: 5
    clientConfig: {service: {name: epochvol-recovery, namespace: epochvol}}
    rules: [{apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [CREATE]}]
    matchConditions:
      - name: has-claim
        expression: has(object.spec.volumes) && object.spec.volumes.exists(v, has(v.persistentVolumeClaim) || has(v.ephemeral))
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: epochvol-recovery, namespace: epochvol}
spec:
  replicas: 3
  selector: {matchLabels: {app: epochvol-recovery}}
  template:
    metadata:
      labels: {app: epochvol-recovery}
      annotations: {csi.epochvol.io/previous-release: "0.5.0"} # Each release replaces the pods, also under the same image tag.
    spec:
      serviceAccountName: epochvol-recovery
      priorityClassName: system-cluster-critical
      securityContext: {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/region
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector: {matchLabels: {app: epochvol-recovery}}
          matchLabelKeys: [pod-template-hash]
      volumes:
        - {name: configuration, configMap: {name: epochvol}}
        - {name: certificate, secret: {secretName: epochvol-administrator}}
      containers:
        - name: recovery
          image: localhost/epochvol-csi
          imagePullPolicy: IfNotPresent
          command: [epochvol-csi, recovery, --pod-ip=$(POD_IP)]
          ports: [{name: webhook, containerPort: 9443}]
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            # A connection to the API server of a lost region then ends after 10 s, and not 45 s.
            - {name: HTTP2_READ_IDLE_TIMEOUT_SECONDS, value: "5"}
            - {name: HTTP2_PING_TIMEOUT_SECONDS, value: "5"}
          resources: {requests: {cpu: 100m, memory: 128Mi}}
          volumeMounts:
            - {name: configuration, mountPath: /etc/epochvol/cluster.yaml, subPath: cluster.yaml}
            - {name: certificate, mountPath: /etc/epochvol/certificates/administrators/kubernetes}

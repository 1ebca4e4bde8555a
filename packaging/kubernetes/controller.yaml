apiVersion: v1
kind: ServiceAccount
metadata: {name: epochvol-controller, namespace: epochvol}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: epochvol-controller}
rules:
  - {apiGroups: [""], resources: [persistentvolumes], verbs: [get, list, watch, create, patch, delete]}
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [get, list, watch, update]}
  - {apiGroups: [""], resources: [persistentvolumeclaims/status], verbs: [patch]}
  - {apiGroups: [""], resources: [nodes], verbs: [get, list, watch]}
  - {apiGroups: [""], resources: [events], verbs: [list, watch, create, update, patch]}
  - {apiGroups: [storage.k8s.io], resources: [storageclasses, volumeattributesclasses], verbs: [get, list, watch]}
  - {apiGroups: [snapshot.storage.k8s.io], resources: [volumesnapshotclasses, volumesnapshots], verbs: [get, list, watch]}
  - {apiGroups: [snapshot.storage.k8s.io], resources: [volumesnapshotcontents], verbs: [get, list, watch, update, patch]}
  - {apiGroups: [snapshot.storage.k8s.io], resources: [volumesnapshotcontents/status], verbs: [update, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: epochvol-controller, namespace: epochvol}
rules:
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [get, create, update]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: epochvol-controller}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: epochvol-controller}
subjects: [{kind: ServiceAccount, name: epochvol-controller, namespace: epochvol}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: epochvol-controller, namespace: epochvol}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: epochvol-controller}
subjects: [{kind: ServiceAccount, name: epochvol-controller, namespace: epochvol}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: epochvol-controller, namespace: epochvol}
spec:
  replicas: 3
  selector: {matchLabels: {app: epochvol-controller}}
  template:
    metadata:
      labels: {app: epochvol-controller}
      annotations: {csi.epochvol.io/previous-release: "0.5.0"} # Each release replaces the pods, also under the same image tag.
    spec:
      serviceAccountName: epochvol-controller
      priorityClassName: system-cluster-critical
      securityContext: {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/region
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector: {matchLabels: {app: epochvol-controller}}
          matchLabelKeys: [pod-template-hash]
      volumes:
        - {name: configuration, configMap: {name: epochvol}}
        - {name: certificate, secret: {secretName: epochvol-administrator}}
        - {name: socket, emptyDir: {}}
      containers:
        - name: driver
          image: localhost/epochvol-csi
          imagePullPolicy: IfNotPresent
          command: [epochvol-csi, controller]
          resources: {requests: {cpu: 10m, memory: 64Mi}}
          volumeMounts:
            - {name: configuration, mountPath: /etc/epochvol/cluster.yaml, subPath: cluster.yaml}
            - {name: certificate, mountPath: /etc/epochvol/certificates/administrators/kubernetes}
            - {name: socket, mountPath: /run/csi}
        - name: provisioner
          image: registry.k8s.io/sig-storage/csi-provisioner:v6.4.1
          args: [--csi-address=/run/csi/socket, --leader-election, --timeout=60s, --extra-create-metadata]
          resources: {requests: {cpu: 10m, memory: 64Mi}}
          volumeMounts: [{name: socket, mountPath: /run/csi}]
        - name: snapshotter
          image: registry.k8s.io/sig-storage/csi-snapshotter:v8.7.1
          args: [--csi-address=/run/csi/socket, --leader-election, --timeout=60s]
          resources: {requests: {cpu: 10m, memory: 64Mi}}
          volumeMounts: [{name: socket, mountPath: /run/csi}]
        - name: resizer
          image: registry.k8s.io/sig-storage/csi-resizer:v1.14.0
          args: [--csi-address=/run/csi/socket, --leader-election, --timeout=60s, --handle-volume-inuse-error=false]
          resources: {requests: {cpu: 10m, memory: 64Mi}}
          volumeMounts: [{name: socket, mountPath: /run/csi}]

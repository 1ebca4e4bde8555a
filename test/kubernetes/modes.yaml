# The classes and claims of modes-pod.yaml.
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata: {name: xfs}
provisioner: csi.epochvol.io
allowVolumeExpansion: true
parameters: {region: east, standbyRegion: west, tenant: kubernetes, csi.storage.k8s.io/fstype: xfs}
---
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata: {name: encrypted}
provisioner: csi.epochvol.io
allowVolumeExpansion: true
parameters:
  region: east
  standbyRegion: west
  tenant: kubernetes
  encryption: luks
  csi.storage.k8s.io/fstype: xfs
  csi.storage.k8s.io/node-publish-secret-name: volume-key
  csi.storage.k8s.io/node-publish-secret-namespace: ${pvc.namespace}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: xfs, annotations: {csi.epochvol.io/group: modes}}
spec: {accessModes: [ReadWriteOnce], storageClassName: xfs, volumeMode: Filesystem, resources: {requests: {storage: 32Mi}}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: raw, annotations: {csi.epochvol.io/group: modes}}
spec: {accessModes: [ReadWriteOnce], storageClassName: xfs, volumeMode: Block, resources: {requests: {storage: 32Mi}}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: encrypted-xfs, annotations: {csi.epochvol.io/group: modes}}
spec: {accessModes: [ReadWriteOnce], storageClassName: encrypted, volumeMode: Filesystem, resources: {requests: {storage: 32Mi}}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: encrypted-raw, annotations: {csi.epochvol.io/group: modes}}
spec: {accessModes: [ReadWriteOnce], storageClassName: encrypted, volumeMode: Block, resources: {requests: {storage: 32Mi}}}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: read-only, annotations: {csi.epochvol.io/group: modes}}
spec: {accessModes: [ReadWriteOnce], storageClassName: epochvol, volumeMode: Filesystem, resources: {requests: {storage: 32Mi}}}

apiVersion: v1
kind: Namespace
metadata:
  name: epochvol
  labels: {pod-security.kubernetes.io/enforce: privileged}
---
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata: {name: csi.epochvol.io}
spec: {attachRequired: false, fsGroupPolicy: File}

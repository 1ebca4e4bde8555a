# The shipped manifests, for a cluster of two nodes that has no registry and no external-resizer.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [../../packaging/kubernetes, classes.yaml]
patches:
  - target: {name: epochvol-controller, kind: Deployment}
    patch: |
      - {op: replace, path: /spec/replicas, value: 1}
      - {op: add, path: /spec/template/spec/hostNetwork, value: true} # `epochvol local` listens on 127.0.0.1.
      - {op: replace, path: /spec/template/spec/containers/1/image, value: "localhost/tools:test"}
      - {op: add, path: /spec/template/spec/containers/1/command, value: [csi-provisioner]}
      - {op: replace, path: /spec/template/spec/containers/2/image, value: "localhost/tools:test"}
      - {op: add, path: /spec/template/spec/containers/2/command, value: [csi-snapshotter]}
      - {op: remove, path: /spec/template/spec/containers/3}
  - target: {name: epochvol-recovery, kind: Deployment}
    patch: |
      - {op: replace, path: /spec/replicas, value: 2}
      - {op: add, path: /spec/strategy, value: {rollingUpdate: {maxSurge: 0, maxUnavailable: 1}}} # Each node has one port.
      - {op: add, path: /spec/template/spec/hostNetwork, value: true}

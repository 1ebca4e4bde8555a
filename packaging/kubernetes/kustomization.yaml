# The Kubernetes driver of epochvol. docs/how-to/kubernetes.md describes its installation.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [driver.yaml, controller.yaml, attachments.yaml, node.yaml, recovery.yaml]

# The node plugin, which formats, mounts and unmounts the devices of epochvol-attachments.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: epochvol-node, namespace: epochvol}
spec:
  selector: {matchLabels: {app: epochvol-node}}
  template:
    metadata:
      labels: {app: epochvol-node}
      annotations: {csi.epochvol.io/previous-release: "0.5.0"} # Each release replaces the pods, also under the same image tag.
    spec:
      hostNetwork: true # The plugin starts before the node's pod network.
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      nodeSelector: {kubernetes.io/os: linux}
      tolerations: [{operator: Exists}]
      volumes:
        - {name: state, hostPath: {path: /var/lib/epochvol-csi, type: DirectoryOrCreate}}
        - {name: kubelet, hostPath: {path: /var/lib/kubelet, type: Directory}}
        - {name: devices, hostPath: {path: /dev}}
      containers:
        - name: driver
          image: localhost/epochvol-csi
          imagePullPolicy: IfNotPresent
          command: [epochvol-csi, node, --node-name=$(NODE_NAME), --dir=/state/attachments]
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: DM_DISABLE_UDEV, value: "1"} # cryptsetup cannot wait for the host's udev in a container.
          securityContext: {privileged: true}
          resources: {requests: {cpu: 100m, memory: 64Mi}}
          # A rollout stops at the first node whose devices are not served.
          startupProbe:
            exec: {command: [epochvol, attachment, list, --dir=/state/attachments]}
            periodSeconds: 5
            timeoutSeconds: 10
            failureThreshold: 120
          volumeMounts:
            - {name: state, mountPath: /state}
            - {name: devices, mountPath: /dev}
            - {name: kubelet, mountPath: /var/lib/kubelet, mountPropagation: Bidirectional}

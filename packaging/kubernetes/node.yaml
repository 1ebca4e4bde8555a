apiVersion: apps/v1
kind: DaemonSet
metadata: {name: epochvol-node, namespace: epochvol}
spec:
  selector: {matchLabels: {app: epochvol-node}}
  template:
    metadata: {labels: {app: epochvol-node}}
    spec:
      hostNetwork: true # An attachment can be resumed only in its own network namespace.
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      nodeSelector: {kubernetes.io/os: linux}
      tolerations: [{operator: Exists}]
      volumes:
        - {name: configuration, configMap: {name: epochvol}}
        - {name: certificate, secret: {secretName: epochvol-tenant}}
        - {name: state, hostPath: {path: /var/lib/epochvol-csi, type: DirectoryOrCreate}}
        - {name: kubelet, hostPath: {path: /var/lib/kubelet, type: Directory}}
        - {name: devices, hostPath: {path: /dev}}
        - {name: shared-memory, hostPath: {path: /dev/shm}}
        - {name: modules, hostPath: {path: /lib/modules}}
        - {name: machine-id, hostPath: {path: /etc/machine-id, type: File}}
      initContainers:
        - name: load-module
          image: localhost/epochvol-csi
          imagePullPolicy: IfNotPresent
          command: [modprobe, --all, nbd, dm-crypt]
          securityContext: {privileged: true}
          volumeMounts: [{name: modules, mountPath: /lib/modules, readOnly: true}]
      containers:
        - name: attachments
          image: localhost/epochvol-csi
          imagePullPolicy: IfNotPresent
          command: [epochvol, attachment, serve, --config=/etc/epochvol/cluster.yaml]
          env: [{name: EPOCHVOL_ATTACHMENT_DIR, value: /state/attachments}]
          securityContext: {privileged: true}
          resources: {requests: {cpu: 200m, memory: 128Mi}}
          # A rollout stops at the first node on which the new process does not answer.
          startupProbe: {exec: {command: [epochvol, attachment, list]}, periodSeconds: 5, timeoutSeconds: 10, failureThreshold: 24}
          volumeMounts:
            - {name: configuration, mountPath: /etc/epochvol/cluster.yaml, subPath: cluster.yaml}
            - {name: certificate, mountPath: /etc/epochvol/certificates/tenants/kubernetes}
            - {name: state, mountPath: /state}
            - {name: devices, mountPath: /dev}
            - {name: shared-memory, mountPath: /dev/shm}
            - {name: machine-id, mountPath: /etc/machine-id, readOnly: true}
        - name: driver
          image: localhost/epochvol-csi
          imagePullPolicy: IfNotPresent
          command: [epochvol-csi, node, --node-name=$(NODE_NAME), --dir=/state/attachments]
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: DM_DISABLE_UDEV, value: "1"} # cryptsetup cannot wait for the host's udev in a container.
          securityContext: {privileged: true}
          resources: {requests: {cpu: 100m, memory: 64Mi}}
          volumeMounts:
            - {name: state, mountPath: /state}
            - {name: devices, mountPath: /dev}
            - {name: kubelet, mountPath: /var/lib/kubelet, mountPropagation: Bidirectional}

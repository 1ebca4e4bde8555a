# The process that serves the node's devices. Its pod has no container that uses a device: such a
# container cannot end while nothing serves the device, and the next pod starts only after this one.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: epochvol-attachments, namespace: epochvol}
spec:
  selector: {matchLabels: {app: epochvol-attachments}}
  template:
    metadata:
      labels: {app: epochvol-attachments}
      annotations: {csi.epochvol.io/previous-release: "0.5.0"} # Each release replaces the pods, also under the same image tag.
    spec:
      hostNetwork: true # An attachment can be resumed only in its own network namespace.
      hostPID: true # The first process of a PID namespace cannot end before a child that waits for a device.
      priorityClassName: system-node-critical
      automountServiceAccountToken: false
      nodeSelector: {kubernetes.io/os: linux}
      tolerations: [{operator: Exists}]
      volumes:
        - {name: configuration, configMap: {name: epochvol}}
        - {name: certificate, secret: {secretName: epochvol-tenant}}
        - {name: state, hostPath: {path: /var/lib/epochvol-csi, type: DirectoryOrCreate}}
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
        - name: wait-until-unserved
          image: localhost/epochvol-csi
          imagePullPolicy: IfNotPresent
          command: [epochvol-csi, wait-until-unserved, /state/attachments]
          securityContext: {privileged: true}
          volumeMounts: [{name: state, mountPath: /state}]
      containers:
        - name: attachments
          image: localhost/epochvol-csi
          imagePullPolicy: IfNotPresent
          command: [epochvol, attachment, serve, --config=/etc/epochvol/cluster.yaml]
          env:
            - {name: EPOCHVOL_ATTACHMENT_DIR, value: /state/attachments}
            # A child can wait for the next container, whose start waits for this one's control group to be empty.
            - {name: EPOCHVOL_CHILD_CGROUP, value: /proc/1/root/sys/fs/cgroup}
          securityContext: {privileged: true}
          resources: {requests: {cpu: 200m, memory: 128Mi}}
          lifecycle: {postStart: {exec: {command: [epochvol-csi, start-shutdown-unit]}}}
          # A rollout stops at the first node on which the new process does not answer.
          startupProbe: {exec: {command: [epochvol, attachment, list]}, periodSeconds: 5, timeoutSeconds: 10, failureThreshold: 24}
          volumeMounts:
            - {name: configuration, mountPath: /etc/epochvol/cluster.yaml, subPath: cluster.yaml}
            - {name: certificate, mountPath: /etc/epochvol/certificates/tenants/kubernetes}
            - {name: state, mountPath: /state}
            - {name: devices, mountPath: /dev}
            - {name: shared-memory, mountPath: /dev/shm}
            - {name: machine-id, mountPath: /etc/machine-id, readOnly: true}

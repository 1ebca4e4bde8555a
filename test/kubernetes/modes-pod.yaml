apiVersion: v1
kind: Pod
metadata: {name: modes}
spec:
  automountServiceAccountToken: false
  terminationGracePeriodSeconds: 1
  volumes:
    - {name: xfs, persistentVolumeClaim: {claimName: xfs}}
    - {name: raw, persistentVolumeClaim: {claimName: raw}}
    - {name: encrypted-xfs, persistentVolumeClaim: {claimName: encrypted-xfs}}
    - {name: encrypted-raw, persistentVolumeClaim: {claimName: encrypted-raw}}
    - {name: read-only, persistentVolumeClaim: {claimName: read-only, readOnly: true}}
  containers:
    - name: shell
      image: localhost/tools:test
      imagePullPolicy: Never
      volumeMounts:
        - {name: xfs, mountPath: /xfs}
        - {name: encrypted-xfs, mountPath: /encrypted-xfs}
        - {name: read-only, mountPath: /read-only}
      volumeDevices:
        - {name: raw, devicePath: /dev/raw}
        - {name: encrypted-raw, devicePath: /dev/encrypted-raw}

apiVersion: apps/v1
kind: StatefulSet
metadata: {name: postgres}
spec:
  selector: {matchLabels: {app: postgres}}
  template:
    metadata: {labels: {app: postgres}}
    spec:
      hostNetwork: true # The test cluster has no kube-proxy, and no routes to its pods.
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 10 # SIGTERM makes PostgreSQL wait for its clients.
      securityContext: {runAsUser: 999, fsGroup: 999, fsGroupChangePolicy: OnRootMismatch}
      containers:
        - name: postgres
          image: localhost/tools:test
          imagePullPolicy: Never
          env: [{name: PGDATA, value: /data/postgres}, {name: PATH, value: "/usr/lib/postgresql/15/bin:/bin"}]
          command:
            - sh
            - -ec
            - |
              if [ ! -e /data/initialized ]; then
                initdb --no-sync --no-locale --auth trust
                echo 'host all all 192.0.2.1/32 trust' >>$PGDATA/pg_hba.conf
                : >/data/initialized
                sync -f /data
              fi
              exec postgres -k /tmp -h 0.0.0.0
          volumeMounts: [{name: data, mountPath: /data}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], storageClassName: epochvol, resources: {requests: {storage: 512Mi}}}

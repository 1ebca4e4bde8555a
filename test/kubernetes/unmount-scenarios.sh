# The scenarios of scripts/test-kubernetes in which a live node unmounts a volume with unwritten data.

# Usage: create_claim NAME REGION STANDBY_REGION
create_claim() {
  run_kubectl create -f - >/dev/null <<OBJECTS
apiVersion: storage.k8s.io/v1
kind: StorageClass
metadata: {name: $1}
provisioner: csi.epochvol.io
parameters: {region: $2, standbyRegion: $3, mode: sync, tenant: kubernetes}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata: {name: $1}
spec: {accessModes: [ReadWriteOnce], storageClassName: $1, resources: {requests: {storage: 64Mi}}}
OBJECTS
  run_kubectl wait "pvc/$1" --for jsonpath='{.status.phase}'=Bound --timeout 120s >/dev/null
}

get_claim_volume() { run_kubectl get pvc "$1" -o jsonpath='{.spec.volumeName}'; }
is_claim_protected() { run_epochvol volume show "$(get_claim_volume "$1")" --json | jq -e '.protection == "protected"'; }

# Usage: create_client REGION CLAIM...
# The pod client-0 has each claim at /CLAIM, and runs in REGION unless that is empty.
create_client() {
  jq -n --arg region "$1" '{apiVersion: "apps/v1", kind: "StatefulSet", metadata: {name: "client"}, spec: {
    selector: {matchLabels: {app: "client"}}, template: {metadata: {labels: {app: "client"}}, spec: {
      terminationGracePeriodSeconds: 1, nodeSelector: (if $region == "" then {} else {"kubernetes.io/hostname": $region} end),
      volumes: [$ARGS.positional[] | {name: ., persistentVolumeClaim: {claimName: .}}],
      containers: [{name: "client", image: "localhost/tools:test", imagePullPolicy: "Never",
        volumeMounts: [$ARGS.positional[] | {name: ., mountPath: "/\(.)"}]}]}}}}' --args "${@:2}" | run_kubectl create -f - >/dev/null
  wait_until 200 run_kubectl wait pod/client-0 --for condition=Ready
}

run_in_client() { run_kubectl exec client-0 -- sh -ec "$1"; }
is_client_in() { [ "$(run_kubectl get pod client-0 -o jsonpath='{.spec.nodeName} {.status.phase}')" = "$1 Running" ]; }

remove_client() {
  run_kubectl delete statefulset client --cascade=foreground >/dev/null
  run_kubectl delete pvc,storageclass "$@" >/dev/null
  wait_until 120 has_volume_count 1
}

# Usage: write_unsynced_file CLAIM MEGABYTES
# Limits the volume to 400 KB/s, so that the unmount is slow. The last 4 bytes of the file are "end\n".
write_unsynced_file() {
  run_epochvol volume update "$(get_claim_volume "$1")" --max-bandwidth 400KB >/dev/null
  run_in_client "dd if=/dev/urandom of=/tmp/content bs=1000000 count=$2 status=none; echo end >>/tmp/content
    dd if=/tmp/content of=/$1/file bs=1M status=none"
}

# Usage: verify_unsynced_file CLAIM MEGABYTES
verify_unsynced_file() {
  [ "$(run_in_client "dd if=/$1/file bs=1000000 skip=$2 status=none")" = end ]
  if has_event client-0 NodeFenced . || has_event "$1" NodeFenced .; then return 1; fi
}

# The first volume fails over. The second is served in north, and needs 50 s for its unwritten data.
test_storage_loss_with_healthy_volume() {
  local region=$(get_other_region "$(get_pod_region)") target_region=$(get_pod_region) start_time
  wait_until 120 is_protected
  create_claim lost "$region" "$target_region"
  create_claim healthy north "$target_region"
  create_client "" lost healthy
  is_client_in "$region"
  wait_until 120 is_claim_protected lost
  write_unsynced_file healthy 20
  start_time=$EPOCHREALTIME
  kill_storage "$region"
  wait_until 120 is_client_in "$target_region"
  echo "  the pod runs in $target_region after $(get_elapsed_seconds "$start_time") s"
  verify_unsynced_file healthy 20
  run_epochvol local start "$region" >/dev/null
  remove_client lost healthy
}

is_plugin_blocked() { run_in_guest "$1" 'ps -eLo stat,comm' | grep -q '^D.*epochvol-csi'; }

# Both pods of the driver are deleted while the plugin waits for a device. PostgreSQL runs on that node.
test_unmount_during_rollout() {
  local region=$(get_pod_region)
  create_claim batch "$region" north
  create_client "$region" batch
  start_writer "$region"
  write_unsynced_file batch 20
  run_kubectl delete pod client-0 --wait=false >/dev/null
  wait_until 60 is_plugin_blocked "$region"
  run_kubectl -n epochvol delete pods -l 'app in (epochvol-attachments, epochvol-node)' \
    --field-selector "spec.nodeName=$region" --timeout 300s >/dev/null
  verify_continuity "$region"
  wait_until 300 run_in_client true
  verify_unsynced_file batch 20
  remove_client batch
}

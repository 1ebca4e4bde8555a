# The setup of backups.md in TestIncrementalBackupOfPostgres.
postgres_script=$SETUP_DIRECTORY/../../../../scripts/postgres-snapshots

get_uri() { echo "$(epochvol "$@")?tls-certificates=$CERTIFICATES"; }

# check_backup follows the page, whose last background job is the attach of the snapshot.
check_backup() {
  local relayed_bytes changed_bytes stored_bytes full_bytes max_protocol_bytes=32768
  relayed_bytes=$(sed -n 's/^wchar: //p' "/proc/$!/io")
  changed_bytes=$(nbdinfo --map=qemu:dirty-bitmap:monday "$SOURCE" | awk '$3 == 1 { sum += $2 } END { print sum }')
  # A changed block of zeros is sent as a hole, and is stored without data.
  stored_bytes=$(($(qemu-img map "$BACKUP.qcow2" | awk -v file="$BACKUP.qcow2" '$4 == file { printf "%s + ", $2 }') 0))
  full_bytes=$(du --block-size 1 "$BASE_BACKUP.raw" | cut -f1)
  echo "relayed_bytes=$relayed_bytes changed_bytes=$changed_bytes stored_bytes=$stored_bytes full_bytes=$full_bytes"
  ((stored_bytes > 0 && relayed_bytes >= stored_bytes && relayed_bytes < changed_bytes + max_protocol_bytes)) &&
    ((changed_bytes < full_bytes / 50)) &&
    nbdcopy "$(get_uri snapshot uri db tuesday)" expected.raw &&
    nbdcopy "$(get_uri volume uri restored)" actual.raw &&
    qemu-img compare -f raw -F raw expected.raw actual.raw &&
    epochvol attach restored --listen "unix:$PWD/restored.sock" &&
    "$postgres_script" check "nbd+unix:///?socket=$PWD/restored.sock"
}

epochvol volume create db --size 2GiB --region east
epochvol attach db --listen "unix:$PWD/db.sock"
"$postgres_script" create "nbd+unix:///?socket=$PWD/db.sock"

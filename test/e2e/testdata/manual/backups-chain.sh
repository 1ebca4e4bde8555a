# The setup of backups.md in the tests that repeat its blocks.

# create_changed_snapshot NUMBER overwrites old data, adds new data, and trims or grows the volume.
create_changed_snapshot() {
  local requests=(-c "write -q -P $1 4k 4k" -c "write -q -P $1 $((($1 << 22) + 100)) 5000")
  case $1 in
    2) requests+=(-c 'discard -q 1G 1G' -c 'discard -q 4G 1G') ;;
    3) epochvol volume resize db --size 8GiB && requests+=(-c 'write -q -P 3 7G 64k') ;;
    4) requests+=(-c 'write -q -z -u 10000 20000' -c 'write -q -P 4 1G 4k') ;;
    5) requests+=(-c 'discard -q 7G 1G') ;;
  esac &&
    qemu-io -f raw -d unmap "${requests[@]}" "$volume_uri" &&
    epochvol snapshot create db "$SNAPSHOT"
}

# check_increment follows an increment, whose attach is the last background job.
check_increment() {
  local relayed_bytes file_bytes max_bytes=$((256 << 10))
  relayed_bytes=$(sed -n 's/^wchar: //p' "/proc/$!/io")
  file_bytes=$(stat --format %s "$BACKUP.qcow2")
  echo "$SNAPSHOT: relayed_bytes=$relayed_bytes file_bytes=$file_bytes"
  ((relayed_bytes < max_bytes && file_bytes < max_bytes)) &&
    [ "$(stat --format %s restored.raw)" = "$(nbdinfo --size "$SOURCE")" ] &&
    qemu-img compare -f raw -F raw restored.raw "$SOURCE" &&
    epochvol snapshot delete db "$BASE" --yes &&
    kill $! && wait $!
}

# The recipe must not change the working directory.
EPOCHVOL_CONFIG=$(realpath --relative-to . "$EPOCHVOL_CONFIG") CERTIFICATES=$(realpath --relative-to . "$CERTIFICATES")
epochvol volume create db --size 5GiB --region east
epochvol attach db --listen "unix:$PWD/db.sock"
volume_uri="nbd+unix:///db@1?socket=$PWD/db.sock"
qemu-io -f raw -c 'write -q -P 9 0 1M' -c 'write -q -P 9 1G 1M' -c 'write -q -P 9 4600M 1M' "$volume_uri"
epochvol snapshot create db monday

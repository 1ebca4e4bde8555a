# Precedes the commands of each page of the manual; see manual_test.go.
set -uo pipefail
cd "$WORK_DIRECTORY" || exit
failure_log=$WORK_DIRECTORY/failures
trap 'kill $(jobs -p) 2>/dev/null; wait' EXIT

# A page's setup may change these. They follow the page's own flags, and so override them.
local_up_flags=(--tls)
bench_flags=(--volumes 3 --working-set 8MiB)
open_loop_flags=(--rate 300)

# check_status STATUS LINE_NUMBER follows each command. `set -e` would miss a failure
# in an && list, in a command substitution and in the background.
check_status() {
  if [ "$1" -ne 0 ] || [ -e "$failure_log" ]; then
    echo "$PAGE:$2: a command failed (exit status $1) $(cat "$failure_log" 2>/dev/null)" >&2
    exit 1
  fi
}

wait_until() {
  local deadline=$((SECONDS + 60))
  until "$@"; do
    [ "$SECONDS" -lt "$deadline" ] || return 1
    sleep 1
  done
}

# start_server READY_TEXT ARGUMENT... runs a command that a reader leaves running in another terminal.
start_server() {
  server_log=$(mktemp -p "$WORK_DIRECTORY")
  "$(type -P epochvol)" "${@:2}" >"$server_log" 2>&1 &
  while kill -0 $! 2>/dev/null && ! grep -q "$1" "$server_log"; do sleep 0.1; done
  cat "$server_log"
  grep -q "$1" "$server_log"
}

epochvol() {
  case "$*" in
    attach\ *) start_server '^nbd\|"uri"' "$@" ;;
    drill\ *) start_server 'stays open' "$@" && grep '^  qemu-img ' "$server_log" | sh -e ;;
    bench*--depth*) command epochvol "$@" "${bench_flags[@]}" ;;
    bench*) command epochvol "$@" "${bench_flags[@]}" "${open_loop_flags[@]}" ;;
    local\ up\ *) command epochvol "$@" --owner-pid $$ --capacity 1GiB "${local_up_flags[@]}" ;;
    # These need a failover or a resynchronization to have ended, which takes longer on a loaded machine.
    failover\ show\ * | failover\ export\ * | incident\ show | region\ failback\ *) wait_until command epochvol "$@" ;;
    *) command epochvol "$@" ;;
  esac || { echo "epochvol $*" >>"$failure_log"; return 1; }
}

if [ -e "$SETUP_DIRECTORY/${PAGE%.md}.sh" ]; then
  source "$SETUP_DIRECTORY/${PAGE%.md}.sh"
  check_status $? setup
fi

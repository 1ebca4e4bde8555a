curl() { command curl --silent --show-error --noproxy '*' "$@"; }

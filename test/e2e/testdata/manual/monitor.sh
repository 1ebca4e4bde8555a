curl() { command curl --fail --silent --show-error --noproxy '*' --output response "$@"; }
# A reader types the password of the export.
openssl() { command openssl "$@" -passout pass:test; }

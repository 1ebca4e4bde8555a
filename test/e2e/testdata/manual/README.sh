# The quick start creates its own cluster, without TLS, and passes its URIs to qemu-io.
local_up_flags=()
# TestMain has built the binary, and PATH has its directory.
go() { [ "$*" = "build -o bin/epochvol ./cmd/epochvol" ]; }

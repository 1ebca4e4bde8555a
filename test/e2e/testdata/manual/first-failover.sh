# The tutorial creates its own cluster, without TLS, and passes its URIs to qemu-io.
local_up_flags=()

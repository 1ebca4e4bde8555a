package vfs

// aioCommandWriteVector is from linux/aio_abi.h.
const aioCommandWriteVector = 8

// WriteBatch implements Filesystem.
func (*OS) WriteBatch(requests []Request) {
	if !runBatch(requests, aioCommandWriteVector) {
		writeSequentially(requests)
	}
}

// WriteBatch implements Filesystem.
func (t *Throttled) WriteBatch(requests []Request) {
	_ = t.runOperations(len(requests), func() error {
		t.OS.WriteBatch(requests)
		return nil // Each request has its own error.
	})
}

func writeSequentially(requests []Request) {
	for index := range requests {
		requests[index].performWrite()
	}
}

//go:build race

package reactor

import (
	"runtime"
	"unsafe"
)

// Package syscall tells the race detector that a read follows earlier writes, and a raw system call
// does not. The detector would then report the reuse of a request's buffer after its reply.

func (s *Socket) annotateWrite() { runtime.RaceReleaseMerge(unsafe.Pointer(s)) }
func (s *Socket) annotateRead()  { runtime.RaceAcquire(unsafe.Pointer(s)) }

package quorum

import (
	"reflect"
	"unsafe"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

// getRaftField returns the address of a field of server's unexported Raft node, since etcd has no interface for Raft's status
// or for outgoing messages. With a version of etcd that changes the field's name or type it panics, in every test that starts a member.
func getRaftField[T any](server *etcdserver.EtcdServer, name string) *T {
	field := reflect.ValueOf(server).Elem().FieldByName("r").FieldByName(name)
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Interface().(*T)
}

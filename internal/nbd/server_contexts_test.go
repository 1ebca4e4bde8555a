package nbd_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/epochvol/epochvol/internal/nbd"
	"github.com/epochvol/epochvol/internal/nbd/nbdtest"
)

const (
	optionListContexts, optionSetContexts uint32 = 9, 10

	allocationContext, bitmapA, bitmapB = "base:allocation", "qemu:dirty-bitmap:a", "qemu:dirty-bitmap:b"

	copyOnWriteContext = "x-epochvol:copy-on-write"
)

// bitmapExport is its own backend. It is unallocated, and the first Base.Sequence bytes are dirty.
type bitmapExport struct {
	nbd.Backend
	recreationCount atomic.Uint64
}

func (x *bitmapExport) OpenExport(context.Context, string, nbd.ClientInfo, func()) (nbd.Export, error) {
	return x, nil
}

func (x *bitmapExport) GetInfo() nbd.ExportInfo { return nbd.ExportInfo{SizeBytes: volumeBytes} }

func (x *bitmapExport) Close() {}

func (x *bitmapExport) ListBases() []nbd.Base {
	return []nbd.Base{{Name: "a", Sequence: 10 + x.recreationCount.Load()}, {Name: "b", Sequence: 20}}
}

func (x *bitmapExport) SubmitRequest(request *nbd.Request) {
	request.Extents = []nbd.Extent{{LengthBytes: volumeBytes, IsZero: true}}
	for index, bitmap := range request.Bitmaps {
		dirty := nbd.Extent{LengthBytes: bitmap.Base.Sequence, IsDirty: true}
		request.Bitmaps[index].Extents = []nbd.Extent{dirty, {LengthBytes: volumeBytes}}
	}
	request.CompleteRequest(nil)
}

// dialBitmapExport returns a client that has negotiated structured replies.
func dialBitmapExport(t *testing.T, export *bitmapExport) rawClient {
	client := fixture{Server: nbdtest.StartServer(t, nbd.ServerOptions{Backend: export})}.dialRaw(t)
	client.sendFields(encodeOption(8))
	client.expectOptionReply(8, 1)
	return client
}

// expectContexts expects consecutive IDs from firstID in a selection, and firstID in a listing.
func (c rawClient) expectContexts(option uint32, queries []string, firstID uint32, names ...string) {
	c.t.Helper()
	fields := []any{uint32(4), "disk", uint32(len(queries))}
	for _, query := range queries {
		fields = append(fields, uint32(len(query)), query)
	}
	c.sendFields(encodeOption(option, fields...))
	for _, name := range names {
		c.expectFields(uint64(0x3e889045565a9), option, uint32(4), uint32(4+len(name)), firstID, name)
		if option == optionSetContexts {
			firstID++
		}
	}
	c.expectOptionReply(option, 1)
}

func (c rawClient) requestBlockStatus(exportName string, flags uint16) {
	c.sendFields(encodeOption(1, exportName), encodeRequest(flags, 7, 0, 100))
	c.receiveBytes(10)
}

func (c rawClient) expectStatusChunk(flags uint16, payload ...uint32) {
	c.t.Helper()
	c.expectFields(uint32(0x668e33ef), flags, uint16(5), uint64(77), uint32(4*len(payload)), payload)
}

func TestOnlyListingsOfContextsAcceptWildcards(t *testing.T) {
	client := dialBitmapExport(t, &bitmapExport{})
	client.expectContexts(optionListContexts, nil, 0, allocationContext, bitmapA, bitmapB, copyOnWriteContext)
	client.expectContexts(optionListContexts, []string{"base:"}, 0, allocationContext)
	client.expectContexts(optionListContexts, []string{bitmapB, "qemu:dirty", "other:", ""}, 0, bitmapB)
	client.expectContexts(optionSetContexts, nil, 0)
	for _, wildcard := range []string{"qemu:", "qemu:dirty-bitmap:"} {
		client.expectContexts(optionListContexts, []string{wildcard}, 0, bitmapA, bitmapB)
		client.expectContexts(optionSetContexts, []string{wildcard}, 0)
	}
}

func TestBlockStatusHasOneChunkForEachContext(t *testing.T) {
	client := dialBitmapExport(t, &bitmapExport{})
	queries := []string{bitmapB, allocationContext, bitmapA, bitmapB, "qemu:dirty-bitmap:unknown"}
	client.expectContexts(optionSetContexts, queries, 1, allocationContext, bitmapA, bitmapB)
	client.requestBlockStatus("disk", 0)
	client.expectStatusChunk(0, 1, 100, 3)
	client.expectStatusChunk(0, 2, 10, 1, 90, 0)
	client.expectStatusChunk(1, 3, 20, 1, 80, 0)
}

func TestCopyOnWriteContextCoversTheRequest(t *testing.T) {
	const contextID = 1 << 16
	client := dialBitmapExport(t, &bitmapExport{})
	client.expectContexts(optionListContexts, []string{"x-epochvol:"}, 0, copyOnWriteContext)
	client.expectContexts(optionSetContexts, []string{copyOnWriteContext}, contextID, copyOnWriteContext)
	client.requestBlockStatus("disk", 0)
	client.expectStatusChunk(1, contextID, 100, 0)
}

func TestSelectionOfContextsReplacesThePreviousOne(t *testing.T) {
	const requestOne = 8
	client := dialBitmapExport(t, &bitmapExport{})
	client.expectContexts(optionSetContexts, []string{allocationContext, bitmapA}, 1, allocationContext, bitmapA)
	client.expectContexts(optionSetContexts, []string{bitmapB}, 2, bitmapB)
	client.requestBlockStatus("disk", requestOne)
	client.expectStatusChunk(1, 2, 20, 1)
}

func TestSelectedBitmapDoesNotApplyToAnotherExport(t *testing.T) {
	client := dialBitmapExport(t, &bitmapExport{})
	client.expectContexts(optionSetContexts, []string{bitmapA}, 2, bitmapA)
	client.requestBlockStatus("other", 0)
	client.expectFields(uint32(0x668e33ef), uint16(1), uint16(1<<15|1), uint64(77), uint32(6), uint32(22))
}

func TestBaseThatIsRecreatedDuringTheHandshakeIsRefused(t *testing.T) {
	export := &bitmapExport{}
	client := dialBitmapExport(t, export)
	client.expectContexts(optionSetContexts, []string{bitmapA}, 2, bitmapA)
	export.recreationCount.Add(1)
	client.sendFields(encodeOption(7, uint32(4), "disk", uint16(0)))
	client.expectOptionReply(7, 1<<31|2)
}

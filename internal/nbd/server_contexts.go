package nbd

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// The IDs of the selected metadata contexts. The dirty bitmaps have consecutive IDs.
//
// The specification permits ENOSPC for an allocated extent only for reasons that another context
// defines. That is the purpose of copyOnWriteContextName, whose definition is in docs/reference/nbd.md.
const (
	allocationContextID  = 1
	firstBitmapContextID = 2
	copyOnWriteContextID = 1 << 16
)

// BaseLister is an Export that has a dirty bitmap for each of its bases.
type BaseLister interface {
	ListBases() []Base
}

func listBases(export Export) []Base {
	if lister, hasBases := export.(BaseLister); hasBases {
		return lister.ListBases()
	}
	return nil
}

// metaContexts is a set of metadata contexts of one export.
type metaContexts struct {
	hasAllocation, hasCopyOnWrite bool
	bases                         []Base
}

func (m metaContexts) countContexts() int {
	count := len(m.bases)
	for _, isSelected := range [...]bool{m.hasAllocation, m.hasCopyOnWrite} {
		if isSelected {
			count++
		}
	}
	return count
}

// prepareRequest asks a block status request for the contexts.
func (m metaContexts) prepareRequest(request *Request) {
	request.OmitsAllocation = !m.hasAllocation
	for _, base := range m.bases {
		request.Bitmaps = append(request.Bitmaps, Bitmap{Base: base})
	}
}

func (h *serverHandshake) handleMetaContext(ctx context.Context, data []byte) {
	isSelection := h.option == optionSetMetaContext
	if isSelection {
		// Even a refused selection replaces the previous one.
		h.features.contexts = metaContexts{}
	}
	name, queries, isValid := parseMetaContextOption(data)
	if !isValid {
		h.refuseOption(replyErrorInvalid, "option %d with length=%d is malformed", h.option, len(data))
		return
	}
	if isSelection && !h.features.hasStructuredReplies {
		h.refuseOption(replyErrorInvalid, "NBD_OPT_SET_META_CONTEXT requires NBD_OPT_STRUCTURED_REPLY")
		return
	}
	if !isSelection && len(queries) == 0 {
		queries = []string{"base:", qemuNamespace, epochvolNamespace}
	}
	contexts, err := h.findContexts(ctx, name, queries)
	if err != nil {
		h.reportBackendError(err)
		return
	}
	if isSelection {
		h.features.contexts, h.statusExportName = contexts, name
	}
	if contexts.hasAllocation {
		h.appendContext(allocationContextID, allocationContextName)
	}
	for index, base := range contexts.bases {
		h.appendContext(firstBitmapContextID+uint32(index), bitmapContextPrefix+base.Name)
	}
	if contexts.hasCopyOnWrite {
		h.appendContext(copyOnWriteContextID, copyOnWriteContextName)
	}
	h.appendOptionReply(replyAck, nil)
}

func (h *serverHandshake) findContexts(ctx context.Context, exportName string, queries []string) (metaContexts, error) {
	contexts := metaContexts{
		hasAllocation:  h.isContextQueried(allocationContextName, queries),
		hasCopyOnWrite: h.isContextQueried(copyOnWriteContextName, queries),
	}
	if !slices.ContainsFunc(queries, func(query string) bool { return strings.HasPrefix(query, qemuNamespace) }) {
		return contexts, nil
	}
	export, err := h.openForQuery(ctx, exportName)
	if err != nil {
		return metaContexts{}, err
	}
	defer export.Close()
	for _, base := range listBases(export) {
		if h.isContextQueried(bitmapContextPrefix+base.Name, queries) {
			contexts.bases = append(contexts.bases, base)
		}
	}
	return contexts, nil
}

// isContextQueried accepts the whole name, and in a listing also a prefix that ends with a colon.
func (h *serverHandshake) isContextQueried(name string, queries []string) bool {
	return slices.ContainsFunc(queries, func(query string) bool {
		isWildcard := h.option == optionListMetaContext && strings.HasSuffix(query, ":")
		return query == name || isWildcard && strings.HasPrefix(name, query)
	})
}

func (h *serverHandshake) appendContext(contextID uint32, name string) {
	if h.option == optionListMetaContext {
		contextID = 0
	}
	h.appendOptionReply(replyMetaContext, append(byteOrder.AppendUint32(nil, contextID), name...))
}

// checkSelectedBases fails if a snapshot was deleted, or replaced by one of the same name, between
// the selection of the contexts and the opening of export.
func (h *serverHandshake) checkSelectedBases(exportName string, export Export) error {
	for _, base := range h.features.contexts.bases {
		if exportName == h.statusExportName && !slices.Contains(listBases(export), base) {
			return fmt.Errorf("%w: snapshot %q was deleted during the handshake", ErrExportRefused, base.Name)
		}
	}
	return nil
}

func parseMetaContextOption(data []byte) (exportName string, queries []string, isValid bool) {
	exportName, data, isValid = cutString(data)
	if !isValid || len(data) < 4 {
		return "", nil, false
	}
	queryCount, data := byteOrder.Uint32(data), data[4:]
	for range queryCount {
		var query string
		if query, data, isValid = cutString(data); !isValid {
			return "", nil, false
		}
		queries = append(queries, query)
	}
	return exportName, queries, len(data) == 0
}

package replication

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/store"
	"github.com/epochvol/epochvol/internal/wire"
)

// Stripes that share a slow link can carry seconds of log without completing the next batch. After the
// owner's crash those bytes must not cross the link again, but their headers may be missing. So the
// follower identifies the blocks by their digests, and the source of a tail omits them from its replies.
// The records' checksums verify the result as usual.

const (
	// A follower accepts omitted blocks for knownBlockLifetime after it has last found any, and keeps them twice as long.
	knownBlockLifetime = 2 * LossWindow
	// An open session is searched at most once in blockSearchInterval.
	blockSearchInterval = time.Second
)

type blockDigest = [sha256.Size]byte

// knownBlocks are the blocks that a follower has found in undelivered batches.
type knownBlocks struct {
	blocks map[blockDigest][]byte
	// digests has the concatenated keys of blocks, in the order of their addition.
	digests []byte
	addTime time.Duration
}

// linkBlocks is the state of one session.
type linkBlocks struct {
	// searchTime applies to a log session that the node has accepted.
	searchTime time.Duration
	// sentDigestBytes is the part of knownBlocks.digests that the reader has sent on its bulk session.
	sentDigestBytes int
	// readerDigests is what the source has received on it, last at receiveTime.
	readerDigests map[blockDigest]struct{}
	receiveTime   time.Duration
}

func (k *knownBlocks) addBlocks(session Session, now time.Duration) {
	for _, block := range session.ListUndeliveredPages() {
		digest := sha256.Sum256(block)
		if k.blocks == nil {
			k.blocks = map[blockDigest][]byte{}
		}
		if k.blocks[digest] == nil {
			k.blocks[digest], k.digests, k.addTime = block, append(k.digests, digest[:]...), now
		}
	}
}

// expireKnownBlocks runs at each tick.
func (e *Engine) expireKnownBlocks(now time.Duration) {
	isExpired := e.knownBlocks.blocks != nil && now-e.knownBlocks.addTime > 2*knownBlockLifetime
	if isExpired {
		e.knownBlocks = knownBlocks{}
	}
	for _, p := range e.peerList {
		if now-p.logCloseTime > LossWindow {
			p.closedLogSession = nil
		}
		if l := p.sourceLink; l != nil && isExpired {
			l.blocks.sentDigestBytes = 0
		}
		if l := p.accepted[LaneBulk]; l != nil && now-l.blocks.receiveTime > knownBlockLifetime {
			l.blocks.readerDigests = nil
		}
	}
}

// attachKnownBlocks adds the digests that the source at l lacks to request, which reads a tail.
func (e *Engine) attachKnownBlocks(l *link, request *wire.SourceRequest) {
	known, now := &e.knownBlocks, e.getTime()
	for _, p := range e.peerList {
		if p.closedLogSession != nil && p.record.GetRegion() == l.peer.record.GetRegion() {
			known.addBlocks(p.closedLogSession, now)
			p.closedLogSession = nil
		}
	}
	if g := e.groups[store.GroupID(request.GroupId)]; g != nil {
		// A power loss closes no session.
		if owner := e.peers[g.metadata.Record.GetOwner().GetNode()]; owner != nil {
			if log := owner.accepted[LaneLog]; log != nil && now-log.blocks.searchTime >= blockSearchInterval {
				log.blocks.searchTime = now
				known.addBlocks(log.session, now)
			}
		}
	}
	if request.AcceptsOmittedBlocks = known.blocks != nil && now-known.addTime < knownBlockLifetime; request.AcceptsOmittedBlocks {
		request.KnownBlockDigests, l.blocks.sentDigestBytes = known.digests[l.blocks.sentDigestBytes:], len(known.digests)
	}
}

func (b *linkBlocks) addReaderDigests(digests []byte, now time.Duration) {
	for ; len(digests) >= sha256.Size; digests = digests[sha256.Size:] {
		if b.readerDigests == nil {
			b.readerDigests = map[blockDigest]struct{}{}
		}
		b.readerDigests[blockDigest(digests)], b.receiveTime = struct{}{}, now
	}
}

// omitKnownBlocks returns the payload of reply without the reader's blocks. It takes over the reference to payload, which may be nil.
func (b *linkBlocks) omitKnownBlocks(reply *wire.SourceReply, payload *pool.Vector) *pool.Vector {
	omitted := &wire.OmittedBlocks{IsRecordPiece: len(reply.RecordPiece) > 0}
	parts := [][]byte{reply.RecordPiece}
	if payload != nil {
		parts = append(parts, payload.Slices...)
	}
	var remaining []byte
	blockIndex := uint32(0)
	for _, part := range parts {
		for block := range slices.Chunk(part, store.BlockSizeBytes) {
			digest := sha256.Sum256(block)
			if _, isKnown := b.readerDigests[digest]; isKnown {
				omitted.Indexes, omitted.Digests = append(omitted.Indexes, blockIndex), append(omitted.Digests, digest[:]...)
			} else {
				remaining = append(remaining, block...)
			}
			blockIndex++
		}
	}
	if len(omitted.Indexes) == 0 {
		return payload
	}
	if payload != nil {
		payload.ReleaseVector()
	}
	reply.OmittedBlocks, reply.RecordPiece = omitted, nil
	payload = pool.AllocateVector()
	payload.AppendSlice(remaining, nil)
	return payload
}

// restoreOmittedBlocks completes and decodes the payload of a source's reply.
func (k *knownBlocks) restoreOmittedBlocks(m *Message) error {
	reply := m.header.GetSourceReply()
	omitted := reply.OmittedBlocks
	if omitted == nil {
		return nil
	}
	if len(omitted.Digests) != len(omitted.Indexes)*sha256.Size || len(omitted.Indexes) > 2*maxRecordBlocks {
		return fmt.Errorf("invalid omitted blocks: indexCount=%d digestBytes=%d", len(omitted.Indexes), len(omitted.Digests))
	}
	buffer := pool.AllocateDirtyBuffer(len(m.payload) + len(omitted.Indexes)*store.BlockSizeBytes)
	data, remaining := buffer.Data[:0], payloadReader(m.payload)
	for position, index := range omitted.Indexes {
		// An index that does not ascend wraps around, and so exceeds the payload.
		preceding, err := remaining.takeBytes(uint64(index)*store.BlockSizeBytes - uint64(len(data)))
		if err != nil {
			return fmt.Errorf("restore block %d: %w", index, err)
		}
		block := k.blocks[blockDigest(omitted.Digests[position*sha256.Size:])]
		if block == nil {
			return fmt.Errorf("restore block %d: its digest is unknown", index)
		}
		data = append(append(data, preceding...), block...)
	}
	data = append(data, remaining...)
	m.buffer.ReleaseBuffer()
	if m.buffer, m.payload = buffer, data; omitted.IsRecordPiece {
		reply.RecordPiece, m.payload = data, nil
	}
	return m.decodePayload()
}

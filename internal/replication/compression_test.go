package replication

import (
	"slices"
	"testing"

	"github.com/epochvol/epochvol/internal/config"
	"github.com/epochvol/epochvol/internal/pool"
	"github.com/epochvol/epochvol/internal/wire"
)

// planSession keeps the compression plan of the last message.
type planSession struct {
	Session
	plan pool.CompressionPlan
}

func (s *planSession) SendMessage(vector *pool.Vector) { s.plan = vector.Compression }

func openPlanLink(t *testing.T, mode config.Compression, formatVersion uint32) (*link, *planSession) {
	e, session := startTestMirror(t).engine, &planSession{}
	e.options.Compression, e.identity.FormatVersion = mode, formatVersion
	e.updateCompressionCredit()
	p := e.getPeer("remote")
	p.record = &wire.NodeRecord{Region: "west"}
	return &link{session: session, peer: p}, session
}

func TestEncodingFollowsTheModeAndTheFormat(t *testing.T) {
	for _, test := range []struct {
		mode                        config.Compression
		formatVersion               uint32
		logEncoding, repairEncoding pool.Encoding
	}{
		{config.CompressionAuto, 5, pool.EncodingFrames, pool.EncodingFrames},
		{config.CompressionOff, 5, pool.EncodingNone, pool.EncodingNone},
		{config.CompressionAuto, 4, pool.EncodingNone, pool.EncodingS2},
		{config.CompressionAlways, 4, pool.EncodingS2, pool.EncodingS2},
		{config.CompressionOff, 4, pool.EncodingNone, pool.EncodingNone},
	} {
		l, session := openPlanLink(t, test.mode, test.formatVersion)
		new(batch).sendBatch(l, 1)
		logEncoding := session.plan.Encoding
		l.sendMessage(&wire.PeerMessage{Kind: &wire.PeerMessage_SourceReply{SourceReply: &wire.SourceReply{}}}, nil)
		if logEncoding != test.logEncoding || session.plan.Encoding != test.repairEncoding {
			t.Errorf("%+v: the log has encoding=%d, and repair %d", test, logEncoding, session.plan.Encoding)
		}
	}
}

func TestBatchCompressesOnlyOneGroupsWritesTogether(t *testing.T) {
	l, session := openPlanLink(t, config.CompressionAuto, framesFormatVersion)
	var b batch
	for _, groupID := range []uint64{1, 1, 2, 1} {
		b.appendFragment(wire.Fragment{GroupID: groupID}, make([]byte, 100), nil)
	}
	b.sendBatch(l, 1)
	expected := []pool.Section{{Key: 1, ByteCount: 200}, {Key: 2, ByteCount: 100}, {Key: 1, ByteCount: 100}}
	if !slices.Equal(session.plan.Sections, expected) {
		t.Errorf("the sections are %v, expected %v", session.plan.Sections, expected)
	}
}

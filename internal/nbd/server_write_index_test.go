package nbd

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochvol/epochvol/test/costgrowth"
)

func newRangeRequest(c *connection, command Command, offset uint64, length uint32) *serverRequest {
	return &serverRequest{connection: c, Request: Request{Command: command, Offset: offset, Length: length}}
}

func TestCostOfAReadIsIndependentOfTheUnansweredWrites(t *testing.T) {
	costgrowth.RequireConstantCost(t, func(writeCount int) func() {
		order := &writeOrder{}
		writer, reader := &connection{order: order}, &connection{order: order}
		for index := range uint64(writeCount) {
			order.writes.addWrite(newRangeRequest(writer, CommandTrim, 2*index, 1))
		}
		reader.loadEarlierWrites()
		read := newRangeRequest(reader, CommandRead, uint64(writeCount)+1, 1)
		return func() {
			if reader.findEarlierWrite(read) != nil {
				t.Fatalf("a read at offset %d waits, although no write overlaps it", read.Offset)
			}
		}
	})
}

func TestReadWaitsExactlyForEarlierOverlappingWrites(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	order := &writeOrder{}
	connections := []*connection{{order: order}, {order: order}, {order: order}}
	lastNumbers := map[*connection]uint64{}
	var writes []*unansweredWrite
	waitCount := 0
	for step := range 50_000 {
		c := connections[random.IntN(len(connections))]
		offset, length := random.Uint64N(500), 1+random.Uint32N(20)
		switch action := random.IntN(100); {
		case action < 30:
			request := newRangeRequest(c, CommandWrite, offset, length)
			order.writes.addWrite(request)
			writes = append(writes, &request.unanswered)
		case action < 60 && len(writes) > 0:
			index := random.IntN(len(writes))
			order.writes.removeWrite(writes[index], nil)
			writes = slices.Delete(writes, index, index+1)
		case action == 60:
			c.loadEarlierWrites()
			lastNumbers[c] = order.writes.lastNumber
		default:
			answered := c.findEarlierWrite(newRangeRequest(c, CommandRead, offset, length))
			var expected []<-chan struct{}
			for _, write := range writes {
				isOverlapping := write.offset < offset+uint64(length) && offset < write.endOffset
				if isOverlapping && write.connection != c && write.number <= lastNumbers[c] {
					expected = append(expected, write.answered)
				}
			}
			if (answered != nil) != (len(expected) > 0) || answered != nil && !slices.Contains(expected, answered) {
				t.Fatalf("step %d: the read waits for %v, expected one of %v", step, answered, expected)
			}
			waitCount += min(len(expected), 1)
		}
	}
	if waitCount < 1000 {
		t.Errorf("waitCount=%d, expected at least 1000", waitCount)
	}
}

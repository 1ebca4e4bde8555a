package client

import (
	"fmt"
	"testing"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

func TestLostWritesGoToTheFirstFailoverThatLostThem(t *testing.T) {
	forks := []*epochvolv1.Fork{{Epoch: 2, Sequence: 1}, {Epoch: 3, Sequence: 20}, {Epoch: 4, Sequence: 10}, {Epoch: 5, Sequence: 30}}
	for lastSequence, expected := range map[uint64]string{
		10:     "epoch 3: 0 of 0;",
		25:     "epoch 3: 5 of 5;epoch 4: 10 of 10;",
		10_020: "epoch 3: 8192 of 10000;epoch 4: 10 of 10;",
	} {
		device := &Device{epoch: 2}
		for sequence := uint64(11); sequence <= lastSequence; sequence++ {
			device.journal.lostWrites = append(device.journal.lostWrites, LostWrite{Sequence: sequence, Epoch: 2})
		}
		actual := ""
		for _, request := range device.createLossRequests(forks) {
			actual += fmt.Sprintf("epoch %d: %d of %d;", request.NewEpoch, len(request.LostWrites), request.LostWriteCount)
		}
		if actual != expected {
			t.Errorf("lastSequence=%d: the requests are %q, expected %q", lastSequence, actual, expected)
		}
	}
}

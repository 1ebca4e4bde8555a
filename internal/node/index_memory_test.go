package node

import (
	"math"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/config"
)

func TestDefaultIndexMemoryFollowsTheMachine(t *testing.T) {
	const noCap = math.MaxUint64
	for name, test := range map[string]struct {
		caps          memoryCaps
		hostNodeCount int
		capacity      config.ByteSize
		expectedMiB   uint64
	}{
		"one node":       {memoryCaps{64 << 30, noCap}, 1, 80 * config.TiB, 21248},
		"four nodes":     {memoryCaps{64 << 30, noCap}, 4, 80 * config.TiB, 4864},
		"process cap":    {memoryCaps{64 << 30, 1 << 30}, 4, 80 * config.TiB, 64},
		"small store":    {memoryCaps{64 << 30, noCap}, 1, config.GiB, 32},
		"smallest store": {memoryCaps{64 << 30, noCap}, 1, 2 * config.MiB, 1},
	} {
		settings := config.Node{Capacity: test.capacity}
		sizeBytes, err := computeIndexMemory(settings, test.caps, test.hostNodeCount)
		if err != nil || sizeBytes != test.expectedMiB<<20 {
			t.Errorf("%s: sizeBytes=%d err=%v, expected %d MiB", name, sizeBytes, err, test.expectedMiB)
		}
		totalBytes := uint64(computeMemoryLimit(test.caps, sizeBytes)) * uint64(test.hostNodeCount)
		if totalBytes > test.caps.hostBytes {
			t.Errorf("%s: the memory limits add up to %d, above hostBytes", name, totalBytes)
		}
	}
}

func TestConfiguredIndexMemoryRaisesTheLimitAndMustFit(t *testing.T) {
	caps := memoryCaps{hostBytes: 16 << 30, processBytes: math.MaxUint64}
	sizeBytes, err := computeIndexMemory(config.Node{IndexMemory: new(8 * config.GiB)}, caps, 1)
	if err != nil || sizeBytes != 8<<30 {
		t.Fatalf("sizeBytes=%d err=%v, expected 8 GiB", sizeBytes, err)
	}
	if limit := computeMemoryLimit(caps, sizeBytes); limit != 12<<30+bufferMemoryBytes {
		t.Errorf("limit=%d, expected 12 GiB more than bufferMemoryBytes", limit)
	}
	for _, size := range []config.ByteSize{11 * config.GiB, 8191 * config.PiB} {
		_, err = computeIndexMemory(config.Node{IndexMemory: &size}, caps, 1)
		if err == nil || !strings.Contains(err.Error(), "index_memory "+size.String()) {
			t.Errorf("err=%v, expected it to name index_memory %s", err, size)
		}
	}
}

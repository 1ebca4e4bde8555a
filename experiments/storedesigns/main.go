// Command storedesigns measures prototypes of two store designs with 1 byte of index memory for each
// stored block. They have no recovery, pins or trims. See journal/store-design.md.
package main

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"github.com/epochvol/epochvol/internal/vfs"
)

const (
	// frameBlockCount is the size of a commit: a header and 32 blocks.
	frameBlockCount = 33
	verifiedCount   = 5000
)

var (
	designName    = flag.String("design", "log", "log, short-journal or long-journal")
	isUniform     = flag.Bool("uniform", false, "write uniform single blocks instead of the database mix")
	fillPercent   = flag.Int("fill-percent", 70, "stored data relative to the capacity")
	capacityCount = flag.Int("capacity-blocks", 1<<18, "capacity in 4 KiB blocks, at most 2^24")
	maxGapCount   = flag.Int("gap-blocks", 0, "dead blocks that one read of a victim may include in a row")
)

type blockStore interface {
	// commitFrame makes frame durable. versions has one element for each block, the header included.
	commitFrame(frame []byte, versions []version)
	readBlock(block uint32, data []byte)
	getFiles() (data, index *countedFile)
}

// driver writes to a store, and remembers the expected sequence of each block.
type driver struct {
	store        blockStore
	sequences    []uint32
	lastSequence uint32
	frame        []byte
	versions     []version
}

func fillBlock(data []byte, block, sequence uint32) {
	for offset := 0; offset < blockBytes; offset += 512 {
		binary.LittleEndian.PutUint64(data[offset:], uint64(block)<<32|uint64(sequence))
	}
}

func (d *driver) writeBlock(block uint32) {
	d.lastSequence++
	data := getBlocks(d.frame, len(d.versions), 1)
	fillBlock(data, block, d.lastSequence)
	d.versions = append(d.versions, version{block, d.lastSequence, 0, computeChecksum(data)})
	if len(d.versions) < frameBlockCount {
		return
	}
	encodeSummary(d.frame[:blockBytes], d.versions)
	d.store.commitFrame(d.frame, d.versions)
	for _, v := range d.versions[1:] {
		d.sequences[v.block] = v.sequence
	}
	d.versions = d.versions[:1]
}

func (d *driver) writeRequests(minCount int, drawRequest func() (int, int)) (writtenCount int) {
	for writtenCount < minCount {
		block, count := drawRequest()
		for index := range count {
			d.writeBlock(uint32(block + index))
		}
		writtenCount += count
	}
	return writtenCount
}

func (d *driver) verifyBlocks(random *rand.Rand) {
	actual, expected := vfs.AllocateBuffer(blockBytes), make([]byte, blockBytes)
	for range verifiedCount {
		block := uint32(random.IntN(len(d.sequences)))
		d.store.readBlock(block, actual)
		fillBlock(expected, block, d.sequences[block])
		if !bytes.Equal(actual, expected) {
			panic(fmt.Sprintf("block=%d does not have the data of sequence=%d", block, d.sequences[block]))
		}
	}
}

func getProcessorTime() time.Duration {
	var usage syscall.Rusage
	requireNoError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func createStore(directory string, storedCount int) blockStore {
	switch *designName {
	case "log":
		return createLogStore(directory, *capacityCount, storedCount)
	case "short-journal", "long-journal":
		return createJournalStore(directory, storedCount, *designName == "long-journal")
	}
	log.Panicf("design is %q, expected log, short-journal or long-journal", *designName)
	return nil
}

func main() {
	flag.Parse()
	directory, err := os.MkdirTemp("", "storedesigns")
	requireNoError(err)
	defer func() { requireNoError(os.RemoveAll(directory)) }()

	w := &workload{random: rand.New(rand.NewPCG(1, 1))}
	w.volumeBlockCount = *capacityCount * *fillPercent / 100 / volumeCount / 32 * 32
	storedCount, drawRequest := volumeCount*w.volumeBlockCount, w.drawDatabaseRequest
	if *isUniform {
		drawRequest = w.drawUniformRequest
	}
	d := &driver{
		store: createStore(directory, storedCount), sequences: make([]uint32, storedCount),
		frame: vfs.AllocateBuffer(frameBlockCount * blockBytes), versions: make([]version, 1),
	}
	d.writeRequests(storedCount, func() (int, int) { return 0, storedCount })
	d.writeRequests(2**capacityCount, drawRequest)

	data, index := d.store.getFiles()
	data.diskCounters, index.diskCounters = diskCounters{}, diskCounters{}
	startTime, startProcessorTime := time.Now(), getProcessorTime()
	count := float64(d.writeRequests(*capacityCount, drawRequest))
	fmt.Printf("%s uniform=%t fill=%d gap=%d: %.0f blocks/s, %.1f µs", *designName, *isUniform,
		*fillPercent, *maxGapCount, count/time.Since(startTime).Seconds(),
		float64((getProcessorTime()-startProcessorTime).Microseconds())/count)
	printCounters("data", data.diskCounters, count)
	printCounters("index", index.diskCounters, count)

	data.readCount, index.readCount = 0, 0
	d.verifyBlocks(w.random)
	fmt.Printf("; cold read %.2f\n", float64(data.readCount+index.readCount)/verifiedCount)
}

func printCounters(name string, c diskCounters, blockCount float64) {
	fmt.Printf("; %s written %.0f B in %.3f, read %.0f B in %.3f", name,
		float64(c.writtenBytes)/blockCount, float64(c.writeCount)/blockCount,
		float64(c.readBytes)/blockCount, float64(c.readCount)/blockCount)
}

package backup

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"sync"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"

	"github.com/epochvol/epochvol/internal/backup/objectstore"
)

const (
	zstdWindowBytes   = 1 << 20
	streamBufferBytes = 256 << 10
)

// ErrCorrupt means that an object does not have the content with which it was written.
var ErrCorrupt = errors.New("corrupt")

// The constructors fail only for invalid options.
var (
	zstdEncoders = sync.Pool{New: func() any {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
			zstd.WithWindowSize(zstdWindowBytes), zstd.WithEncoderConcurrency(2))
		return encoder
	}}
	zstdDecoders = sync.Pool{New: func() any {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(zstdWindowBytes))
		return decoder
	}}
)

// encodeObject compresses and encrypts what writeContent writes.
func encodeObject(output io.Writer, k *key, writeContent func(io.Writer) error) error {
	buffered := bufio.NewWriterSize(output, streamBufferBytes)
	output = buffered
	finishEncryption := func() error { return nil }
	if k != nil {
		encrypted, err := age.Encrypt(buffered, k.recipient)
		if err != nil {
			return err
		}
		output, finishEncryption = encrypted, encrypted.Close
	}
	encoder := zstdEncoders.Get().(*zstd.Encoder)
	encoder.Reset(output)
	defer func() {
		encoder.Reset(nil) // This waits for the encoder's writes.
		zstdEncoders.Put(encoder)
	}()
	if err := writeContent(encoder); err != nil {
		return err
	}
	if err := encoder.Close(); err != nil {
		return err
	}
	if err := finishEncryption(); err != nil {
		return err
	}
	return buffered.Flush()
}

// digestReader measures the stored form of an object.
type digestReader struct {
	ctx       context.Context
	source    io.Reader
	hash      hash.Hash
	sizeBytes int64
	// readError is the failure of source, as opposed to one of decoding.
	readError error
}

func newDigestReader(ctx context.Context, source io.Reader) *digestReader {
	return &digestReader{ctx: ctx, source: source, hash: sha256.New()}
}

func (r *digestReader) Read(data []byte) (int, error) {
	if r.readError = context.Cause(r.ctx); r.readError != nil {
		return 0, r.readError
	}
	byteCount, err := r.source.Read(data)
	r.hash.Write(data[:byteCount])
	r.sizeBytes += int64(byteCount)
	if err != io.EOF {
		r.readError = err
	}
	return byteCount, err
}

func (r *digestReader) getDigest() string { return hex.EncodeToString(r.hash.Sum(nil)) }

// objectReader returns the decoded content of an object.
type objectReader struct {
	name    string
	body    io.Closer
	stored  *digestReader
	decoder *zstd.Decoder
}

func openObject(
	ctx context.Context, store objectstore.Store, object objectstore.Object, k *key,
) (*objectReader, error) {
	body, err := store.OpenObject(ctx, object)
	if err != nil {
		return nil, err
	}
	r := &objectReader{
		name: object.Name, body: body, stored: newDigestReader(ctx, body), decoder: zstdDecoders.Get().(*zstd.Decoder),
	}
	var compressed io.Reader = bufio.NewReaderSize(r.stored, int(min(streamBufferBytes, object.SizeBytes)))
	if k != nil {
		compressed, err = age.Decrypt(compressed, k.identity)
	}
	if err == nil {
		err = r.decoder.Reset(compressed)
	}
	if err != nil {
		r.Close()
		return nil, r.explainError(err)
	}
	return r, nil
}

func (r *objectReader) Read(data []byte) (int, error) { return r.decoder.Read(data) }

func (r *objectReader) Close() {
	_ = r.decoder.Reset(nil)
	zstdDecoders.Put(r.decoder)
	_ = r.body.Close()
}

// explainError converts a failure of Read, or a defect of the content, to the store's error or ErrCorrupt.
func (r *objectReader) explainError(err error) error {
	if r.stored.readError != nil {
		return r.stored.readError
	}
	return fmt.Errorf("object %s is %w: %s", r.name, ErrCorrupt, err.Error())
}

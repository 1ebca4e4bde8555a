package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/epochvol/epochvol/internal/clock"
)

const (
	amazonEndpoint = "https://s3.amazonaws.com"
	// partBytes permits objects of 78 GiB, since S3 accepts 10,000 parts.
	partBytes = 8 << 20
	// concurrentPartCount bounds the parts of one upload that are in memory.
	concurrentPartCount = 3
	// maxAttemptCount bounds the attempts of one request, and those of a download without progress.
	maxAttemptCount    = 4
	conflictRetryDelay = 200 * time.Millisecond
)

type s3Store struct {
	client           minio.Core
	endpoint, bucket string
	// prefix is empty, or ends with "/".
	prefix string
}

// openS3Store takes the location BUCKET/PREFIX.
func openS3Store(location string, options Options) (*s3Store, error) {
	bucket, prefix, _ := strings.Cut(location, "/")
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, fmt.Errorf("invalid bucket %q: %w", bucket, err)
	}
	if prefix = path.Clean("/" + prefix)[1:]; prefix != "" {
		prefix += "/"
	}
	text := cmp.Or(options.Endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), amazonEndpoint)
	endpoint, err := url.Parse(strings.TrimSuffix(text, "/"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" ||
		endpoint.String() != endpoint.Scheme+"://"+endpoint.Host {
		return nil, errors.New("invalid S3 endpoint: expected https://HOST[:PORT] or http://HOST[:PORT]")
	}
	keys, err := loadCredentials(options.CredentialsFile)
	if err != nil {
		return nil, err
	}
	transport, err := createTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: keys, Secure: endpoint.Scheme == "https", Transport: transport, MaxRetries: maxAttemptCount,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return nil, fmt.Errorf("invalid S3 endpoint %s: %w", endpoint, err)
	}
	return &s3Store{client: *client, endpoint: endpoint.String(), bucket: bucket, prefix: prefix}, nil
}

func (s *s3Store) GetLocation() string {
	return fmt.Sprintf("s3://%s/%s at %s", s.bucket, s.prefix, s.endpoint)
}

// convertError accepts nil.
func (s *s3Store) convertError(operation, name string, err error) error {
	switch code := minio.ToErrorResponse(err).Code; code {
	case "":
	case minio.NoSuchKey, minio.NoSuchVersion:
		err = ErrNotFound
	case minio.PreconditionFailed:
		err = ErrExists
	default:
		err = fmt.Errorf("%s: %w", code, err)
	}
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s s3://%s/%s%s at %s: %w", operation, s.bucket, s.prefix, name, s.endpoint, err)
}

// VisitObjects relies on S3's order: by name, and then from the newest version to the oldest. A bucket
// without versioning lists the one version "null".
func (s *s3Store) VisitObjects(ctx context.Context, directory string, visit func(Object)) error {
	var object Object
	hasContent := false
	options := minio.ListObjectsOptions{Prefix: s.prefix + directory, Recursive: true, WithVersions: true}
	for entry := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if entry.Err != nil {
			return s.convertError("list", directory, entry.Err)
		}
		if name := strings.TrimPrefix(entry.Key, s.prefix); name != object.Name {
			if hasContent {
				visit(object)
			}
			object, hasContent = Object{Name: name}, false
		}
		if entry.IsDeleteMarker {
			object.otherVersionIDs = append(object.otherVersionIDs, entry.VersionID)
			continue
		}
		if hasContent {
			object.otherVersionIDs = append(object.otherVersionIDs, object.versionID)
		}
		object.versionID, object.SizeBytes, object.ModifyTime = entry.VersionID, entry.Size, entry.LastModified
		hasContent = true
	}
	if hasContent {
		visit(object)
	}
	return context.Cause(ctx) // The iterator can end without an error if ctx does.
}

func (s *s3Store) OpenObject(ctx context.Context, object Object) (io.ReadCloser, error) {
	download := &s3Download{ctx: ctx, store: s, object: object}
	if err := download.requestRemainder(); err != nil {
		return nil, err
	}
	return download, nil
}

// s3Download continues at its offset after a broken connection.
type s3Download struct {
	ctx    context.Context
	store  *s3Store
	object Object
	offset int64
	body   io.ReadCloser
}

func (d *s3Download) requestRemainder() error {
	s, options := d.store, minio.GetObjectOptions{VersionID: d.object.versionID}
	if d.offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", d.offset))
	}
	body, _, _, err := s.client.GetObject(d.ctx, s.bucket, s.prefix+d.object.Name, options)
	if err == nil {
		d.body = body
	}
	return s.convertError("read", d.object.Name, err)
}

func (d *s3Download) Read(data []byte) (int, error) {
	for attemptCount := 1; ; attemptCount++ {
		byteCount, err := d.body.Read(data)
		d.offset += int64(byteCount)
		switch {
		case err == nil || byteCount > 0:
			return byteCount, nil
		case d.offset >= d.object.SizeBytes:
			return 0, io.EOF
		case attemptCount == maxAttemptCount || d.ctx.Err() != nil:
			return 0, d.store.convertError("read", d.object.Name, err)
		}
		_ = d.body.Close()
		if err := d.requestRemainder(); err != nil {
			return 0, err
		}
	}
}

func (d *s3Download) Close() error { return d.body.Close() }

// createPutOptions lets the server verify each request's content. A bucket with object lock requires that.
func createPutOptions() minio.PutObjectOptions {
	return minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true}
}

func (s *s3Store) PutObject(ctx context.Context, name string, data []byte) error {
	options := createPutOptions()
	options.DisableMultipart = true
	options.SetMatchETagExcept("*")
	for attemptCount := 1; ; attemptCount++ {
		_, err := s.client.Client.PutObject(ctx, s.bucket, s.prefix+name, bytes.NewReader(data), int64(len(data)),
			options)
		isConflict := minio.ToErrorResponse(err).Code == "ConditionalRequestConflict"
		if !isConflict || attemptCount == maxAttemptCount || !clock.SleepFor(ctx, conflictRetryDelay) {
			return s.convertError("write", name, err)
		}
	}
}

func (s *s3Store) UploadObject(ctx context.Context, name string, content io.Reader) error {
	// A small object takes one request instead of three, and no buffers for parts.
	start, err := io.ReadAll(io.LimitReader(content, partBytes))
	if err != nil {
		return err
	}
	options, sizeBytes := createPutOptions(), int64(len(start))
	var body io.Reader = bytes.NewReader(start)
	if sizeBytes == partBytes {
		options.PartSize, options.NumThreads, options.ConcurrentStreamParts = partBytes, concurrentPartCount, true
		body, sizeBytes = io.MultiReader(body, content), -1
	}
	_, err = s.client.Client.PutObject(ctx, s.bucket, s.prefix+name, body, sizeBytes, options)
	return s.convertError("write", name, err)
}

// DeleteObject deletes the oldest version last, so that no other takes its role after a failure.
func (s *s3Store) DeleteObject(ctx context.Context, object Object) error {
	for _, versionID := range append(object.otherVersionIDs, object.versionID) {
		err := s.client.RemoveObject(ctx, s.bucket, s.prefix+object.Name,
			minio.RemoveObjectOptions{VersionID: versionID})
		if err := s.convertError("delete", object.Name, err); err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
	}
	return nil
}

// Package objectstore keeps immutable, named objects in a directory or in an S3 bucket.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"
)

var (
	// ErrNotFound means that an object, or the store's directory, does not exist.
	ErrNotFound = errors.New("not found")
	// ErrExists means that a name is already in use.
	ErrExists = errors.New("already exists")
)

// Object is one entry of a listing. In a versioned bucket it is the oldest version of its name, so
// that a later overwrite or delete marker hides nothing.
type Object struct {
	// Name is relative to the store's URL, with "/" as the separator.
	Name       string
	SizeBytes  int64
	ModifyTime time.Time

	versionID string
	// otherVersionIDs has the later versions and the delete markers.
	otherVersionIDs []string
}

// Store is safe for concurrent use. Each call observes every change that has returned before it.
type Store interface {
	// GetLocation returns the same text for the usual spellings of one URL.
	GetLocation() string
	// VisitObjects calls visit for each object below directory, which ends with "/".
	VisitObjects(ctx context.Context, directory string, visit func(Object)) error
	// OpenObject returns ErrNotFound if object was deleted since the listing.
	OpenObject(ctx context.Context, object Object) (io.ReadCloser, error)
	// PutObject stores data durably and atomically. It returns ErrExists instead of overwriting.
	PutObject(ctx context.Context, name string, data []byte) error
	// UploadObject is PutObject for content of unknown length, and for a name that is not in use.
	UploadObject(ctx context.Context, name string, content io.Reader) error
	// DeleteObject deletes every version of object. It succeeds if there is none.
	DeleteObject(ctx context.Context, object Object) error
}

// Options are the settings that a URL does not contain.
type Options struct {
	// Endpoint is the URL of an S3 server. If it is empty, the environment or Amazon S3 applies.
	Endpoint string
	// CredentialsFile has the format of ~/.aws/credentials. If it is empty, the environment applies.
	CredentialsFile string
}

// OpenStore accepts file:///DIRECTORY and s3://BUCKET/PREFIX. It does not access the store. The
// path is literal, without percent escapes, a query or a fragment.
func OpenStore(url string, options Options) (Store, error) {
	if location, isS3 := strings.CutPrefix(url, "s3://"); isS3 {
		return openS3Store(location, options)
	}
	directory, isFile := strings.CutPrefix(url, "file://")
	switch {
	case !isFile || !filepath.IsAbs(directory):
		return nil, fmt.Errorf(
			"invalid URL %q: expected s3://BUCKET/PREFIX, or file:///DIRECTORY with an absolute path", url)
	case options != Options{}:
		return nil, errors.New("an endpoint and a credentials file apply only to an s3:// URL")
	}
	return &directoryStore{root: filepath.Clean(directory)}, nil
}

package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"github.com/epochvol/epochvol/test/loopback"
	"github.com/epochvol/epochvol/test/s3server"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("the error is %v, expected one with %q", err, expected)
	}
}

func requireStore(t *testing.T, url string, options Options) Store {
	t.Helper()
	store, err := OpenStore(url, options)
	requireSuccess(t, err)
	return store
}

func listObjects(t *testing.T, store Store, directory string) (objects []Object) {
	t.Helper()
	requireSuccess(t, store.VisitObjects(t.Context(), directory, func(object Object) {
		objects = append(objects, object)
	}))
	return objects
}

// requireOnlyObject returns the one object of directory, which must have the expected content.
func requireOnlyObject(t *testing.T, store Store, directory string, expected []byte) Object {
	t.Helper()
	objects := listObjects(t, store, directory)
	if len(objects) != 1 || objects[0].Name != directory+"object" || objects[0].SizeBytes != int64(len(expected)) {
		t.Fatalf("%s has %+v, expected one object of %d bytes", directory, objects, len(expected))
	}
	body, err := store.OpenObject(t.Context(), objects[0])
	requireSuccess(t, err)
	defer body.Close()
	if actual, err := io.ReadAll(body); err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("%s has other content, with the error %v", objects[0].Name, err)
	}
	return objects[0]
}

func createContent(sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func checkStoreContract(t *testing.T, store Store) {
	ctx := t.Context()
	requireSuccess(t, store.PutObject(ctx, "a/b/object", []byte("first")))
	requireSuccess(t, store.PutObject(ctx, "a/bb/object", []byte("sibling")))
	if err := store.PutObject(ctx, "a/b/object", []byte("second")); !errors.Is(err, ErrExists) {
		t.Errorf("a second write has the error %v, expected ErrExists", err)
	}
	object := requireOnlyObject(t, store, "a/b/", []byte("first"))
	for range 2 {
		requireSuccess(t, store.DeleteObject(ctx, object))
	}
	if _, err := store.OpenObject(ctx, object); !errors.Is(err, ErrNotFound) {
		t.Errorf("a deleted object has the error %v, expected ErrNotFound", err)
	}
	requireOnlyObject(t, store, "a/bb/", []byte("sibling"))

	for _, sizeBytes := range []int{1000, partBytes, 2*partBytes + 1} {
		directory, content := fmt.Sprintf("size-%d/", sizeBytes), createContent(sizeBytes)
		requireSuccess(t, store.UploadObject(ctx, directory+"object", bytes.NewReader(content)))
		requireOnlyObject(t, store, directory, content)
		failing := io.MultiReader(bytes.NewReader(content), iotest.ErrReader(os.ErrClosed))
		if err := store.UploadObject(ctx, "failed/object", failing); !errors.Is(err, os.ErrClosed) {
			t.Errorf("the upload has the error %v, expected that of its content", err)
		}
	}
	if objects := append(listObjects(t, store, "failed/"), listObjects(t, store, "a/b/")...); len(objects) > 0 {
		t.Errorf("failed and deleted objects are listed: %+v", objects)
	}
	canceled, cancel := context.WithCancel(ctx)
	cancel()
	if err := store.VisitObjects(canceled, "a/", func(Object) {}); err == nil {
		t.Error("a canceled listing has succeeded")
	}
}

func TestDirectoryStore(t *testing.T) {
	root := filepath.Join(t.TempDir(), "new", "100% of #1?")
	store := requireStore(t, "file://"+root+"/", Options{})
	if err := store.VisitObjects(t.Context(), "a/", func(Object) {}); !errors.Is(err, ErrNotFound) {
		t.Errorf("a missing directory has the error %v, expected ErrNotFound", err)
	}
	checkStoreContract(t, store)
	link := filepath.Join(t.TempDir(), "link")
	requireSuccess(t, os.Symlink(root, link))
	requireOnlyObject(t, requireStore(t, "file://"+link, Options{}), "a/bb/", []byte("sibling"))
}

// limitedResponse breaks the connection after remainingBytes.
type limitedResponse struct {
	http.ResponseWriter
	remainingBytes int
}

func (r *limitedResponse) Write(data []byte) (int, error) {
	if r.remainingBytes -= len(data); r.remainingBytes < 0 {
		return 0, io.ErrClosedPipe
	}
	return r.ResponseWriter.Write(data)
}

func TestS3Store(t *testing.T) {
	t.Setenv("AWS_PROFILE", "")
	server, ctx := s3server.StartServer(t), t.Context()
	options := Options{Endpoint: server.Endpoint, CredentialsFile: server.CredentialsFile}
	t.Run("contract", func(t *testing.T) { checkStoreContract(t, requireStore(t, "s3://vault/some prefix/", options)) })

	t.Run("versions", func(t *testing.T) {
		requireSuccess(t, server.Client.MakeBucket(ctx, "versioned", minio.MakeBucketOptions{}))
		requireSuccess(t, server.Client.EnableVersioning(ctx, "versioned"))
		store := requireStore(t, "s3://versioned", options)
		checkStoreContract(t, store)
		requireSuccess(t, store.PutObject(ctx, "hidden/object", []byte("original")))
		_, err := server.Client.PutObject(ctx, "versioned", "hidden/object", strings.NewReader("later"), 5,
			minio.PutObjectOptions{})
		requireSuccess(t, err)
		requireSuccess(t, server.Client.RemoveObject(ctx, "versioned", "hidden/object", minio.RemoveObjectOptions{}))
		requireSuccess(t, store.DeleteObject(ctx, requireOnlyObject(t, store, "hidden/", []byte("original"))))
		for entry := range server.Client.ListObjectsIter(ctx, "versioned",
			minio.ListObjectsOptions{Prefix: "hidden/object", WithVersions: true}) {
			t.Errorf("the deletion has left the version %s of %s", entry.VersionID, entry.Key)
		}
	})

	t.Run("several pages", func(t *testing.T) {
		const objectCount = 1100
		store := requireStore(t, "s3://vault/pages", options)
		var writes errgroup.Group
		writes.SetLimit(16)
		for index := range objectCount {
			writes.Go(func() error { return store.PutObject(ctx, fmt.Sprintf("all/%d/%d", index%3, index), []byte{1}) })
		}
		requireSuccess(t, writes.Wait())
		if count := len(listObjects(t, store, "all/")); count != objectCount {
			t.Errorf("the listing has %d objects, expected %d", count, objectCount)
		}
	})

	t.Run("broken downloads and a conflict", func(t *testing.T) {
		var hasConflicted atomic.Bool
		proxied := options
		proxied.Endpoint = server.StartProxy(t,
			func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
				if request.Method == http.MethodPut && !hasConflicted.Swap(true) {
					_, _ = io.Copy(io.Discard, request.Body)
					http.Error(writer, "<Error><Code>ConditionalRequestConflict</Code></Error>", http.StatusConflict)
					return
				}
				forward.ServeHTTP(&limitedResponse{writer, 100_000}, request)
			})
		store, content := requireStore(t, "s3://vault", proxied), createContent(1<<20)
		requireSuccess(t, store.PutObject(ctx, "broken/object", content))
		requireOnlyObject(t, store, "broken/", content)
	})

	t.Run("errors", func(t *testing.T) {
		wrongFile := filepath.Join(t.TempDir(), "credentials")
		requireSuccess(t, os.WriteFile(wrongFile,
			[]byte("[default]\naws_access_key_id=test-key\naws_secret_access_key=wrong"), 0o600))
		for expected, store := range map[string]Store{
			"NoSuchBucket": requireStore(t, "s3://absent", options),
			"SignatureDoesNotMatch": requireStore(t, "s3://vault",
				Options{Endpoint: server.Endpoint, CredentialsFile: wrongFile}),
			"connection refused": requireStore(t, "s3://vault",
				Options{Endpoint: "http://" + loopback.ChooseHost() + ":9", CredentialsFile: wrongFile}),
		} {
			expectErrorText(t, store.VisitObjects(ctx, "records/", func(Object) {}), expected)
		}
	})
}

// OpenStore makes no request, so these cases contact no server.
func TestInvalidSettingsAreRefused(t *testing.T) {
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SHARED_CREDENTIALS_FILE", "AWS_PROFILE"} {
		t.Setenv(name, "")
	}
	const endpoint = "http://127.0.0.1:9"
	path := filepath.Join(t.TempDir(), "credentials")
	requireSuccess(t, os.WriteFile(path, []byte("[default]\ncredential_process = false now\n"), 0o600))
	for _, test := range []struct {
		url      string
		options  Options
		expected string
	}{
		{"/backups", Options{}, "invalid URL"},
		{"file://backups", Options{}, "absolute path"},
		{"file:///backups", Options{Endpoint: endpoint}, "only to an s3:// URL"},
		{"s3://", Options{Endpoint: endpoint}, "invalid bucket"},
		{"s3://vault", Options{Endpoint: "127.0.0.1:9"}, "invalid S3 endpoint"},
		{"s3://vault", Options{Endpoint: endpoint + "/vault"}, "invalid S3 endpoint"},
		{"s3://vault", Options{Endpoint: endpoint}, "no S3 credentials"},
		{"s3://vault", Options{Endpoint: endpoint, CredentialsFile: path}, "no section [default] with"},
	} {
		_, err := OpenStore(test.url, test.options)
		expectErrorText(t, err, test.expected)
	}
}

func TestCredentialsFileAsSavedOnWindows(t *testing.T) {
	t.Setenv("AWS_PROFILE", "backup")
	path := filepath.Join(t.TempDir(), "credentials")
	content := "\ufeff# Keys\r\n[backup]\r\nAWS_ACCESS_KEY_ID = id\r\naws_secret_access_key=a#b;c+/= \r\n"
	requireSuccess(t, os.WriteFile(path, []byte(content), 0o600))
	keys, err := loadCredentials(path)
	requireSuccess(t, err)
	value, err := keys.GetWithContext(nil)
	if err != nil || value.AccessKeyID != "id" || value.SecretAccessKey != "a#b;c+/=" {
		t.Errorf("the credentials are %+v, with the error %v", value, err)
	}
}

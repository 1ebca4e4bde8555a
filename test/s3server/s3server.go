// Package s3server runs SeaweedFS, a real S3 server, on loopback for one test.
package s3server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/epochvol/epochvol/test/loopback"
	"github.com/epochvol/epochvol/test/prerequisites"
)

const (
	// Bucket exists when StartServer returns.
	Bucket = "vault"

	accessKeyID, secretAccessKey = "test-key", "test-secret"
	startTimeout                 = 2 * time.Minute
)

// Server is a running SeaweedFS.
type Server struct {
	Endpoint string
	// CredentialsFile has the format of ~/.aws/credentials.
	CredentialsFile string
	// Environment has the credentials as variables.
	Environment []string
	Client      *minio.Client
}

// findProgram prefers the installation of .ci/run.
func findProgram() (string, error) {
	_, sourcePath, _, _ := runtime.Caller(0)
	path, err := exec.LookPath(filepath.Join(filepath.Dir(sourcePath), "../../.tools/seaweedfs/bin/weed"))
	if err == nil {
		return path, nil
	}
	return exec.LookPath("weed")
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// StartServer skips the test if SeaweedFS is missing, unless the variable CI is set.
func StartServer(t *testing.T) *Server {
	t.Helper()
	program, err := findProgram()
	prerequisites.RequireSuccess(t, err)
	// The ports are random too, since they name Unix sockets.
	directory, host, port := t.TempDir(), loopback.ChooseHost(), 12000+8*rand.IntN(1000)
	address := fmt.Sprintf("%s:%d", host, port)
	s := &Server{
		Endpoint: "http://" + address, CredentialsFile: filepath.Join(directory, "credentials"),
		Environment: []string{"AWS_ACCESS_KEY_ID=" + accessKeyID, "AWS_SECRET_ACCESS_KEY=" + secretAccessKey,
			"AWS_SESSION_TOKEN="},
	}
	profile := fmt.Sprintf("[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n",
		accessKeyID, secretAccessKey)
	requireSuccess(t, os.WriteFile(s.CredentialsFile, []byte(profile), 0o600))
	logFile, err := os.Create(filepath.Join(directory, "log"))
	requireSuccess(t, err)
	defer logFile.Close()

	command := exec.CommandContext(t.Context(), program, "-logtostderr", "server", "-dir=.", "-ip="+host,
		"-ip.bind="+host,
		"-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=1024", "-volume.max=64",
		"-volume.minFreeSpace=0",
		"-s3", "-s3.ip.bind="+host, "-s3.port.iceberg=0", fmt.Sprint("-s3.port=", port),
		fmt.Sprint("-master.port=", port+1), fmt.Sprint("-volume.port=", port+2), fmt.Sprint("-filer.port=", port+3))
	command.Dir, command.Stdout, command.Stderr = directory, logFile, logFile
	command.Env = append([]string{"HOME=" + directory}, s.Environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	requireSuccess(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // It reports the kill.
		removeSockets(port)
	})

	s.Client, err = minio.New(address,
		&minio.Options{Creds: credentials.NewStaticV4(accessKeyID, secretAccessKey, ""), MaxRetries: 1})
	requireSuccess(t, err)
	if err := s.waitUntilWritable(t.Context()); err != nil {
		log, _ := os.ReadFile(logFile.Name())
		t.Fatalf("start SeaweedFS: %v\n%s", err, log)
	}
	return s
}

// removeSockets removes what a killed server leaves for its ports, and for its gRPC ports 10,000 higher.
func removeSockets(firstPort int) {
	for port := firstPort; port < firstPort+4; port++ {
		for _, pattern := range []string{fmt.Sprint(port), fmt.Sprint(port + 10000)} {
			paths, _ := filepath.Glob("/tmp/seaweedfs-*-" + pattern + ".sock") // The pattern is valid.
			for _, path := range paths {
				_ = os.Remove(path)
			}
		}
	}
}

func (s *Server) waitUntilWritable(ctx context.Context) error {
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(100 * time.Millisecond) {
		_ = s.Client.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{}) // The write shows whether it exists.
		_, err := s.Client.PutObject(ctx, Bucket, "probe", strings.NewReader("probe"), 5, minio.PutObjectOptions{})
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// StartProxy returns the endpoint of a proxy whose handle decides whether and when to call forward.
func (s *Server) StartProxy(
	t *testing.T, handle func(writer http.ResponseWriter, request *http.Request, forward http.Handler),
) string {
	t.Helper()
	backend, err := url.Parse(s.Endpoint)
	requireSuccess(t, err)
	forward := httputil.NewSingleHostReverseProxy(backend)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handle(writer, request, forward)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

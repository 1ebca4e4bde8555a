package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// reloadInterval bounds how often handshakes read the files again.
const reloadInterval = time.Second

// Credentials holds one identity's key, certificate and trusted CAs, and follows changes to their files.
// Established connections are not affected by a change.
type Credentials struct {
	identity Identity
	files    Files

	mutex    sync.Mutex
	current  *keyMaterial
	loadTime time.Time

	// reloadFailure is the text of the last reload's error, or "". mutex orders its changes.
	reloadFailure atomic.Value
	isReloading   atomic.Bool
}

type keyMaterial struct {
	certificate    tls.Certificate
	roots          *x509.CertPool
	rootExpiryTime time.Time
}

// LoadCredentials reads and verifies the files of identity under certificateDirectory.
func LoadCredentials(certificateDirectory string, identity Identity) (*Credentials, error) {
	if err := identity.ValidateIdentity(); err != nil {
		return nil, err
	}
	credentials := &Credentials{identity: identity, files: GetFiles(certificateDirectory, identity), loadTime: time.Now()}
	var err error
	if credentials.current, err = credentials.readFiles(); err != nil {
		return nil, fmt.Errorf("load certificate of %s from %s: %w", identity, credentials.files.Directory, err)
	}
	return credentials, nil
}

func (c *Credentials) readFiles() (*keyMaterial, error) {
	certificate, err := tls.LoadX509KeyPair(c.files.CertificateFile, c.files.KeyFile)
	if err != nil {
		return nil, err
	}
	if name := certificate.Leaf.Subject.CommonName; name != c.identity.String() {
		return nil, fmt.Errorf("the certificate belongs to %q", name)
	}
	bundle, err := ReadCertificates(c.files.BundleFile)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	for _, root := range bundle {
		roots.AddCert(root)
	}
	if _, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return nil, err
	}
	earliest := slices.MinFunc(bundle, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	return &keyMaterial{certificate: certificate, roots: roots, rootExpiryTime: earliest.NotAfter}, nil
}

// getKeyMaterial keeps the previous material while the files are inconsistent, as during a copy.
func (c *Credentials) getKeyMaterial() *keyMaterial {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.loadTime) >= reloadInterval {
		c.loadTime = time.Now()
		var failure string
		if material, err := c.readFiles(); err != nil {
			// The error about a certificate's validity ends with the present time, which would repeat the warning.
			failure, _, _ = strings.Cut(strings.ToValidUTF8(err.Error(), "?"), ": current time")
		} else {
			c.current = material
		}
		if c.reloadFailure.Swap(failure) != failure && failure != "" {
			slog.Warn("certificate reload failed; the previous certificate remains in use", "directory", c.files.Directory, "error", failure)
		}
	}
	return c.current
}

// GetReloadFailure returns why the files were unusable at the last reload, or "". c may be nil.
// It starts the next reload and does not wait for it, so that a stalled disk delays no heartbeat.
func (c *Credentials) GetReloadFailure() string {
	if c == nil {
		return ""
	}
	if c.isReloading.CompareAndSwap(false, true) {
		go func() {
			defer c.isReloading.Store(false)
			c.getKeyMaterial()
		}()
	}
	failure, _ := c.reloadFailure.Load().(string)
	return failure
}

// DescribeReloadFailure returns the warning about a process whose GetReloadFailure has returned failure.
func DescribeReloadFailure(role Role, name, failure string) string {
	return fmt.Sprintf("%s %s cannot load its certificate files, so it keeps its previous certificate and CA, "+
		"and would not start again: %s. Complete the copy, and run `epochvol setup` on its host", role, name, failure)
}

// GetExpiryTime returns the end of the current certificate's validity.
func (c *Credentials) GetExpiryTime() time.Time { return c.getKeyMaterial().certificate.Leaf.NotAfter }

// GetAuthorityExpiryTime returns the earliest end of a trusted CA's validity.
func (c *Credentials) GetAuthorityExpiryTime() time.Time { return c.getKeyMaterial().rootExpiryTime }

// NewServerConfig returns a configuration that requires a client certificate with one of clientRoles,
// or with any role if none is given.
func (c *Credentials) NewServerConfig(minVersion uint16, clientRoles ...Role) *tls.Config {
	if len(clientRoles) == 0 {
		clientRoles = allRoles
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS12,
		ClientAuth: tls.RequireAndVerifyClientCert,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			material := c.getKeyMaterial()
			return &tls.Config{
				MinVersion:   max(minVersion, tls.VersionTLS12),
				Certificates: []tls.Certificate{material.certificate},
				ClientAuth:   tls.RequireAndVerifyClientCert,
				ClientCAs:    material.roots,
				// Every connection presents its certificate to the current bundle.
				SessionTicketsDisabled:      true,
				DynamicRecordSizingDisabled: true,
				VerifyConnection: func(state tls.ConnectionState) error {
					return checkRole(state.PeerCertificates[0], clientRoles)
				},
			}, nil
		},
	}
}

// NewClientConfig returns a TLS 1.3 configuration that accepts only this cluster's certificate of server.
func (c *Credentials) NewClientConfig(server Identity) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		DynamicRecordSizingDisabled: true,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.getKeyMaterial().certificate, nil
		},
		// The default verification cannot reload RootCAs, and checks a host name instead of an identity.
		InsecureSkipVerify: true, // VerifyConnection verifies the chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return errors.New("the server sent no certificate")
			}
			certificate := state.PeerCertificates[0]
			options := x509.VerifyOptions{Roots: c.getKeyMaterial().roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
			if _, err := certificate.Verify(options); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return CheckIdentity(certificate, server)
		},
	}
}

// CheckIdentity returns an error unless certificate, which the caller has verified, names expected.
func CheckIdentity(certificate *x509.Certificate, expected Identity) error {
	if actual := certificate.Subject.CommonName; actual != expected.String() {
		return fmt.Errorf("the certificate of %s is refused: expected %s", actual, expected)
	}
	return nil
}

func checkRole(certificate *x509.Certificate, roles []Role) error {
	identity, err := GetCertificateIdentity(certificate)
	if err != nil {
		return err
	}
	if !slices.Contains(roles, identity.Role) {
		return fmt.Errorf("the certificate of %s is refused: expected a role in %v", identity, roles)
	}
	return nil
}

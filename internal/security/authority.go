package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	// DefaultValidity is the validity period of a certificate that the CA issues.
	DefaultValidity   = 2 * 365 * 24 * time.Hour
	authorityValidity = 20 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates, so that a peer with a slow clock accepts a new one.
	clockSkewAllowance = 24 * time.Hour

	authorityKeyFileName = "ca-key.pem"
)

// Authority is the cluster's CA. Only the commands that issue certificates open it.
type Authority struct {
	certificateDirectory string
	key                  *ecdsa.PrivateKey
	certificate          *x509.Certificate
	// bundle holds certificate, and during a rotation its predecessors.
	bundle []*x509.Certificate
}

// CreateAuthority creates a CA in certificateDirectory. It fails if one exists there.
func CreateAuthority(certificateDirectory, clusterID string) (*Authority, error) {
	authority := &Authority{certificateDirectory: certificateDirectory}
	if err := os.MkdirAll(certificateDirectory, 0o750); err != nil {
		return nil, fmt.Errorf("create certificate directory: %w", err)
	}
	if err := os.Mkdir(authority.getPath(""), 0o700); err != nil {
		return nil, fmt.Errorf("create certificate authority: %w", err)
	}
	if err := authority.AddKey(clusterID); err != nil {
		return nil, err
	}
	return authority, nil
}

// OpenAuthority opens the CA in certificateDirectory.
func OpenAuthority(certificateDirectory string) (*Authority, error) {
	authority := &Authority{certificateDirectory: certificateDirectory}
	var err error
	if authority.key, err = readKey(authority.getPath(authorityKeyFileName)); err != nil {
		return nil, fmt.Errorf("open certificate authority, which only the machine that ran `epochvol init` holds: %w", err)
	}
	if authority.bundle, err = ReadCertificates(authority.getPath(bundleFileName)); err != nil {
		return nil, fmt.Errorf("open certificate authority: %w", err)
	}
	for _, certificate := range authority.bundle {
		if authority.key.PublicKey.Equal(certificate.PublicKey) {
			authority.certificate = certificate
			return authority, nil
		}
	}
	return nil, fmt.Errorf("open certificate authority: no certificate in %s matches %s", authority.getPath(bundleFileName), authorityKeyFileName)
}

// GetAuthorityDirectory returns the directory that holds the CA's key.
func GetAuthorityDirectory(certificateDirectory string) string {
	return filepath.Join(certificateDirectory, "authority")
}

func (a *Authority) getPath(fileName string) string {
	return filepath.Join(GetAuthorityDirectory(a.certificateDirectory), fileName)
}

// IssueCertificate writes a new key and certificate for identity, replacing any that exist. A node's or a
// controller's certificate is valid for hosts (DNS names or IP addresses); other roles take none.
func (a *Authority) IssueCertificate(identity Identity, hosts []string, validity time.Duration) error {
	template, err := buildTemplate(identity, hosts, validity)
	if err != nil {
		return fmt.Errorf("issue certificate of %s: %w", identity, err)
	}
	key, certificate, err := createCertificate(template, a.certificate, a.key)
	if err != nil {
		return err
	}
	files := GetFiles(a.certificateDirectory, identity)
	if err := os.MkdirAll(files.Directory, 0o750); err != nil {
		return fmt.Errorf("issue certificate of %s: %w", identity, err)
	}
	if err := writeCertificates(files.BundleFile, a.bundle...); err != nil {
		return err
	}
	if err := writeKey(files.KeyFile, key); err != nil {
		return err
	}
	return writeCertificates(files.CertificateFile, certificate)
}

// AddKey starts a rotation of the CA: a new key signs from now on, and the bundle of every identity
// trusts both it and the earlier keys.
func (a *Authority) AddKey(clusterID string) error {
	now := time.Now()
	template := &x509.Certificate{
		// GnuTLS finds an issuer by subject, so each CA certificate has a subject of its own.
		Subject:               pkix.Name{Organization: []string{clusterID}, CommonName: "epochvol CA " + rand.Text()},
		NotBefore:             now.Add(-clockSkewAllowance),
		NotAfter:              now.Add(authorityValidity),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	key, certificate, err := createCertificate(template, nil, nil)
	if err != nil {
		return err
	}
	// The bundles come first: after an interruption, the previous key still matches a certificate.
	if err := a.writeBundles(append(a.bundle, certificate)); err != nil {
		return err
	}
	if err := writeKey(a.getPath(authorityKeyFileName), key); err != nil {
		return err
	}
	a.key, a.certificate = key, certificate
	return nil
}

// RetireOldKeys ends a rotation of the CA, which revokes every certificate that an earlier key signed.
// It fails if an identity in the certificate directory still has such a certificate.
func (a *Authority) RetireOldKeys() error {
	identities, err := ListIdentities(a.certificateDirectory)
	if err != nil {
		return err
	}
	for _, identity := range identities {
		certificates, err := ReadCertificates(GetFiles(a.certificateDirectory, identity).CertificateFile)
		if err != nil {
			return err
		}
		if certificates[0].CheckSignatureFrom(a.certificate) != nil {
			return fmt.Errorf("retire old CA keys: an old key signed the certificate of %s: renew it, or delete its directory to revoke it", identity)
		}
	}
	return a.writeBundles([]*x509.Certificate{a.certificate})
}

func (a *Authority) writeBundles(bundle []*x509.Certificate) error {
	identities, err := ListIdentities(a.certificateDirectory)
	if err != nil {
		return err
	}
	for _, identity := range identities {
		if err := writeCertificates(GetFiles(a.certificateDirectory, identity).BundleFile, bundle...); err != nil {
			return err
		}
	}
	a.bundle = bundle
	return writeCertificates(a.getPath(bundleFileName), bundle...)
}

// GetQuorumServerName returns the DNS name by which etcd addresses a controller under WAN emulation.
func GetQuorumServerName(controllerName string) string { return controllerName + ".invalid" }

func buildTemplate(identity Identity, hosts []string, validity time.Duration) (*x509.Certificate, error) {
	if err := identity.ValidateIdentity(); err != nil {
		return nil, err
	}
	if validity <= 0 {
		return nil, fmt.Errorf("validity=%s is not positive", validity)
	}
	now := time.Now()
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: identity.String()},
		NotBefore:             now.Add(-clockSkewAllowance),
		NotAfter:              now.Add(validity),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
	if !identity.Role.IsServer() {
		if len(hosts) > 0 {
			return nil, errors.New("only a node or a controller has hosts")
		}
		return template, nil
	}
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		switch address := net.ParseIP(host); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case host == "" || strings.Contains(host, "*") || strings.HasSuffix(strings.ToLower(host), ".invalid"):
			return nil, fmt.Errorf("host %q is empty, a wildcard or in the reserved domain .invalid", host)
		default:
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if identity.Role == RoleController {
		template.DNSNames = append(template.DNSNames, ControllerHostName, GetQuorumServerName(identity.Name))
	}
	return template, nil
}

// createCertificate generates a key and certifies it. With a nil issuer, the certificate is self-signed.
func createCertificate(template, issuer *x509.Certificate, issuerKey *ecdsa.PrivateKey) (*ecdsa.PrivateKey, *x509.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, fmt.Errorf("generate key of %s: %w", template.Subject.CommonName, err)
	}
	if issuer == nil {
		issuer, issuerKey = template, key
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, &key.PublicKey, issuerKey)
	if err != nil {
		return nil, nil, fmt.Errorf("sign certificate of %s: %w", template.Subject.CommonName, err)
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, nil, fmt.Errorf("parse certificate of %s: %w", template.Subject.CommonName, err)
	}
	return key, certificate, nil
}

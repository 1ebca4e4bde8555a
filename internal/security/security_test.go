package security

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"time"
)

var (
	testNode          = Identity{RoleNode, "east-1"}
	testController    = Identity{RoleController, "east-controller"}
	testAdministrator = Identity{RoleAdministrator, "operator"}
	testTenant        = Identity{RoleTenant, "acme"}
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createTestAuthority(t *testing.T) *Authority {
	t.Helper()
	authority, err := CreateAuthority(t.TempDir(), "test")
	requireSuccess(t, err)
	return authority
}

func issueCredentials(t *testing.T, authority *Authority, identity Identity) *Credentials {
	t.Helper()
	requireSuccess(t, authority.IssueCertificate(identity, nil, time.Hour))
	credentials, err := LoadCredentials(authority.certificateDirectory, identity)
	requireSuccess(t, err)
	return credentials
}

// performHandshake returns the errors of both sides.
func performHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) error {
	t.Helper()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	requireSuccess(t, err)
	defer listener.Close()
	serverResult := make(chan error, 1)
	go func() {
		connection, err := listener.Accept()
		if err == nil {
			defer connection.Close()
			err = connection.(*tls.Conn).Handshake()
		}
		serverResult <- err
	}()
	connection, err := net.Dial("tcp", listener.Addr().String())
	requireSuccess(t, err)
	defer connection.Close()
	clientErr := tls.Client(connection, clientConfig).Handshake()
	return errors.Join(clientErr, <-serverResult)
}

func TestHandshakeChecksClusterAndRoles(t *testing.T) {
	authority := createTestAuthority(t)
	node, controller := issueCredentials(t, authority, testNode), issueCredentials(t, authority, testController)
	tenant, foreignNode := issueCredentials(t, authority, testTenant), issueCredentials(t, createTestAuthority(t), testNode)
	nodeServer := node.NewServerConfig(tls.VersionTLS13, RoleNode, RoleController)
	// The foreign node accepts this cluster, so that only this cluster's check can refuse.
	foreignNode.current.roots, foreignNode.loadTime = node.current.roots, time.Now().Add(time.Hour)
	anonymousClient, tls12Client := node.NewClientConfig(testNode), controller.NewClientConfig(testNode)
	anonymousClient.GetClientCertificate = nil
	tls12Client.MinVersion, tls12Client.MaxVersion = tls.VersionTLS12, tls.VersionTLS12

	for name, test := range map[string]struct {
		server, client *tls.Config
		expectedError  string
	}{
		"controller to node":      {nodeServer, controller.NewClientConfig(testNode), ""},
		"tenant to open listener": {node.NewServerConfig(tls.VersionTLS13), tenant.NewClientConfig(testNode), ""},
		"TLS 1.2 where allowed":   {node.NewServerConfig(tls.VersionTLS12), tls12Client, ""},
		"TLS 1.2 elsewhere":       {nodeServer, tls12Client, "version"},
		"tenant as node":          {nodeServer, tenant.NewClientConfig(testNode), "tenant:acme is refused"},
		"tenant as server":        {tenant.NewServerConfig(tls.VersionTLS13), node.NewClientConfig(testTenant), "key usage"},
		"unexpected server role":  {controller.NewServerConfig(tls.VersionTLS13), tenant.NewClientConfig(testNode), "is refused"},
		"unexpected server name":  {nodeServer, controller.NewClientConfig(GetNodeIdentity("other")), "expected node:other"},
		"foreign client":          {nodeServer, foreignNode.NewClientConfig(testNode), "unknown authority"},
		"foreign server":          {foreignNode.NewServerConfig(tls.VersionTLS13), node.NewClientConfig(testNode), "unknown authority"},
		"no client certificate":   {nodeServer, anonymousClient, "certificate"},
	} {
		err := performHandshake(t, test.server, test.client)
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: error is %v, expected %q", name, err, test.expectedError)
		}
	}
}

func TestAuthorityRotatesWithoutRestart(t *testing.T) {
	authority := createTestAuthority(t)
	node, tenant := issueCredentials(t, authority, testNode), issueCredentials(t, authority, testTenant)
	oldCertificate := tenant.current.certificate
	serverConfig, clientConfig := node.NewServerConfig(tls.VersionTLS13), tenant.NewClientConfig(testNode)
	for index, step := range []func() error{
		func() error { return authority.AddKey("test") },
		func() error { return authority.IssueCertificate(testNode, nil, time.Hour) },
		func() error { return authority.IssueCertificate(testTenant, nil, time.Hour) },
		authority.RetireOldKeys,
		// A key that does not match its certificate, as during a copy.
		func() error { return writeKey(node.files.KeyFile, authority.key) },
	} {
		requireSuccess(t, step())
		node.loadTime, tenant.loadTime = time.Time{}, time.Time{}
		if err := performHandshake(t, serverConfig, clientConfig); err != nil {
			t.Fatalf("after step %d: %v", index, err)
		}
	}
	clientConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &oldCertificate, nil }
	if performHandshake(t, serverConfig, clientConfig) == nil {
		t.Fatal("a certificate of the retired key is accepted")
	}
}

func TestIssuedFiles(t *testing.T) {
	authority := createTestAuthority(t)
	for _, identity := range []Identity{testNode, testController} {
		requireSuccess(t, authority.IssueCertificate(identity, []string{"127.0.0.1", "host.example"}, time.Hour))
		files := GetFiles(authority.certificateDirectory, identity)
		certificates, err := ReadCertificates(files.CertificateFile)
		requireSuccess(t, err)
		isController := identity.Role == RoleController
		for host, isExpected := range map[string]bool{
			"127.0.0.1": true, "host.example": true, "other.example": false,
			ControllerHostName: isController, GetQuorumServerName(identity.Name): isController,
		} {
			if err := certificates[0].VerifyHostname(host); (err == nil) != isExpected {
				t.Errorf("%s: VerifyHostname(%q)=%v, expected validity %t", identity, host, err, isExpected)
			}
		}
		for _, path := range []string{files.KeyFile, authority.getPath(authorityKeyFileName)} {
			info, err := os.Stat(path)
			requireSuccess(t, err)
			if info.Mode().Perm() != 0o600 {
				t.Errorf("%s has mode %v, expected 0600", path, info.Mode())
			}
		}
	}
	for _, host := range []string{ControllerHostName, "*.example"} {
		if authority.IssueCertificate(testNode, []string{host}, time.Hour) == nil {
			t.Errorf("a node's certificate was issued for host %q", host)
		}
	}
	if _, err := CreateAuthority(authority.certificateDirectory, "test"); err == nil {
		t.Error("CreateAuthority replaced an existing authority")
	}
	requireSuccess(t, os.RemoveAll(authority.getPath("")))
	if _, err := LoadCredentials(authority.certificateDirectory, testNode); err != nil {
		t.Errorf("a node needs the authority's directory: %v", err)
	}
	otherNode := Identity{RoleNode, "east-2"}
	requireSuccess(t, os.Rename(GetFiles(authority.certificateDirectory, testNode).Directory, GetFiles(authority.certificateDirectory, otherNode).Directory))
	if _, err := LoadCredentials(authority.certificateDirectory, otherNode); err == nil {
		t.Error("a node loaded another node's certificate")
	}
}

func TestFindClientIdentity(t *testing.T) {
	t.Setenv(IdentityVariable, "")
	authority := createTestAuthority(t)
	defaultAdministrator := Identity{RoleAdministrator, DefaultAdministratorName}
	for _, step := range []struct{ added, expected Identity }{
		{testNode, Identity{}},
		{testTenant, testTenant},
		{Identity{RoleTenant, "other"}, Identity{}},
		{testAdministrator, testAdministrator},
		{defaultAdministrator, defaultAdministrator},
	} {
		issueCredentials(t, authority, step.added)
		if actual, err := FindClientIdentity(authority.certificateDirectory); actual != step.expected || (err != nil) != (actual == Identity{}) {
			t.Errorf("after adding %s: identity=%s err=%v, expected %s", step.added, actual, err, step.expected)
		}
	}
	t.Setenv(IdentityVariable, "tenant:acme")
	if actual, err := FindClientIdentity(authority.certificateDirectory); actual != testTenant {
		t.Errorf("identity=%s err=%v, expected %s", actual, err, testTenant)
	}
}

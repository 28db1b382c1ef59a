package auth

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func generateSet(t *testing.T) credentialSet {
	t.Helper()
	directory := t.TempDir()
	requireNoError(t, Generate(directory, []string{"pubsub.example.com", "192.0.2.1"}))
	return credentialSet(directory)
}

func loadSet(t *testing.T, set credentialSet, config Config) *Credentials {
	t.Helper()
	config.Directory, config.Logger = set.getPath(NodeDirectory), slog.New(slog.DiscardHandler)
	credentials, err := Load(t.Context(), config)
	requireNoError(t, err)
	return credentials
}

func readSetFile(t *testing.T, set credentialSet, name string) string {
	t.Helper()
	content, err := os.ReadFile(set.getPath(name))
	requireNoError(t, err)
	return strings.TrimSpace(string(content))
}

func verifyServerCertificate(t *testing.T, set credentialSet, credentials *Credentials, host string) error {
	t.Helper()
	certificate, err := credentials.ClientTLS.GetCertificate(nil)
	requireNoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(readSetFile(t, set, ClientCAPath)))
	_, err = certificate.Leaf.Verify(x509.VerifyOptions{DNSName: host, Roots: roots})
	return err
}

func TestGeneratedSetWorks(t *testing.T) {
	set := generateSet(t)
	credentials := loadSet(t, set, Config{})
	for _, host := range []string{"localhost", "127.0.0.1", "::1", "pubsub.example.com", "192.0.2.1"} {
		requireNoError(t, verifyServerCertificate(t, set, credentials, host))
	}
	identity, err := credentials.Verifier.VerifyToken(readSetFile(t, set, ClientTokenPath))
	requireNoError(t, err)
	if !identity.CanPublish([]byte("a")) || !identity.CanFilter([]byte("#")) {
		t.Error("the client token lacks a permission")
	}
	if !credentials.CheckAdminToken(readSetFile(t, set, AdminTokenPath)) || credentials.CheckAdminToken("") {
		t.Error("CheckAdminToken does not accept exactly the generated token")
	}
	information, err := os.Stat(set.getPath(SigningKeyPath))
	requireNoError(t, err)
	if mode := information.Mode().Perm(); mode != 0o600 {
		t.Errorf("signing key mode = %o, expected 600", mode)
	}
	expectError(t, "second run", Generate(string(set), nil), "not empty")
	expectError(t, "host with port", Generate(t.TempDir(), []string{"example.com:7400"}), `"example.com:7400"`)
	_, err = Load(t.Context(), Config{Directory: string(set)})
	expectError(t, "parent directory", err, set.getPath(NodeDirectory))
}

func TestLoadNamesTheBadFile(t *testing.T) {
	foreign := generateSet(t)
	for name, content := range map[string]string{
		peerCAFile:     readSetFile(t, foreign, filepath.Join(NodeDirectory, peerCAFile)),
		serverKeyFile:  readSetFile(t, foreign, filepath.Join(NodeDirectory, serverKeyFile)),
		tokenKeysFile:  readSetFile(t, foreign, SigningKeyPath),
		adminTokenFile: "short",
		peerKeyFile:    "",
	} {
		set := generateSet(t)
		requireNoError(t, set.writeFile(filepath.Join(NodeDirectory, name), []byte(content)))
		_, err := Load(t.Context(), Config{Directory: set.getPath(NodeDirectory)})
		expectError(t, name, err, name)
	}
}

func TestLoadAcceptsWindowsTextFiles(t *testing.T) {
	set := generateSet(t)
	adminToken := readSetFile(t, set, AdminTokenPath)
	entries, err := os.ReadDir(set.getPath(NodeDirectory))
	requireNoError(t, err)
	for _, entry := range entries {
		name := filepath.Join(NodeDirectory, entry.Name())
		requireNoError(t, set.writeFile(name, []byte("\ufeff"+strings.ReplaceAll(readSetFile(t, set, name)+"\n\n", "\n", "\r\n"))))
	}
	if !loadSet(t, set, Config{}).CheckAdminToken(adminToken) {
		t.Error("the admin token was refused")
	}
}

func TestPeerMustHaveNodeName(t *testing.T) {
	config := loadSet(t, generateSet(t), Config{}).PeerTLS()
	other := &x509.Certificate{DNSNames: []string{"web.example.com"}}
	expectError(t, "other name", config.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{other}}), PeerName)
}

func TestReplacedFilesAreReloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := generateSet(t)
		credentials := loadSet(t, set, Config{})
		getPeerCertificate := func() []byte { return credentials.PeerTLS().Certificates[0].Leaf.Raw }
		original, oldToken, newToken := getPeerCertificate(), readSetFile(t, set, AdminTokenPath), strings.Repeat("n", minAdminTokenBytes)

		requireNoError(t, RenewCertificates(string(set), []string{"added.example.com"}))
		requireNoError(t, set.writeFile(AdminTokenPath, []byte(oldToken+"\n"+newToken)))
		time.Sleep(reloadInterval)
		renewed := getPeerCertificate()
		if bytes.Equal(renewed, original) || !credentials.CheckAdminToken(oldToken) || !credentials.CheckAdminToken(newToken) {
			t.Error("the peer certificate or the admin tokens were not reloaded")
		}
		requireNoError(t, verifyServerCertificate(t, set, credentials, "added.example.com"))
		requireNoError(t, verifyServerCertificate(t, set, credentials, "pubsub.example.com"))

		requireNoError(t, set.writeFile(filepath.Join(NodeDirectory, peerKeyFile), []byte("truncated")))
		requireNoError(t, set.writeFile(AdminTokenPath, []byte(newToken)))
		time.Sleep(reloadInterval)
		if !bytes.Equal(getPeerCertificate(), renewed) || credentials.CheckAdminToken(oldToken) {
			t.Error("a broken file replaced the certificate, or a removed admin token still works")
		}
	})
}

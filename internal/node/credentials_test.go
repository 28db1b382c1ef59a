package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
)

func TestOnlyTheServerLeafExpiryIsARestartError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checkNoErrors := func(errs ...error) {
			t.Helper()
			if err := errors.Join(errs...); err != nil {
				t.Fatal(err)
			}
		}
		publicKey, key, err := ed25519.GenerateKey(rand.Reader)
		checkNoErrors(err)
		issueCertificate := func(name, issuerName string, lifetime time.Duration) []byte {
			template := &x509.Certificate{
				Subject:   pkix.Name{CommonName: name},
				NotBefore: time.Now().Add(-24 * time.Hour), NotAfter: time.Now().Add(lifetime),
			}
			issuer := &x509.Certificate{Subject: pkix.Name{CommonName: issuerName}}
			encoded, err := x509.CreateCertificate(rand.Reader, template, issuer, publicKey, key)
			checkNoErrors(err)
			return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})
		}
		chain := append(issueCertificate("leaf", "root", time.Hour), issueCertificate("root", "old root", -time.Hour)...)
		encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
		setDirectory := t.TempDir()
		directory := filepath.Join(setDirectory, auth.NodeDirectory)
		checkNoErrors(err, auth.Generate(setDirectory, nil),
			os.WriteFile(filepath.Join(directory, "server-cert.pem"), chain, 0o600),
			os.WriteFile(filepath.Join(directory, "server-key.pem"),
				pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}), 0o600))
		credentials, err := auth.Load(t.Context(), auth.Config{Directory: directory})
		checkNoErrors(err)
		n := &node{credentials: *credentials}

		if _, restartError := n.listCredentialProblems(); restartError != "" {
			t.Errorf("restartError with an expired cross-signed root is %q, expected none", restartError)
		}
		time.Sleep(2 * time.Hour)
		if _, restartError := n.listCredentialProblems(); !strings.Contains(restartError, "server certificate expired") {
			t.Errorf("restartError with an expired leaf is %q, expected its expiry", restartError)
		}
	})
}

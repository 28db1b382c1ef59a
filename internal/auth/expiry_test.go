package auth

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestCertificatesAreReportedBeforeTheyExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := generateSet(t)
		credentials, log := loadSet(t, set, Config{}), new(bytes.Buffer)
		credentials.logger = slog.New(slog.NewTextHandler(log, nil))
		expectWarnings := func(expectedCount int) {
			t.Helper()
			log.Reset()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			credentials.Watch(ctx, func() {})
			if count := strings.Count(log.String(), "certificate expires at"); count != expectedCount {
				t.Errorf("%d warnings, expected %d: %s", count, expectedCount, log)
			}
		}
		time.Sleep(CertificateValidity - maxRenewalPeriod - time.Hour)
		expectWarnings(0)
		time.Sleep(time.Hour)
		expectWarnings(2)
		requireNoError(t, RenewCertificates(string(set), nil))
		time.Sleep(reloadInterval)
		expectWarnings(0)
	})
}

func TestShortLivedCertificateIsDueInItsLastQuarter(t *testing.T) {
	now := time.Now()
	expiry := findExpiry("server", &x509.Certificate{NotBefore: now, NotAfter: now.Add(24 * time.Hour)})
	if expected := now.Add(18 * time.Hour); !expiry.RenewAt.Equal(expected) {
		t.Errorf("RenewAt = %v, expected %v", expiry.RenewAt, expected)
	}
}

// ReplacePeerCertificate gives the generated set in directory a peer certificate that ends at expiresAt.
func ReplacePeerCertificate(t *testing.T, directory string, expiresAt time.Time) {
	set := credentialSet(directory)
	issuer, err := set.readKeyPair(NodeDirectory+"/"+peerCAFile, peerCAKeyPath)
	requireNoError(t, err)
	requireNoError(t, set.writeCertificate(NodeDirectory+"/"+peerCertificateFile, NodeDirectory+"/"+peerKeyFile, issuer,
		&x509.Certificate{DNSNames: []string{PeerName}, NotAfter: expiresAt}))
}

// issueCertificate returns a certificate that is valid from start to end after now. A nil issuer signs it with its own key.
func issueCertificate(t *testing.T, name string, issuer *tls.Certificate, start, end time.Duration) *tls.Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	requireNoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotBefore: time.Now().Add(start), NotAfter: time.Now().Add(end), IsCA: true, BasicConstraintsValid: true,
	}
	issuer = cmp.Or(issuer, &tls.Certificate{Leaf: template, PrivateKey: key})
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	requireNoError(t, err)
	leaf, err := x509.ParseCertificate(encoded)
	requireNoError(t, err)
	return &tls.Certificate{Certificate: append([][]byte{encoded}, issuer.Certificate...), Leaf: leaf, PrivateKey: key}
}

func TestServerCertificateIsCheckedWithItsIntermediate(t *testing.T) {
	const day = 24 * time.Hour
	for _, test := range []struct {
		name                                    string
		leafStart, intermediateEnd, expectedEnd time.Duration
	}{
		{"valid", -day, 900 * day, 300 * day},
		{"intermediate expires first", -day, day, day},
		{"intermediate has expired", -day, -day, CertificateValidity},
		{"leaf is not valid yet", day, 900 * day, CertificateValidity},
	} {
		synctest.Test(t, func(t *testing.T) {
			set, expected := generateSet(t), time.Now().Add(test.expectedEnd)
			credentials := loadSet(t, set, Config{})
			intermediate := issueCertificate(t, "intermediate", issueCertificate(t, "root", nil, -9*day, 999*day), -9*day, test.intermediateEnd)
			leaf := issueCertificate(t, "leaf", intermediate, test.leafStart, 300*day)
			installServerCertificate(t, set, leaf)
			time.Sleep(reloadInterval)
			if actual := credentials.ListCertificateExpiries()[2].ExpiresAt; !actual.Equal(expected) {
				t.Errorf("%s: ExpiresAt = %v, expected %v", test.name, actual, expected)
			}
		})
	}
}

func installServerCertificate(t *testing.T, set credentialSet, leaf *tls.Certificate) {
	var chain []byte
	for _, encoded := range leaf.Certificate {
		chain = append(chain, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})...)
	}
	requireNoError(t, set.writePrivateKey(NodeDirectory+"/"+serverKeyFile, leaf.PrivateKey.(*ecdsa.PrivateKey)))
	requireNoError(t, set.writeFile(NodeDirectory+"/"+serverCertificateFile, chain))
}

func TestRenewalKeepsAServerCertificateOfAnotherCA(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, foreign := generateSet(t), issueCertificate(t, "foreign", nil, 0, 2*time.Hour)
		installServerCertificate(t, set, foreign)
		time.Sleep(time.Hour)
		if RenewCertificates(string(set), []string{"added.example"}) == nil {
			t.Error("a host was added to the certificate of another CA")
		}
		requireNoError(t, RenewCertificates(string(set), nil))
		expiries := loadSet(t, set, Config{}).ListCertificateExpiries()
		if !expiries[0].ExpiresAt.Equal(time.Now().Add(CertificateValidity)) || !expiries[2].ExpiresAt.Equal(foreign.Leaf.NotAfter) {
			t.Errorf("expiries = %v, expected a new peer certificate and the same server certificate", expiries)
		}
	})
}

func TestRenewalReplacesItsOwnCertificatesUnderTheOperatorsCAs(t *testing.T) {
	set := generateSet(t)
	requireNoError(t, set.writeCA("operator's peer CA", NodeDirectory+"/"+peerCAFile, peerCAKeyPath))
	requireNoError(t, set.writeCA("operator's server CA", ClientCAPath, clientCAKeyPath))
	for range 2 {
		requireNoError(t, RenewCertificates(string(set), []string{"added.example"}))
		if paths := ListForeignCertificates(string(set)); len(paths) > 0 {
			t.Fatalf("foreign certificates = %v, expected none", paths)
		}
	}
}

func TestRenewalKeepsTheIntermediateCA(t *testing.T) {
	const certificatePath, keyPath = NodeDirectory + "/" + serverCertificateFile, NodeDirectory + "/" + serverKeyFile
	set := generateSet(t)
	requireNoError(t, set.writeCertificate("root.pem", "root-key.pem", nil, &x509.Certificate{
		Subject: pkix.Name{CommonName: "root"}, NotAfter: time.Now().Add(caValidity), IsCA: true,
	}))
	root, err := set.readKeyPair("root.pem", "root-key.pem")
	requireNoError(t, err)
	requireNoError(t, set.writeCertificate(ClientCAPath, clientCAKeyPath, root, &x509.Certificate{
		Subject: pkix.Name{CommonName: "intermediate"}, NotAfter: time.Now().Add(caValidity), IsCA: true,
	}))
	requireNoError(t, RenewCertificates(string(set), nil))
	leaf, leafError := os.ReadFile(set.getPath(certificatePath))
	intermediate, err := os.ReadFile(set.getPath(ClientCAPath))
	requireNoError(t, errors.Join(leafError, err, set.writeFile(certificatePath, append(leaf, intermediate...))))

	for range 2 {
		requireNoError(t, RenewCertificates(string(set), nil))
		chain, err := tls.LoadX509KeyPair(set.getPath(certificatePath), set.getPath(keyPath))
		requireNoError(t, err)
		if len(chain.Certificate) != 2 {
			t.Fatalf("the renewed chain has %d certificates, expected the server's and its issuer's", len(chain.Certificate))
		}
		issuer, err := x509.ParseCertificate(chain.Certificate[1])
		requireNoError(t, err)
		requireNoError(t, errors.Join(chain.Leaf.CheckSignatureFrom(issuer), issuer.CheckSignatureFrom(root.Leaf)))
	}
}

func TestServerCertificateWithAnUnneededIssuerIsLoaded(t *testing.T) {
	const day = 24 * time.Hour
	synctest.Test(t, func(t *testing.T) {
		set, root := generateSet(t), issueCertificate(t, "old root", nil, -9*day, 999*day)
		crossSigned := issueCertificate(t, "root", root, -9*day, -day)
		installServerCertificate(t, set, issueCertificate(t, "leaf", crossSigned, -day, day))
		credentials := loadSet(t, set, Config{})
		withSuccessor := issueCertificate(t, "with the issuer's successor", issueCertificate(t, "issuer", root, -day, 9*day), -day, day)
		withSuccessor.Certificate = append(withSuccessor.Certificate, issueCertificate(t, "issuer", root, day, 99*day).Certificate[0])
		for _, replacement := range []*tls.Certificate{
			issueCertificate(t, "renewed", crossSigned, -day, 2*day), issueCertificate(t, "plain", root, -day, day), withSuccessor,
		} {
			installServerCertificate(t, set, replacement)
			time.Sleep(reloadInterval)
			if actual := credentials.server.getValue().certificate.Leaf; !actual.Equal(replacement.Leaf) {
				t.Errorf("the certificate is %q, expected %q", actual.Subject, replacement.Leaf.Subject)
			}
		}
	})
}

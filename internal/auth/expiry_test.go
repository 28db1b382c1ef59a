package auth

import (
	"bytes"
	"context"
	"crypto/x509"
	"log/slog"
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

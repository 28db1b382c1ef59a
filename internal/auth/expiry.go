package auth

import (
	"crypto/x509"
	"fmt"
	"time"
)

// maxRenewalPeriod is how long before its expiry a certificate is due for renewal. A short-lived one is due
// in the last quarter of its lifetime, which is after automatic issuers renew it.
const maxRenewalPeriod = 30 * 24 * time.Hour

// CertificateExpiry is the end of a certificate's validity.
type CertificateExpiry struct {
	// Name is "peer", "peer_ca" or "server".
	Name               string
	ExpiresAt, RenewAt time.Time
	// StartDeadline is the time after which a node cannot start with the certificate. It is later than ExpiresAt if an
	// issuer of the server certificate expires first.
	StartDeadline time.Time
}

// findExpiry describes the certificate of a chain that expires first.
func findExpiry(name string, chain ...*x509.Certificate) CertificateExpiry {
	first := chain[0]
	for _, certificate := range chain {
		if certificate.NotAfter.Before(first.NotAfter) {
			first = certificate
		}
	}
	period := min(first.NotAfter.Sub(first.NotBefore)/4, maxRenewalPeriod)
	return CertificateExpiry{
		Name: name, ExpiresAt: first.NotAfter, RenewAt: first.NotAfter.Add(-period), StartDeadline: first.NotAfter,
	}
}

// DescribeProblem returns "" before RenewAt.
func (e CertificateExpiry) DescribeProblem(now time.Time) string {
	if now.Before(e.RenewAt) {
		return ""
	}
	verb, remedy := "expires", "renew it (hivelane credentials DIR --renew, unless another CA has issued it)"
	if now.After(e.ExpiresAt) {
		verb = "expired"
	}
	if e.Name == peerCAName {
		remedy = "rotate the CA"
	}
	return fmt.Sprintf("the %s certificate %s at %s: %s", e.Name, verb, e.ExpiresAt.UTC().Format(time.RFC3339), remedy)
}

const peerCAName = "peer_ca"

// ListCertificateExpiries describes the certificates in use. The zero Credentials has none.
func (c *Credentials) ListCertificateExpiries() []CertificateExpiry {
	if c.peer == nil {
		return nil
	}
	peer := c.peer.getValue()
	return []CertificateExpiry{peer.expiry, peer.caExpiry, c.server.getValue().expiry}
}

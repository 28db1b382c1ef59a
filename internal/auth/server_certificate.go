package auth

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"
)

type serverCredentials struct {
	certificate *tls.Certificate
	expiry      CertificateExpiry
}

// newServerCertificateParser refuses a replacement until it is valid. A starting node has no other certificate, so it accepts one.
func newServerCertificateParser() func(contents [][]byte) (serverCredentials, error) {
	var currentChain []*x509.Certificate
	return func(contents [][]byte) (serverCredentials, error) {
		certificate, err := tls.X509KeyPair(contents[0], contents[1])
		if err != nil {
			return serverCredentials{}, err
		}
		now := time.Now()
		chain := listServerChain(&certificate, now)
		if now.After(certificate.Leaf.NotAfter) {
			return serverCredentials{}, checkValidity(chain, now)
		}
		// An expired issuer can be a cross-signed copy of the clients' root. Only one that the current chain lacks is a fault.
		for length := 1; length <= 2 && currentChain != nil; length++ {
			err := checkValidity(chain[:min(len(chain), length)], now)
			if err != nil && checkValidity(currentChain[:min(len(currentChain), length)], now) == nil {
				return serverCredentials{}, err
			}
		}
		currentChain = chain
		expiry := findExpiry("server", chain...)
		expiry.StartDeadline = certificate.Leaf.NotAfter
		return serverCredentials{certificate: &certificate, expiry: expiry}, nil
	}
}

func checkValidity(chain []*x509.Certificate, now time.Time) error {
	for _, certificate := range chain {
		if now.After(certificate.NotAfter) {
			return fmt.Errorf("the certificate expired at %s (subject %q)", certificate.NotAfter.Format(time.RFC3339), certificate.Subject)
		}
		if now.Before(certificate.NotBefore) {
			return fmt.Errorf("the certificate is not valid until %s (subject %q)", certificate.NotBefore.Format(time.RFC3339), certificate.Subject)
		}
	}
	return nil
}

// listServerChain returns the leaf and its intermediates in order. Of two issuers with one name, it takes the valid one that lasts longer.
// It omits a root, since clients use their own copy.
func listServerChain(certificate *tls.Certificate, now time.Time) []*x509.Certificate {
	var intermediates []*x509.Certificate
	for _, encoded := range certificate.Certificate[1:] {
		if parsed, err := x509.ParseCertificate(encoded); err == nil && !bytes.Equal(parsed.RawSubject, parsed.RawIssuer) {
			intermediates = append(intermediates, parsed)
		}
	}
	getEnd := func(issuer *x509.Certificate) time.Time {
		if now.Before(issuer.NotBefore) {
			return time.Time{}
		}
		return issuer.NotAfter
	}
	slices.SortFunc(intermediates, func(a, b *x509.Certificate) int { return getEnd(b).Compare(getEnd(a)) })
	chain := []*x509.Certificate{certificate.Leaf}
	for {
		index := slices.IndexFunc(intermediates, func(issuer *x509.Certificate) bool {
			return bytes.Equal(issuer.RawSubject, chain[len(chain)-1].RawIssuer)
		})
		if index < 0 {
			return chain
		}
		chain = append(chain, intermediates[index])
		intermediates = slices.Delete(intermediates, index, index+1)
	}
}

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
	isReplacement := false
	return func(contents [][]byte) (serverCredentials, error) {
		certificate, err := tls.X509KeyPair(contents[0], contents[1])
		if err != nil {
			return serverCredentials{}, err
		}
		chain, now := listServerChain(&certificate), time.Now()
		// A later one can be a cross-signed root, which the clients that trust that root ignore.
		for _, needed := range chain[:min(len(chain), 2)] {
			if now.After(needed.NotAfter) {
				return serverCredentials{}, fmt.Errorf("the certificate expired at %s (subject %q)", needed.NotAfter.Format(time.RFC3339), needed.Subject)
			}
			if isReplacement && now.Before(needed.NotBefore) {
				return serverCredentials{}, fmt.Errorf("the certificate is not valid until %s (subject %q)", needed.NotBefore.Format(time.RFC3339), needed.Subject)
			}
		}
		isReplacement = true
		return serverCredentials{certificate: &certificate, expiry: findExpiry("server", chain...)}, nil
	}
}

// listServerChain returns the leaf and its intermediates in order. Of two issuers with one name, it takes the one that lasts longer.
// It omits a root, since clients use their own copy.
func listServerChain(certificate *tls.Certificate) []*x509.Certificate {
	var intermediates []*x509.Certificate
	for _, encoded := range certificate.Certificate[1:] {
		if parsed, err := x509.ParseCertificate(encoded); err == nil && !bytes.Equal(parsed.RawSubject, parsed.RawIssuer) {
			intermediates = append(intermediates, parsed)
		}
	}
	slices.SortFunc(intermediates, func(a, b *x509.Certificate) int { return b.NotAfter.Compare(a.NotAfter) })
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

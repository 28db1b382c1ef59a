package auth

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"testing"
)

// FuzzKeysAndClaims passes the same bytes to the parsers of key files, of token lists and of a token's claims.
func FuzzKeysAndClaims(f *testing.F) {
	encoded, err := x509.MarshalPKIXPublicKey(make(ed25519.PublicKey, ed25519.PublicKeySize))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(pem.EncodeToMemory(&pem.Block{Type: publicKeyBlock, Bytes: encoded}))
	f.Add([]byte(`{"sub":"a","exp":1,"aud":["b"],"hivelane":{"publish":["#"],"limits":{"connections":3}}}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		if keys, err := parsePublicKeys(content); (err == nil) != (len(keys) > 0) {
			t.Errorf("parsePublicKeys returns %d keys and the error %v, expected one of both", len(keys), err)
		}
		if hashes, _ := parseTokenList([][]byte{content}); len(hashes) > len(content)/minAdminTokenBytes {
			t.Errorf("parseTokenList finds %d tokens in %d bytes", len(hashes), len(content))
		}
		if err := new(claims).UnmarshalJSON(content); err == nil && !json.Valid(content) {
			t.Error("claims that are not JSON are accepted")
		}
	})
}

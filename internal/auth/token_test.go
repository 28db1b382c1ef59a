package auth

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

func newTokenRequest() TokenRequest {
	return TokenRequest{
		Subject: "ann", ExpiresAt: time.Now().Add(time.Hour), Issuer: "login", Audience: "hivelane",
		Permissions: Permissions{Publish: []string{"user/{sub}"}},
	}
}

func signWithSet(t *testing.T, set credentialSet, request TokenRequest) string {
	t.Helper()
	token, err := SignToken(set.getPath(SigningKeyPath), request)
	requireNoError(t, err)
	return token
}

func TestVerifyTokenChecksSignatureAndClaims(t *testing.T) {
	set := generateSet(t)
	verifier := loadSet(t, set, Config{Issuer: "login", Audience: "hivelane"}).Verifier
	request := newTokenRequest()
	identity, err := verifier.VerifyToken(signWithSet(t, set, request))
	requireNoError(t, err)
	if identity.Subject != "ann" || identity.ExpiresAt.Unix() != request.ExpiresAt.Unix() || !identity.CanPublish([]byte("user/ann")) {
		t.Errorf("identity = %+v, expected that of %+v", identity, request)
	}

	key, err := readPrivateKey(set.getPath(SigningKeyPath))
	requireNoError(t, err)
	sign := func(method jwt.SigningMethod, key any, claim string, value any) string {
		claims := jwt.MapClaims{"sub": "ann", "iss": "login", "aud": "hivelane", "exp": request.ExpiresAt.Unix(), "hivelane": request.Permissions}
		if claims[claim] = value; value == nil {
			delete(claims, claim)
		}
		token, err := jwt.NewWithClaims(method, claims).SignedString(key)
		requireNoError(t, err)
		return token
	}
	signWithClaim := func(claim string, value any) string { return sign(jwt.SigningMethodES256, key, claim, value) }
	critical := jwt.NewWithClaims(jwt.SigningMethodES256, jwt.MapClaims{
		"sub": "ann", "iss": "login", "aud": "hivelane", "exp": request.ExpiresAt.Unix(), "hivelane": request.Permissions,
	})
	critical.Header["crit"], critical.Header["extension"] = []string{"extension"}, true
	criticalToken, err := critical.SignedString(key)
	requireNoError(t, err)
	publicKeys := []byte(readSetFile(t, set, filepath.Join(NodeDirectory, tokenKeysFile)))
	for _, test := range []struct{ name, token, expected string }{
		{"missing", "", "required"},
		{"malformed", "a.b", "malformed"},
		{"oversized", strings.Repeat("a", MaxTokenBytes+1), "limit"},
		{"foreign key", signWithSet(t, generateSet(t), request), "signature"},
		{"unsigned", sign(jwt.SigningMethodNone, jwt.UnsafeAllowNoneSignatureType, "", nil), "signing method"},
		{"public key as HMAC secret", sign(jwt.SigningMethodHS256, publicKeys, "", nil), "signing method"},
		{"just expired", signWithClaim("exp", time.Now().Unix()-1), "expired"},
		{"no expiry", signWithClaim("exp", nil), "exp claim"},
		{"not yet valid", signWithClaim("nbf", request.ExpiresAt.Unix()), "not valid yet"},
		{"start beyond the range of a time", signWithClaim("nbf", 1e19), "out of range"},
		{"other issuer", signWithClaim("iss", "other"), "issuer"},
		{"other audience", signWithClaim("aud", "other"), "audience"},
		{"no permissions claim", signWithClaim("hivelane", nil), "permits nothing"},
		{"empty permissions", signWithClaim("hivelane", map[string][]string{"publish": {}}), "permits nothing"},
		{"critical extension", criticalToken, `"crit"`},
		{"wildcard subject", signWithClaim("sub", "#"), `subject "#"`},
	} {
		_, err := verifier.VerifyToken(test.token)
		expectError(t, test.name, err, test.expected)
	}
}

func TestRotationKeepsOnePreviousKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := generateSet(t)
		verifier := loadSet(t, set, Config{}).Verifier
		var tokens []string
		for rotationCount := range 3 {
			tokens = append(tokens, signWithSet(t, set, newTokenRequest()))
			time.Sleep(reloadInterval)
			for index, token := range tokens {
				if _, err := verifier.VerifyToken(token); (err == nil) != (index >= rotationCount-1) {
					t.Errorf("after %d rotations, the token of key %d: error = %v", rotationCount, index, err)
				}
			}
			_, err := verifier.VerifyToken(readSetFile(t, set, ClientTokenPath))
			requireNoError(t, err)
			requireNoError(t, RotateTokenKey(string(set)))
		}
	})
}

func TestBrokenKeyFileRevokesNothingAndRefusesNothingFinally(t *testing.T) {
	set, name := generateSet(t), filepath.Join(NodeDirectory, tokenKeysFile)
	verifier := loadSet(t, set, Config{}).Verifier
	identity, err := verifier.VerifyToken(signWithSet(t, set, newTokenRequest()))
	requireNoError(t, err)
	requireNoError(t, RotateTokenKey(string(set)))
	newToken, keys := signWithSet(t, set, newTokenRequest()), readSetFile(t, set, name)
	for _, partial := range []string{"", keys[:len(keys)-40]} {
		requireNoError(t, set.writeFile(name, []byte(partial)))
		if _, err := verifier.VerifyToken(newToken); !errors.Is(err, ErrKeysUnavailable) || identity.IsRevoked() {
			t.Errorf("with %d bytes of the file: error = %v and IsRevoked = %t, expected a transient error and false", len(partial), err, identity.IsRevoked())
		}
	}
	requireNoError(t, set.writeFile(name, []byte(keys)))
	_, err = verifier.VerifyToken(newToken)
	requireNoError(t, err)
}

package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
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
		{"other issuer", signWithClaim("iss", "other"), "issuer"},
		{"other audience", signWithClaim("aud", "other"), "audience"},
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
			requireNoError(t, RotateTokenKey(string(set)))
		}
	})
}

func TestJWKSIsRefreshedForNewKeyID(t *testing.T) {
	getKey := func(index int) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", index)) }
	var keyCount, requestCount atomic.Int32
	server := httptest.NewTLSServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		var keys []string
		for index := range int(keyCount.Load()) {
			keys = append(keys, fmt.Sprintf(`{"kty":"OKP","crv":"Ed25519","kid":"%d","x":%q}`, index,
				base64.RawURLEncoding.EncodeToString(getKey(index).Public().(ed25519.PublicKey))))
		}
		fmt.Fprintf(response, `{"keys":[%s]}`, strings.Join(keys, ","))
	}))
	defer server.Close()
	keyCount.Store(1)
	set := generateSet(t)
	verifier := loadSet(t, set, Config{JWKSURL: server.URL, httpClient: server.Client()}).Verifier
	verifyWithKey := func(index int) error {
		unsigned := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{"sub": "ann", "exp": time.Now().Add(time.Hour).Unix()})
		unsigned.Header["kid"] = fmt.Sprint(index)
		token, err := unsigned.SignedString(getKey(index))
		requireNoError(t, err)
		_, err = verifier.VerifyToken(token)
		return err
	}
	requireNoError(t, verifyWithKey(0))
	keyCount.Store(2)
	requireNoError(t, verifyWithKey(1))
	requireNoError(t, verifyWithKey(0))
	for index := 2; index < 50; index++ {
		expectError(t, "unknown key", verifyWithKey(index), "unverifiable")
	}
	if count := requestCount.Load(); count > 5 {
		t.Errorf("48 unknown key IDs caused %d requests, expected them to be rate-limited", count)
	}
	_, err := Load(t.Context(), Config{Directory: set.getPath(NodeDirectory), JWKSURL: strings.Replace(server.URL, "https", "http", 1)})
	expectError(t, "plain HTTP", err, "not an https URL")
}

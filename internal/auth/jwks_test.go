package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// MockProvider is an identity provider with numbered keys.
type MockProvider struct {
	delay        time.Duration
	requestCount atomic.Int32
	// extraKeys are JSON values that precede the numbered keys.
	extraKeys []string

	mutex                sync.Mutex // Guards the remaining fields.
	keyNumbers           []int
	isDown, hasErrorPage bool
}

func deriveKey(number int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", number))
}

// formatKey returns a JWK. extraMembers is empty or ends with a comma.
func formatKey(number int, extraMembers string) string {
	return fmt.Sprintf(`{%s"kty":"OKP","crv":"Ed25519","kid":"%d","x":%q}`, extraMembers, number,
		base64.RawURLEncoding.EncodeToString(deriveKey(number).Public().(ed25519.PublicKey)))
}

// SetKeys makes the provider list these keys.
func (p *MockProvider) SetKeys(numbers ...int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.keyNumbers, p.isDown, p.hasErrorPage = numbers, false, false
}

// StartOutage makes the provider answer 503 until SetKeys.
func (p *MockProvider) StartOutage() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDown = true
}

// StartErrorPage makes the provider answer 200 with JSON that is no key set, until SetKeys.
func (p *MockProvider) StartErrorPage() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDown, p.hasErrorPage = true, true
}

func (p *MockProvider) ServeHTTP(response http.ResponseWriter, _ *http.Request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestCount.Add(1)
	if p.hasErrorPage {
		fmt.Fprint(response, `{"error":"maintenance"}`)
		return
	}
	if p.isDown {
		response.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	keys := slices.Clone(p.extraKeys)
	for _, number := range p.keyNumbers {
		keys = append(keys, formatKey(number, ""))
	}
	fmt.Fprintf(response, `{"keys":[%s]}`, strings.Join(keys, ","))
}

// RoundTrip answers without a socket, for testing/synctest.
func (p *MockProvider) RoundTrip(request *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	p.ServeHTTP(response, request)
	select {
	case <-time.After(p.delay):
		return response.Result(), nil
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

// SignWithKey returns a token of subject "ann" with every permission.
func SignWithKey(t *testing.T, number int) string {
	everything := []string{"#"}
	unsigned := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
		"sub": "ann", "aud": "hivelane", "exp": time.Now().Add(time.Hour).Unix(), "hivelane": Permissions{Publish: everything, Subscribe: everything},
	})
	unsigned.Header["kid"] = fmt.Sprint(number)
	token, err := unsigned.SignedString(deriveKey(number))
	requireNoError(t, err)
	return token
}

func (p *MockProvider) load(t *testing.T) *Credentials {
	return loadSet(t, generateSet(t), Config{JWKSURL: "https://provider.test/keys", Audience: "hivelane", httpTransport: p})
}

func expectVerdict(t *testing.T, credentials *Credentials, keyNumber int, expected error) *Identity {
	t.Helper()
	identity, err := credentials.Verifier.VerifyToken(SignWithKey(t, keyNumber))
	if !errors.Is(err, expected) {
		t.Fatalf("token of key %d: error = %v, expected %v", keyNumber, err, expected)
	}
	return identity
}

func TestNewKeyOfASlowProviderIsAcceptedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		provider := &MockProvider{keyNumbers: []int{0}, delay: 1500 * time.Millisecond}
		credentials := provider.load(t)
		expectVerdict(t, credentials, 0, nil)
		provider.SetKeys(0, 1)
		expectVerdict(t, credentials, 1, nil)
		expectVerdict(t, credentials, 0, nil)
		expectVerdict(t, credentials, 2, errUnknownKey)
	})
}

func TestUnknownKeysCauseFewFetchesAndNoWrongRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		provider := &MockProvider{keyNumbers: []int{0}, delay: time.Millisecond}
		credentials := provider.load(t)
		var group sync.WaitGroup
		for number := 100; number < 200; number++ {
			token := SignWithKey(t, number)
			group.Go(func() { _, _ = credentials.Verifier.VerifyToken(token) })
			time.Sleep(10 * time.Millisecond)
		}
		provider.SetKeys(0, 1)
		expectVerdict(t, credentials, 1, ErrKeyFetchPending)
		group.Wait()
		if count := provider.requestCount.Load(); count > 1+jwksUnknownKeyBurst {
			t.Errorf("100 unknown keys caused %d requests", count)
		}
		time.Sleep(jwksUnknownKeyInterval)
		expectVerdict(t, credentials, 1, nil)
	})
}

func TestOutageOfTheProviderIsTransient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		provider := &MockProvider{isDown: true}
		credentials := provider.load(t)
		expectVerdict(t, credentials, 0, ErrKeysUnavailable)
		expectError(t, "readiness", credentials.CheckTokenKeys(), "--jwks-url")
		provider.SetKeys(0)
		time.Sleep(2 * jwksRetryDelay)
		requireNoError(t, credentials.CheckTokenKeys())
		for _, startFault := range []func(){provider.StartOutage, provider.StartErrorPage} {
			startFault()
			time.Sleep(2 * jwksRefreshInterval)
			expectVerdict(t, credentials, 0, nil)
			expectVerdict(t, credentials, 1, ErrKeysUnavailable)
			if status := credentials.GetJWKSStatus(); status.Problem == "" || status.Age < 2*jwksRefreshInterval {
				t.Errorf("status = %+v, expected a problem and the age of the outage", status)
			}
		}
	})
}

func TestRemovedKeyRevokesOnlyItsIdentities(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		provider := &MockProvider{keyNumbers: []int{0, 1}}
		credentials := provider.load(t)
		var removalCount atomic.Int32
		go credentials.Watch(t.Context(), func() { removalCount.Add(1) })
		removed, kept := expectVerdict(t, credentials, 0, nil), expectVerdict(t, credentials, 1, nil)
		provider.SetKeys(2, 1)
		time.Sleep(3 * jwksRefreshInterval)
		if !removed.IsRevoked() || kept.IsRevoked() || removalCount.Load() != 1 {
			t.Errorf("IsRevoked = %t and %t after %d calls, expected true and false after 1", removed.IsRevoked(), kept.IsRevoked(), removalCount.Load())
		}
	})
}

func TestOneStaleAnswerRevokesAndRefusesNoToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		provider := &MockProvider{keyNumbers: []int{0}}
		credentials := provider.load(t)
		expectVerdict(t, credentials, 0, nil)
		provider.SetKeys(0, 1)
		identity := expectVerdict(t, credentials, 1, nil)
		provider.SetKeys(0)
		expectVerdict(t, credentials, 2, errUnknownKey) // It causes the fetch of the stale answer.
		provider.SetKeys(0, 1)
		expectVerdict(t, credentials, 1, nil)
		time.Sleep(2 * jwksRefreshInterval)
		if identity.IsRevoked() {
			t.Error("one answer without key 1 has revoked its identity")
		}
	})
}

func TestAlgorithmEd25519IsAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unsigned, _, err := jwt.NewParser().ParseUnverified(SignWithKey(t, 0), jwt.MapClaims{})
		requireNoError(t, err)
		unsigned.Header["alg"] = "Ed25519"
		token, err := unsigned.SignedString(deriveKey(0))
		requireNoError(t, err)
		_, err = (&MockProvider{extraKeys: []string{formatKey(0, `"alg":"Ed25519",`)}}).load(t).Verifier.VerifyToken(token)
		requireNoError(t, err)
	})
}

func TestJWKSNeedsHTTPSAndAnAudience(t *testing.T) {
	directory := generateSet(t).getPath(NodeDirectory)
	_, err := Load(t.Context(), Config{Directory: directory, JWKSURL: "http://provider.test", Audience: "hivelane"})
	expectError(t, "plain HTTP", err, "not an https URL")
	_, err = Load(t.Context(), Config{Directory: directory, JWKSURL: "https://provider.test"})
	expectError(t, "no audience", err, "--token-audience")
}

var unusableKeys = []string{
	`{"kty":"EC","crv":"secp256k1","x":"AA","y":"AA"}`, `{"kty":"RSA","n":"!","e":"AQAB"}`, `{"kty":"oct","k":"AA"}`,
	`{"kty":"OKP","crv":"Ed25519","x":"AA"}`, `{"kid":7}`, `null`, `"text"`, formatKey(0, `"use":"jwt-svid",`),
	formatKey(0, `"key_ops":["encrypt"],`), `{"kty":"EC","crv":"P-256","y":"AQ","x":"` + strings.Repeat("B", 64) + `"}`,
}

func TestUnusableKeysDoNotFreezeTheKeySet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		wrongThumbprint := formatKey(2, `"x5c":["AA=="],"x5t":"QUJD",`)
		provider := &MockProvider{keyNumbers: []int{0}, extraKeys: append(slices.Clone(unusableKeys), wrongThumbprint)}
		credentials := provider.load(t)
		expectVerdict(t, credentials, 0, nil)
		expectVerdict(t, credentials, 2, nil)
		provider.SetKeys(1)
		expectVerdict(t, credentials, 1, nil)
		expectVerdict(t, credentials, 0, errUnknownKey)
	})
}

func TestKeySetWithoutUsableKeyRevokesAndIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		provider := &MockProvider{keyNumbers: []int{0}, extraKeys: unusableKeys}
		credentials := provider.load(t)
		identity := expectVerdict(t, credentials, 0, nil)
		provider.SetKeys()
		time.Sleep(2 * jwksRefreshInterval)
		expectVerdict(t, credentials, 0, ErrKeysUnavailable)
		if status := credentials.GetJWKSStatus(); status.Problem == "" || !identity.IsRevoked() {
			t.Errorf("status = %+v and IsRevoked = %t, expected a problem and true", status, identity.IsRevoked())
		}
	})
}

func FuzzDecodeKeySet(f *testing.F) {
	for _, key := range unusableKeys {
		f.Add(key)
	}
	f.Fuzz(func(t *testing.T, key string) {
		if !json.Valid([]byte(key)) {
			return
		}
		set, err := decodeKeySet(json.NewDecoder(strings.NewReader(`{"keys":[` + key + "," + formatKey(1, "") + "]}")))
		if err != nil || len(set.keys) == 0 || !set.keys[len(set.keys)-1].public.Equal(deriveKey(1).Public()) {
			t.Errorf("key set = %+v and error = %v, expected the valid key after %q", set, err, key)
		}
	})
}

func TestRemovalOfTheLastKeyRevokesItsIdentities(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		provider := &MockProvider{keyNumbers: []int{0}}
		credentials := provider.load(t)
		identity := expectVerdict(t, credentials, 0, nil)
		provider.SetKeys()
		time.Sleep(2 * jwksRefreshInterval)
		if expectVerdict(t, credentials, 0, ErrKeysUnavailable); !identity.IsRevoked() {
			t.Error("the identity is not revoked, expected an empty key set to remove its key")
		}
	})
}

// No token arrives, because a load balancer sends no client to a node without keys.
func TestEmptyKeySetIsFetchedAgainAfterTheRetryDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		provider := &MockProvider{}
		provider.SetKeys()
		credentials := provider.load(t)
		time.Sleep(5*jwksRetryDelay + jwksRetryDelay/2)
		if credentials.GetJWKSStatus().Problem == "" {
			t.Fatal("the empty key set is not reported")
		}
		provider.SetKeys(1)
		time.Sleep(jwksRetryDelay)
		if problem := credentials.GetJWKSStatus().Problem; problem != "" {
			t.Errorf("the problem is %q, expected none %s after the key's return", problem, jwksRetryDelay)
		}
	})
}

package auth

import (
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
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

	mutex      sync.Mutex // Guards the remaining fields.
	keyNumbers []int
	isDown     bool
}

func deriveKey(number int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%032d", number))
}

// SetKeys makes the provider list these keys.
func (p *MockProvider) SetKeys(numbers ...int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.keyNumbers, p.isDown = numbers, false
}

// StartOutage makes the provider answer 503 until SetKeys.
func (p *MockProvider) StartOutage() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDown = true
}

func (p *MockProvider) ServeHTTP(response http.ResponseWriter, _ *http.Request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestCount.Add(1)
	if p.isDown {
		response.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	var keys []string
	for _, number := range p.keyNumbers {
		keys = append(keys, fmt.Sprintf(`{"kty":"OKP","crv":"Ed25519","kid":"%d","x":%q}`, number,
			base64.RawURLEncoding.EncodeToString(deriveKey(number).Public().(ed25519.PublicKey))))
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
	return loadSet(t, generateSet(t), Config{JWKSURL: "https://provider.test/keys", Audience: "hivelane", httpClient: &http.Client{Transport: p}})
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
		expectVerdict(t, credentials, 1, ErrKeysUnavailable)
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
		for _, startFault := range []func(){provider.StartOutage, func() { provider.SetKeys() }} {
			startFault()
			time.Sleep(2 * jwksRefreshInterval)
			expectVerdict(t, credentials, 0, nil)
			expectVerdict(t, credentials, 1, ErrKeysUnavailable)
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

func TestJWKSNeedsHTTPSAndAnAudience(t *testing.T) {
	directory := generateSet(t).getPath(NodeDirectory)
	_, err := Load(t.Context(), Config{Directory: directory, JWKSURL: "http://provider.test", Audience: "hivelane"})
	expectError(t, "plain HTTP", err, "not an https URL")
	_, err = Load(t.Context(), Config{Directory: directory, JWKSURL: "https://provider.test"})
	expectError(t, "no audience", err, "--token-audience")
}

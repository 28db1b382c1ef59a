package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
)

// startTLSProvider serves handler over HTTP/2, and returns a Config whose jwksTransport trusts the server.
func startTLSProvider(t *testing.T, handler http.Handler) *Config {
	server := httptest.NewUnstartedServer(handler)
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	transport := jwksTransport.Clone()
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	transport.TLSClientConfig.RootCAs.AddCert(server.Certificate())
	return &Config{JWKSURL: server.URL, httpTransport: transport}
}

func TestFetchAfterATimeoutUsesANewConnection(t *testing.T) {
	provider := &MockProvider{keyNumbers: []int{0}}
	firstContext, cancelFirst := context.WithCancel(t.Context())
	defer cancelFirst()
	var deadAddress string
	var once sync.Once
	config := startTLSProvider(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		once.Do(func() { deadAddress = request.RemoteAddr })
		if request.RemoteAddr != deadAddress {
			provider.ServeHTTP(response, request)
			return
		}
		cancelFirst()
		<-request.Context().Done()
	}))
	_, err := fetchKeySet(firstContext, config)
	expectError(t, "fetch on the dead connection", err, "canceled")
	if set, err := fetchKeySet(t.Context(), config); err != nil || len(set.keys) != 1 {
		t.Fatalf("the next fetch has %d keys and the error %v, expected 1 key", len(set.keys), err)
	}
}

func TestFetchFollowsOnlyRedirectsWithTLS(t *testing.T) {
	provider := &MockProvider{keyNumbers: []int{0}}
	plainServer := httptest.NewServer(provider)
	defer plainServer.Close()
	_, err := fetchKeySet(t.Context(), startTLSProvider(t, http.RedirectHandler(plainServer.URL, http.StatusFound)))
	expectError(t, "redirect to plain HTTP", err, "not https")

	secureURL := startTLSProvider(t, provider).JWKSURL
	_, err = fetchKeySet(t.Context(), startTLSProvider(t, http.RedirectHandler(secureURL, http.StatusFound)))
	requireNoError(t, err)
}

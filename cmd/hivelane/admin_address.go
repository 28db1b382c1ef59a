package main

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/hostaddress"
)

// adminProbeInterval is the wait for one address of a name before the next is probed as well.
const adminProbeInterval = 250 * time.Millisecond

type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

func newAdminClient(tlsConfig *tls.Config, dial dialFunc) *http.Client {
	return &http.Client{Transport: &http.Transport{
		TLSClientConfig: tlsConfig, DisableKeepAlives: true, DialContext: dial, ExpectContinueTimeout: storageTimeout,
	}}
}

func newFixedDialer(address string) dialFunc {
	return func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

// newAdminDialer returns a dialer for the first address of a host name that answers. A paused node accepts
// connections, and a call that changes something must not be sent twice, so a probe chooses the address.
func newAdminDialer(callContext context.Context, baseURL *url.URL, tlsConfig *tls.Config) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		addresses, err := hostaddress.Resolve(ctx, address)
		if err != nil {
			return nil, err
		}
		if len(addresses) > 1 {
			if selected, found := selectAdminAddress(callContext, baseURL, tlsConfig, addresses); found {
				address = selected
			}
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

// selectAdminAddress returns the first of addresses whose /healthz succeeds.
func selectAdminAddress(ctx context.Context, baseURL *url.URL, tlsConfig *tls.Config, addresses []string) (selected string, found bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	probeURL := url.URL{Scheme: baseURL.Scheme, Host: baseURL.Host, Path: "/healthz"}
	// Each probe sends its address, or "" if it failed.
	results := make(chan string, len(addresses))
	for startedCount, failedCount := 0, 0; failedCount < len(addresses); {
		var nextProbe <-chan time.Time
		if startedCount < len(addresses) {
			address := addresses[startedCount]
			go func() {
				if !isHealthy(ctx, newAdminClient(tlsConfig.Clone(), newFixedDialer(address)), probeURL.String()) {
					address = ""
				}
				results <- address
			}()
			startedCount++
			nextProbe = time.After(adminProbeInterval)
		}
		select {
		case selected = <-results:
			if selected != "" {
				return selected, true
			}
			failedCount++
		case <-nextProbe:
		}
	}
	return "", false
}

func isHealthy(ctx context.Context, httpClient *http.Client, probeURL string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, probeURL, nil)
	if err != nil {
		return false
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

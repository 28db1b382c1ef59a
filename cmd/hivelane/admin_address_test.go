package main

import (
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"
)

func TestAdminAddressOfAPausedNodeIsPassed(t *testing.T) {
	// The kernel completes connections to a listener that never accepts them.
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	healthy := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer healthy.Close()
	failing := httptest.NewServer(http.NotFoundHandler())
	defer failing.Close()
	baseURL, expected := &url.URL{Scheme: "http", Host: "nodes.test:7401"}, healthy.Listener.Addr().String()
	addresses := []string{paused.Addr().String(), failing.Listener.Addr().String(), expected}
	if selected, _ := selectAdminAddress(t.Context(), baseURL, nil, addresses); selected != expected {
		t.Errorf("selected %q of %q, expected the last", selected, addresses)
	}
	if selected, found := selectAdminAddress(t.Context(), baseURL, nil, addresses[1:2]); found {
		t.Errorf("selected %q, expected no address", selected)
	}
}

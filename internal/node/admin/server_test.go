package admin

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

type catchingUpNode struct{}

func (catchingUpNode) CheckHealth(context.Context) error     { return nil }
func (catchingUpNode) CheckReadiness(context.Context) error  { return errors.New("catching up") }
func (catchingUpNode) CheckAcceptance(context.Context) error { return errors.New("no routes") }

func newTestConfig() Config {
	return Config{
		Node:          catchingUpNode{},
		Logger:        slog.New(slog.DiscardHandler),
		ScrapeMetrics: func(context.Context) ([]byte, error) { return nil, nil },
		GetOverview:   func(context.Context) (*Overview, error) { return &Overview{}, nil },
		ClusterAPI:    http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}),
		IsLoopback:    true,
	}
}

func TestAccessRules(t *testing.T) {
	secured := newTestConfig()
	secured.IsLoopback, secured.CheckToken = false, func(token string) bool { return token == "secret" }
	secured.CheckViewerToken = func(token string) bool { return token == "viewer" }
	local := newTestConfig()
	tests := []struct {
		name           string
		config         Config
		request        string
		header         string
		expectedStatus int
		expectedText   string
	}{
		{"health", local, "GET http://127.0.0.1:7401/healthz", "", 200, "ok"},
		{"readiness gives its reason", local, "GET http://localhost:7401/readyz", "", 503, "catching up"},
		{"acceptance fails with 404", local, "GET http://localhost:7401/acceptz", "", 404, "no routes"},
		{"IPv6 loopback", local, "GET http://[::1]:7401/", "", 200, "<title>"},
		{"change without credentials", local, "POST http://localhost:7401/v1/cluster/drain", "", 200, ""},
		{"rebound DNS name", local, "GET http://site.example:7401/v1/overview", "", 403, `"site.example:7401"`},
		{"own origin", local, "POST http://localhost:7401/v1/cluster/drain", "Origin: http://localhost:7401", 200, ""},
		{"foreign origin", local, "POST http://localhost:7401/v1/cluster/drain", "Origin: https://site.example", 403, "site.example"},
		{"origin on another port", local, "POST http://localhost:7401/v1/cluster/drain", "Origin: http://localhost:3000", 403, "3000"},
		{"sandboxed frame", local, "POST http://localhost:7401/v1/cluster/drain", "Origin: null", 403, "null"},
		{"foreign image", local, "GET http://localhost:7401/debug/pprof/heap", "Sec-Fetch-Site: cross-site", 403, "cross-site"},
		{"foreign link to the page", local, "GET http://localhost:7401/", "Sec-Fetch-Site: cross-site", 200, "<title>"},
		{"metrics need no token", secured, "GET https://broker.example/metrics", "", 200, ""},
		{"probe needs no token", secured, "GET https://broker.example/healthz", "", 200, "ok"},
		{"static file needs no token", secured, "GET https://broker.example/page/main.js", "", 200, "import"},
		{"overview without a token", secured, "GET https://broker.example/v1/overview", "", 401, ""},
		{"health without a token", secured, "GET https://broker.example/v1/health", "", 401, ""},
		{"status without a token", secured, "HEAD https://broker.example/v1/cluster/status", "", 401, ""},
		{"overview with the token", secured, "GET https://broker.example/v1/overview", "Authorization: Bearer secret", 200, "nodes"},
		{"change without a token", secured, "POST https://broker.example/v1/cluster/drain", "", 401, "--admin-token"},
		{"change with a wrong token", secured, "DELETE https://broker.example/v1/cluster/drain", "Authorization: Bearer other", 401, ""},
		{"change with the token", secured, "POST https://broker.example/v1/cluster/drain", "Authorization: Bearer secret", 200, ""},
		{"overview as a viewer", secured, "GET https://broker.example/v1/overview", "Authorization: Bearer viewer", 200, "nodes"},
		{"change as a viewer", secured, "POST https://broker.example/v1/purge", "Authorization: Bearer viewer", 403, "viewer token"},
		{"deletion as a viewer", secured, "DELETE https://broker.example/v1/cluster/bans", "Authorization: Bearer viewer", 403, ""},
		{"profile as a viewer", secured, "GET https://broker.example/debug/pprof/heap", "Authorization: Bearer viewer", 403, ""},
		{"profile without a token", secured, "GET https://broker.example/debug/pprof/heap", "", 401, ""},
		{"profile with the token", secured, "GET https://broker.example/debug/pprof/goroutine?debug=1", "Authorization: Bearer secret", 200, "goroutine profile"},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			method, target, _ := strings.Cut(test.request, " ")
			request := httptest.NewRequest(method, target, nil)
			if name, value, found := strings.Cut(test.header, ": "); found {
				request.Header.Set(name, value)
			}
			response := httptest.NewRecorder()
			NewHandler(test.config).ServeHTTP(response, request)
			if response.Code != test.expectedStatus || !strings.Contains(response.Body.String(), test.expectedText) {
				t.Errorf("%s = %d %.200q, expected %d with %q", test.request, response.Code, response.Body, test.expectedStatus, test.expectedText)
			}
		})
	}
}

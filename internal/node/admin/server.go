// Package admin is a node's HTTP interface for operators: probes, metrics, profiles, the live page and
// the cluster API.
//
// With credentials, only the probes, the metrics and the page's static files are served without a
// token; none of them has text that a client chose. No other web site can use the interface through a
// visitor's browser. Handlers run on net/http's goroutines and reach the event loop only through Node.
package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/driver/eventloop"
)

const (
	// OverviewPath answers with an Overview after one sampling window.
	OverviewPath = "/v1/overview"
	// HealthPath answers with the Overview's problem.Summary, and makes no node sample anything.
	HealthPath = "/v1/health"
	// AcceptancePath tells a load balancer whether to send new clients. It fails with 404, which HAProxy takes as "no
	// new connections": any other failure would make it close the existing ones, and so cut a drain short.
	AcceptancePath = "/acceptz"
)

// NotJoinedText is part of a failed readiness probe's answer until the node, or each node of the host, has joined.
const NotJoinedText = "the node has not joined a cluster yet"

// probeTimeout limits each probe.
const probeTimeout = 5 * time.Second

// Node is what the probes ask of a node.
type Node interface {
	// CheckHealth fails if the event loop does not answer.
	CheckHealth(ctx context.Context) error
	// CheckReadiness returns the reason why the node must not be relied on yet.
	CheckReadiness(ctx context.Context) error
	// CheckAcceptance returns the reason why new clients are better served elsewhere.
	CheckAcceptance(ctx context.Context) error
}

// Service answers operators for the whole cluster, by calling the same Service on other nodes.
type Service interface {
	AddPeerRoutes(mux *http.ServeMux)
	addAdminRoutes(mux *http.ServeMux)
}

// Config holds the parts of the interface.
type Config struct {
	Node Node
	// ScrapeMetrics returns the metrics in Prometheus's text format.
	ScrapeMetrics func(ctx context.Context) ([]byte, error)
	// Logger receives a record of each administrative action.
	Logger *slog.Logger
	// GetOverview samples the whole cluster.
	GetOverview func(ctx context.Context) (*Overview, error)
	GetHealth   func(ctx context.Context) (*problem.Summary, error)
	Services    []Service
	// ClusterAPI serves /v1/cluster/.
	ClusterAPI http.Handler
	// CheckToken verifies an admin token. If it is nil, no call needs one.
	CheckToken func(token string) bool
	// CheckViewerToken, if set, verifies a token that permits only queries.
	CheckViewerToken func(token string) bool
	// IsLoopback restricts the Host header to loopback names. A listener without credentials is
	// protected only by its address, which a web site could reach by rebinding its own DNS name.
	IsLoopback bool
}

// NewHandler returns the handler of the admin port.
func NewHandler(config Config) http.Handler {
	protected := http.NewServeMux()
	protected.Handle("GET "+OverviewPath, newJSONHandler(config.GetOverview))
	protected.Handle("GET "+HealthPath, newJSONHandler(config.GetHealth))
	for _, service := range config.Services {
		service.addAdminRoutes(protected)
	}
	protected.Handle("/v1/cluster/", config.ClusterAPI)
	protected.HandleFunc("GET /debug/pprof/", pprof.Index)
	protected.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	protected.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return config.addPublicRoutes(logActions(config.Logger, protected))
}

// serveMetrics does not compress, since that takes a node's core for longer than the rest of a host's scrape.
func (c *Config) serveMetrics(response http.ResponseWriter, request *http.Request) {
	text, err := c.ScrapeMetrics(request.Context())
	if err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	response.Header().Set("Content-Type", string(expfmt.NewFormat(expfmt.TypeTextPlain)))
	response.Header().Set("Content-Length", strconv.Itoa(len(text)))
	_, _ = response.Write(text) // It fails only if the client has left.
}

// addPublicRoutes returns a handler for the probes, the metrics and the page, and for protected behind the admin token.
func (c *Config) addPublicRoutes(protected http.Handler) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /healthz", newProbeHandler(c.Node.CheckHealth, http.StatusServiceUnavailable))
	mux.Handle("GET /readyz", newProbeHandler(c.Node.CheckReadiness, http.StatusServiceUnavailable))
	mux.Handle("GET "+AcceptancePath, newProbeHandler(c.Node.CheckAcceptance, http.StatusNotFound))
	mux.HandleFunc("GET /metrics", c.serveMetrics)
	addPage(mux)
	mux.Handle("/", c.requireToken(protected))

	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		header := response.Header()
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		if err := c.checkSite(request); err != nil {
			http.Error(response, err.Error(), http.StatusForbidden)
			return
		}
		mux.ServeHTTP(response, request)
	})
}

// checkSite refuses a request that a browser makes for another web site.
func (c *Config) checkSite(request *http.Request) error {
	if c.IsLoopback && !eventloop.IsLoopbackHost(request.Host) {
		return fmt.Errorf("host %q is refused: this admin port answers only to localhost and loopback addresses", request.Host)
	}
	if origin := request.Header.Get("Origin"); origin != "" {
		if parsed, err := url.Parse(origin); err != nil || parsed.Host != request.Host {
			return fmt.Errorf("origin %q is refused: it is not this admin port", origin)
		}
	}
	// Images and links carry no Origin. A link to the live page is harmless; one to a profile is not.
	if site := request.Header.Get("Sec-Fetch-Site"); strings.HasSuffix(site, "-site") && request.URL.Path != "/" {
		return fmt.Errorf("a %s request for %s is refused", site, request.URL.Path)
	}
	return nil
}

func newProbeHandler(check func(context.Context) error, failureStatus int) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), probeTimeout)
		defer cancel()
		if err := check(ctx); err != nil {
			http.Error(response, err.Error(), failureStatus)
			return
		}
		fmt.Fprintln(response, "ok")
	}
}

func newJSONHandler[T any](getValue func(context.Context) (T, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		value, err := getValue(request.Context())
		if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		response.Header().Set("Content-Type", "application/json")
		// An error here means that the client has gone.
		_ = json.NewEncoder(response).Encode(value)
	}
}

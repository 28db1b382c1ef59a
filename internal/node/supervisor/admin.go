package supervisor

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/node"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/node/host"
	"github.com/hivelane/hivelane/internal/node/hoststate"
)

const (
	// nodeTimeout limits one node's answer to a probe or a scrape. It exceeds the node's own wait for the catalog.
	nodeTimeout = 3 * time.Second
	// selectionInterval is the wait for one node's answer before the next is probed as well.
	selectionInterval = 100 * time.Millisecond
	// maxReasonBytes limits the part of a node's answer that a probe repeats.
	maxReasonBytes = 1024
)

// adminConfig is what the supervisor tells the admin process.
type adminConfig struct {
	Name, Address, CredentialDirectory string
	Nodes                              []adminNode
	ProxyProtocol                      bool
}

type adminNode struct {
	NodePlan
	// Address is the node's private admin port. It has no TLS, but the node checks the admin token.
	Address, PeerAddress string
}

// adminProcess serves a host's admin port. It answers for all nodes where a path concerns the host, and
// forwards the calls that concern the cluster to any node that works.
type adminProcess struct {
	adminConfig
	table     *hoststate.Table
	transport *http.Transport
	logger    *slog.Logger
}

// RunAdmin is the admin process. encodedConfig is the argument that the supervisor gave AdminCommand.
func RunAdmin(ctx context.Context, encodedConfig string, logger *slog.Logger) (err error) {
	p := &adminProcess{transport: &http.Transport{DisableCompression: true, DisableKeepAlives: true}}
	if err := json.Unmarshal([]byte(encodedConfig), &p.adminConfig); err != nil {
		return fmt.Errorf("decode the argument from `hivelane serve`: %w", err)
	}
	p.logger = logger.With("host", p.Name)
	supervision, err := attachChild()
	if err != nil {
		return err
	}
	p.table = supervision.Table
	listener, err := node.InheritAdminListener()
	if err != nil {
		return err
	}
	if p.ProxyProtocol {
		listener = node.SkipProxyHeaders(listener)
	}
	config := admin.HostConfig{
		Config:  admin.Config{Node: p, ScrapeMetrics: p.scrapeNodes},
		GetHost: p.getHostStatus, Forward: http.HandlerFunc(p.forwardRequest),
	}
	if p.CredentialDirectory == "" {
		config.IsLoopback = eventloop.IsLoopbackHost(p.Address)
	} else {
		credentials, err := auth.LoadForAdminPort(auth.Config{Directory: p.CredentialDirectory, Logger: p.logger})
		if err != nil {
			return fmt.Errorf("--credentials: %w", err)
		}
		listener, config.CheckToken = tls.NewListener(listener, credentials.ClientTLS), credentials.CheckAdminToken
		config.CheckViewerToken = credentials.CheckViewerToken
	}
	server := node.NewHTTPServer(admin.NewHostHandler(config), p.logger)
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	return nil
}

// CheckHealth implements admin.Node. It judges only the supervisor, because a failed liveness probe kills every node.
func (p *adminProcess) CheckHealth(ctx context.Context) error {
	for tickCount := p.table.TickCount.Load(); p.table.TickCount.Load() == tickCount; {
		select {
		case <-ctx.Done():
			return errors.New("the supervisor does not run")
		case <-time.After(tickInterval / 10):
		}
	}
	return nil
}

// CheckReadiness implements admin.Node. Every node must be ready. On a host that serves clients, a node that
// stays down does not count, or one failed core would take the others out of their load balancer permanently.
func (p *adminProcess) CheckReadiness(ctx context.Context) error {
	if p.table.IsStopping.Load() {
		return errors.New("the host is shutting down")
	}
	servesClients := false
	for index, n := range p.Nodes {
		servesClients = servesClients || n.servesClients() && p.getPhase(index) != hoststate.PhaseDown
	}
	errs := make([]error, len(p.Nodes))
	var probes sync.WaitGroup
	for index, n := range p.Nodes {
		if servesClients && p.getPhase(index) == hoststate.PhaseDown {
			continue
		}
		probes.Go(func() {
			if err := p.probeNode(ctx, index, "/readyz"); err != nil {
				errs[index] = fmt.Errorf("node %s: %w", n.Name, err)
			}
		})
	}
	probes.Wait()
	return errors.Join(errs...)
}

// CheckAcceptance implements admin.Node. One node that can serve is enough, since its siblings leave new clients to it.
// It reads only shared memory: a balancer takes a late answer for the host's death, and a busy node must not delay it.
func (p *adminProcess) CheckAcceptance(context.Context) error {
	if p.table.IsStopping.Load() {
		return errors.New("the host is shutting down")
	}
	for index := range p.Nodes {
		if p.table.Nodes[index].Loop.IsAccepting() {
			return nil
		}
	}
	return errors.New("no node of this host serves clients, is healthy and has capacity for more")
}

func (p *adminProcess) getPhase(index int) uint32 { return p.table.Nodes[index].Phase.Load() }

var phaseNames = map[uint32]string{
	hoststate.PhaseRestarting: host.ProcessRestarting, hoststate.PhaseRunning: host.ProcessRunning, hoststate.PhaseDown: host.ProcessDown,
}

// checkRunning spares a request the wait in the backlog of a node's port, which stays open without the node.
func (p *adminProcess) checkRunning(index int) error {
	if phase := p.getPhase(index); phase != hoststate.PhaseRunning {
		return fmt.Errorf("the process is %s", phaseNames[phase])
	}
	return nil
}

// callNode passes the body of a successful GET to consume.
func (p *adminProcess) callNode(ctx context.Context, index int, path string, header http.Header, consume func(*http.Response) error) error {
	if err := p.checkRunning(index); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.Nodes[index].Address+path, nil)
	if err != nil {
		return err
	}
	request.Header = header
	response, err := p.transport.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("the process does not answer: %w", err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxReasonBytes))
		return errors.New(strings.TrimSpace(string(reason)))
	}
	return consume(response)
}

func (p *adminProcess) probeNode(ctx context.Context, index int, path string) error {
	return p.callNode(ctx, index, path, http.Header{}, func(*http.Response) error { return nil })
}

func (p *adminProcess) getHostStatus(context.Context) (*host.Status, error) {
	status := &host.Status{Name: p.Name, AdminPID: os.Getpid()}
	for index, n := range p.Nodes {
		entry := &p.table.Nodes[index]
		phase, processID := p.getPhase(index), int(entry.PID.Load())
		if phase == hoststate.PhaseRunning && processID == 0 {
			phase = hoststate.PhaseRestarting // The supervisor is between the two stores of the node's exit.
		}
		status.Nodes = append(status.Nodes, host.ProcessStatus{
			Name: n.Name, Roles: n.Roles.ListNames(), PeerAddress: n.PeerAddress, DataDirectory: n.DataDirectory,
			State: phaseNames[phase], PID: processID, ConnectionCount: entry.Loop.GetConnectionCount(),
			RestartCount: entry.RestartCount.Load(), WatchdogKillCount: entry.WatchdogKillCount.Load(),
		})
	}
	return status, nil
}

// forwardRequest sends a request under admin.NodePathPrefix to the node that it names, and another to any node that works.
func (p *adminProcess) forwardRequest(response http.ResponseWriter, request *http.Request) {
	var index int
	var err error
	path, namesNode := strings.CutPrefix(request.URL.Path, admin.NodePathPrefix)
	if namesNode {
		index = slices.IndexFunc(p.Nodes, func(n adminNode) bool { return strings.HasPrefix(path, n.Name+"/") })
		if index < 0 {
			http.Error(response, "the path names no node of this host; "+host.StatusPath+" lists them", http.StatusNotFound)
			return
		}
		path, err = strings.TrimPrefix(path, p.Nodes[index].Name), p.checkRunning(index)
	} else {
		index, err = p.selectNode(request.Context())
	}
	if err != nil {
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
		return
	}
	proxy := httputil.ReverseProxy{
		Transport: p.transport,
		// The Host header stays, since the node compares it with Origin.
		Rewrite: func(proxied *httputil.ProxyRequest) {
			proxied.Out.URL = &url.URL{Scheme: "http", Host: p.Nodes[index].Address, Path: path, RawQuery: request.URL.RawQuery}
			proxied.SetXForwarded()
		},
		ErrorHandler: func(response http.ResponseWriter, _ *http.Request, err error) {
			http.Error(response, fmt.Sprintf("node %s: %v", p.Nodes[index].Name, err), http.StatusServiceUnavailable)
		},
		ErrorLog: slog.NewLogLogger(p.logger.Handler(), slog.LevelDebug),
	}
	// The node sets these too.
	clear(response.Header())
	proxy.ServeHTTP(response, request)
}

// selectNode returns the first node whose event loop answers, and prefers those that have been ready. A call that
// changes something must not be sent twice, so a probe chooses the node.
func (p *adminProcess) selectNode(ctx context.Context) (index int, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ready, others []int
	for index := range p.Nodes {
		if p.table.Nodes[index].WasReady.Load() {
			ready = append(ready, index)
		} else {
			others = append(others, index)
		}
	}
	candidates := slices.Concat(ready, others)
	type result struct {
		index int
		err   error
	}
	results := make(chan result, len(candidates))
	for startedCount, failedCount := 0, 0; failedCount < len(candidates); {
		var nextProbe <-chan time.Time
		if startedCount < len(candidates) {
			candidate := candidates[startedCount]
			go func() { results <- result{candidate, p.probeNode(ctx, candidate, "/healthz")} }()
			startedCount++
			nextProbe = time.After(selectionInterval)
		}
		select {
		case probed := <-results:
			if probed.err == nil {
				return probed.index, nil
			}
			err = probed.err
			failedCount++
		case <-nextProbe:
		}
	}
	return 0, fmt.Errorf("no node of host %s answers: %w", p.Name, err)
}

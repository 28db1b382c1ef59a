package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/pires/go-proxyproto"

	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/driver/ring"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/node/hoststate"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	httpReadTimeout = 10 * time.Second
	// httpIdleTimeout exceeds the usual scrape intervals, so that Prometheus keeps its connection.
	httpIdleTimeout = 2 * time.Minute
)

// clientListener is a bound port and the protocol that it will serve.
type clientListener struct {
	*eventloop.Listener
	protocol    string
	getAcceptor func(e *engine.Engine) stream.Acceptor
}

func (n *node) bindPorts() (err error) {
	config := &n.config
	config.Loop.Logger, config.Loop.PeerDialer, config.Loop.HandshakeTimeout = n.logger, n.dialer, config.Gateway.HandshakeTimeout
	if config.UseRings && ring.IsSupported {
		config.Loop.Rings = &ring.Host{Machine: config.Machine, TLS: n.credentials.PeerTLS}
	}
	if supervision := config.Supervision; supervision != nil {
		config.Loop.Shared, config.Loop.Siblings = &supervision.getEntry().Loop, supervision.Table.ListSiblings(supervision.Index)
	}
	if n.loop, err = eventloop.NewLoop(config.Loop); err != nil {
		return err
	}
	n.addCleanup(n.loop.Close)
	n.loop.LowerConnectionLimit(config.Gateway.ComputeConnectionLimit())

	if n.peerPort, err = eventloop.ListenPeers(config.PeerListen, n.credentials.PeerTLS, n.logger); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	n.addCleanup(func() { n.peerPort.Close() })

	if config.AdminListen != "" {
		if n.adminListener, err = n.openAdminListener(); err != nil {
			return fmt.Errorf("--admin-listen: %w", err)
		}
		n.addCleanup(func() { n.adminListener.Close() })
	}

	refusal := wire.Failure{Status: wire.StatusBusy, Detail: fmt.Sprintf("node %q is at its connection limit", config.Name)}
	getNativeAcceptor := func(e *engine.Engine) stream.Acceptor { return e.AcceptClient }
	getMQTTAcceptor := func(e *engine.Engine) stream.Acceptor { return e.MQTT.Accept }
	webSocket := &eventloop.WebSocketConfig{AllowedOrigins: config.WebSocketOrigins, AcceptsHTTP: true}
	native := eventloop.ListenerConfig{
		Address: config.ClientListen, InheritedDescriptor: hoststate.ClientDescriptor, Refusal: refusal.Append(nil),
		IsForServices: true,
	}
	return errors.Join(
		n.bindClientPort("client", native, getNativeAcceptor),
		// MQTT has no refusal that both of its versions can read before the server knows the client's.
		n.bindClientPort("mqtt", eventloop.ListenerConfig{Address: config.MQTTListen, InheritedDescriptor: hoststate.MQTTDescriptor}, getMQTTAcceptor),
		n.bindClientPort("websocket", eventloop.ListenerConfig{Address: config.WebSocketListen, InheritedDescriptor: hoststate.WebSocketDescriptor, WebSocket: webSocket}, n.getWebAcceptor),
	)
}

func (n *node) openAdminListener() (net.Listener, error) {
	if n.config.Supervision != nil {
		return InheritAdminListener()
	}
	return net.Listen("tcp", n.config.AdminListen)
}

// listenForRings needs the advertised address. Any local process can take the socket's name, so that is no reason to stop.
func (n *node) listenForRings() {
	if n.config.Loop.Rings == nil {
		return
	}
	if err := n.peerPort.ListenRings(n.config.Loop.Rings, n.self.Address); err != nil {
		n.logger.Warn("the nodes of this machine will dial the peer port instead of using rings", "error", err)
	}
}

func (n *node) bindClientPort(protocol string, config eventloop.ListenerConfig, getAcceptor func(*engine.Engine) stream.Acceptor) error {
	if config.Address == "" {
		return nil
	}
	if n.config.Supervision == nil {
		config.InheritedDescriptor = 0
	}
	config.TLS, config.ProxyProtocol, config.ReusePort = n.credentials.ClientTLS, n.config.ProxyProtocol, n.config.ReusePort
	listener, err := n.loop.ListenClients(config)
	if err != nil {
		return fmt.Errorf("--%s-listen: %w", protocol, err)
	}
	n.clientListeners = append(n.clientListeners, clientListener{listener, protocol, getAcceptor})
	return nil
}

// startRefusals keeps clients from waiting for a node that cannot join yet, or is reading its files.
func (n *node) startRefusals() (stop func()) {
	var listeners []*eventloop.Listener
	for _, listener := range n.clientListeners {
		listeners = append(listeners, listener.Listener)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() { n.loop.RefuseClients(ctx, listeners) })
	return func() {
		cancel()
		task.Wait()
	}
}

// startHTTPServers serves the admin port, and this node's activity on the peer port, until ctx ends.
func (n *node) startHTTPServers(ctx context.Context) {
	topology := admin.NewTopology(n.getClusterStatus, n.newServiceDialer(eventloop.ServiceTelemetry))
	topology.GetClusterID = n.agent.GetClusterID
	n.consumers = n.newConsumers(topology)
	services := []admin.Service{
		n.newStorage(topology), n.newClients(topology), n.consumers, n.newTopics(topology),
		&admin.Settings{Topology: topology, GetOwn: n.getSettings}, &admin.Reports{Topology: topology, SendOwn: n.sendReport},
		n.newShutdown(ctx, topology),
	}
	peerHandler := admin.NewPeerHandler(topology, n.self.Address, n.sampleActivity)
	for _, service := range services {
		service.AddPeerRoutes(peerHandler)
	}
	n.serveHTTP(ctx, n.peerPort.GetListener(eventloop.ServiceTelemetry), topology.CheckRecipient(n.self.Name, peerHandler))
	if n.adminListener == nil {
		return
	}
	config := admin.Config{
		Node: n, Logger: n.logger, ClusterAPI: n.agent.NewHandler(), Services: services,
		ScrapeMetrics: n.newMetricScraper().scrapeMetrics,

		GetOverview: admin.NewOverviewSource(topology, n.agent.GetStatusFromBrokers), GetHealth: topology.GetHealth,
	}
	listener := n.adminListener
	if n.config.ProxyProtocol && n.config.Supervision == nil {
		listener = SkipProxyHeaders(listener)
	}
	if n.credentials.ClientTLS != nil {
		config.CheckToken, config.CheckViewerToken = n.credentials.CheckAdminToken, n.credentials.CheckViewerToken
		// A supervised node's listener is on loopback, behind the admin process, which has the TLS.
		if n.config.Supervision == nil {
			listener = tls.NewListener(listener, n.credentials.ClientTLS)
		}
	} else {
		config.IsLoopback = eventloop.IsLoopbackHost(n.config.AdminListen)
	}
	n.serveHTTP(ctx, listener, admin.NewHandler(config))
}

// SkipProxyHeaders lets the connections of an admin port start with a PROXY header, which some load balancers send on
// their health checks too. Its address is ignored, since that port is also reached directly.
func SkipProxyHeaders(listener net.Listener) net.Listener {
	ignoreHeader := func(proxyproto.ConnPolicyOptions) (proxyproto.Policy, error) { return proxyproto.IGNORE, nil }
	return &proxyproto.Listener{Listener: listener, ConnPolicy: ignoreHeader}
}

// NewHTTPServer returns a server with the limits of an admin port.
func NewHTTPServer(handler http.Handler, logger *slog.Logger) *http.Server {
	return &http.Server{
		Handler: handler, ReadHeaderTimeout: httpReadTimeout, IdleTimeout: httpIdleTimeout,
		ConnState: new(eventloop.IdleSet).TrackHTTPState,
		// These are errors of single clients, such as a failed TLS handshake.
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
}

func (n *node) serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler) {
	server := NewHTTPServer(handler, n.logger)
	context.AfterFunc(ctx, func() { server.Close() })
	n.goroutines.Go(func() {
		if err := server.Serve(listener); ctx.Err() == nil {
			n.logger.Error("HTTP server failed", "address", listener.Addr(), "error", err)
		}
	})
}

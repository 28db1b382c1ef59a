package catalog

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/internal/fakegroups"
	"github.com/hivelane/hivelane/internal/driver/admission"
	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/wire"
)

// slowCluster runs real agents over real peer ports with TLS. A founder's CPU is modeled: it works on one handshake at
// a time, for handshakeCost, whether or not the dialer still waits.
type slowCluster struct {
	t        *testing.T
	world    *fakegroups.World
	dialer   eventloop.PeerDialer
	ports    []*eventloop.PeerPort
	founders []string
}

func newSlowCluster(t *testing.T, founderCount int, handshakeCost time.Duration) *slowCluster {
	t.Helper()
	directory := t.TempDir()
	if err := auth.Generate(directory, nil); err != nil {
		t.Fatal(err)
	}
	credentials, err := auth.Load(t.Context(), auth.Config{Directory: filepath.Join(directory, auth.NodeDirectory)})
	if err != nil {
		t.Fatal(err)
	}
	c := &slowCluster{t: t, world: fakegroups.NewWorld(), dialer: eventloop.PeerDialer{TLS: credentials.PeerTLS}}
	for range founderCount {
		config, processor := credentials.PeerTLS().Clone(), make(chan struct{}, 1)
		certificate := config.Certificates[0]
		// Certificates stays, since the port derives its hello token from it. A dialer's server name selects this callback.
		config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			processor <- struct{}{}
			defer func() { <-processor }()
			if t.Context().Err() == nil {
				time.Sleep(handshakeCost)
			}
			return &certificate, nil
		}
		port, err := eventloop.ListenPeers("127.0.0.1:0", func() *tls.Config { return config }, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = port.Close() })
		c.ports, c.founders = append(c.ports, port), append(c.founders, port.GetAddress())
	}
	return c
}

func (c *slowCluster) newDialer(service eventloop.Service) DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		return c.dialer.DialService(ctx, address, service)
	}
}

func (c *slowCluster) startAgent(name string, roles wire.Roles, config Config) *Agent {
	config.Self.ID, config.Self.Name, config.Self.Machine, config.Self.Roles = wire.NodeID(newID()), name, name, roles
	config.Cluster = wire.Cluster{ShardCount: 32, ReplicaCount: len(c.founders), Retention: time.Minute}
	config.DialRPC, config.DialRaft = c.newDialer(eventloop.ServiceCatalogRPC), c.newDialer(eventloop.ServiceCatalogRaft)
	config.Logger = slog.New(slog.DiscardHandler)
	agent, err := Start(config)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(agent.Close)
	return agent
}

func (c *slowCluster) startFounders() (founders []*Agent) {
	for index, port := range c.ports {
		agent := c.startAgent(fmt.Sprint("broker-", index), wire.RoleBroker, Config{
			Self: wire.NodeInfo{Address: port.GetAddress()}, Bootstrap: c.founders, DataDirectory: c.t.TempDir(),
			RPCListener:  port.GetListener(eventloop.ServiceCatalogRPC),
			RaftListener: port.GetListener(eventloop.ServiceCatalogRaft),
		})
		id := agent.config.Self.ID
		agent.AttachBroker(
			func(context.Context) (assignment.Report, error) { return c.world.BuildReport(id), nil },
			func(table *assignment.Table) { c.world.ApplyTable(id, table) })
		founders = append(founders, agent)
	}
	return founders
}

func (c *slowCluster) startGateways(gatewayCount int) (gateways []*Agent) {
	for index := range gatewayCount {
		gateways = append(gateways, c.startAgent(fmt.Sprint("gateway-", index), wire.RoleIngress, Config{Join: c.founders}))
	}
	return gateways
}

func waitForSessions(t *testing.T, agents []*Agent) {
	t.Helper()
	for _, agent := range agents {
		waitUntil(t, func() error {
			if agent.HasSession() {
				return nil
			}
			return fmt.Errorf("%s has no session: %w", agent.config.Self.Name, agent.getFailure())
		})
	}
}

// At one round in 1.75 s, the gateways would ask each founder for 1.5 times the handshakes that it can perform.
func TestSlowFoundersCreateAClusterWhileManyNodesWait(t *testing.T) {
	t.Parallel()
	c := newSlowCluster(t, 3, 25*time.Millisecond)
	c.startGateways(160)
	waitForSessions(t, c.startFounders())
}

func TestFullPeerPortRefusesCatalogRequestsAndAdmitsRaft(t *testing.T) {
	for _, name := range []string{"tls", "tcp"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newSlowCluster(t, 1, 0)
			port := c.ports[0]
			if name == "tcp" {
				var err error
				if port, err = eventloop.ListenPeers("127.0.0.1:0", nil, slog.New(slog.DiscardHandler)); err != nil {
					t.Fatal(err)
				}
				defer port.Close()
				c.dialer.TLS = nil
			}
			// The servers answer each connection, but keep it and its slot.
			for _, service := range []eventloop.Service{eventloop.ServiceCatalogRPC, eventloop.ServiceCatalogRaft} {
				listener := port.GetListener(service)
				go func() {
					for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
						defer conn.Close()
						_ = writeFrame(conn, response{})
					}
				}()
			}
			callService := func(service eventloop.Service) error {
				conn, err := c.dialer.DialService(t.Context(), port.GetAddress(), service)
				if err != nil {
					return err
				}
				t.Cleanup(func() { conn.Close() })
				return readFrame(conn, maxMessageBytes, new(response))
			}
			var err error
			for callCount := 0; err == nil && callCount <= admission.MaxSlotCount; callCount++ {
				err = callService(eventloop.ServiceCatalogRPC)
			}
			if !errors.Is(err, admission.ErrBusy) {
				t.Errorf("a request beyond the slots = %v, expected %v", err, admission.ErrBusy)
			}
			if err := callService(eventloop.ServiceCatalogRaft); err != nil {
				t.Errorf("a Raft connection = %v, expected no error", err)
			}
		})
	}
}

// A broker that has just started is dialed by every gateway.
func TestCatalogRequestPassesABurstOfLinkHandshakes(t *testing.T) {
	t.Parallel()
	const dialerCount, handshakeCost = 160, 25 * time.Millisecond
	c := newSlowCluster(t, 1, handshakeCost)
	links := c.ports[0].GetListener(eventloop.ServiceLink)
	defer links.Close()
	ctx, cancel := context.WithCancel(t.Context())
	var dials sync.WaitGroup
	defer dials.Wait()
	defer cancel()
	results := make(chan struct{}, dialerCount)
	for range dialerCount {
		dials.Go(func() {
			if conn, err := c.dialer.DialService(ctx, c.founders[0], eventloop.ServiceLink); err == nil {
				conn.Close()
			}
			results <- struct{}{}
		})
	}
	for range dialerCount / 8 {
		<-results
	}
	requestContext, cancelRequest := context.WithTimeout(ctx, requestTimeout)
	defer cancelRequest()
	conn, err := c.dialer.DialService(requestContext, c.founders[0], eventloop.ServiceCatalogRaft)
	if err != nil {
		t.Fatalf("a voter's dial behind %d links = %v, expected no error", dialerCount, err)
	}
	conn.Close()
}

// The limit is the process's, so this test is not parallel.
func TestExhaustedFileDescriptorsAreNoDiskFailure(t *testing.T) {
	founders := newSlowCluster(t, 1, 0).startFounders()
	founder := founders[0]
	waitUntil(t, func() error { return founder.CheckReady(t.Context()) })
	var commitError error
	runWithoutDescriptors(t, func() {
		founder.checkDisk()
		commitError = founder.getRaftNode().raft.Barrier(requestTimeout).Error()
	})
	if err := errors.Join(founder.GetDiskError(), commitError); err != nil {
		t.Errorf("without file descriptors, the disk and a commit gave %v, expected no error", err)
	}
}

// runWithoutDescriptors changes a limit of the whole process, so its test must not run in parallel.
func runWithoutDescriptors(t *testing.T, action func()) {
	var original syscall.Rlimit
	checkNoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	checkNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Max: original.Max}))
	action()
	checkNoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original))
}

func TestSnapshotWithoutDescriptorsIsNoDiskFailure(t *testing.T) {
	founders := newSlowCluster(t, 1, 0).startFounders()
	founder := founders[0]
	waitUntil(t, func() error { return founder.CheckReady(t.Context()) })
	var diskError error
	runWithoutDescriptors(t, func() {
		// After a disk failure, Raft never answers.
		snapshot, answers := founder.getRaftNode().raft.Snapshot(), make(chan error, 1)
		go func() { answers <- snapshot.Error() }()
		for len(answers) == 0 && diskError == nil {
			time.Sleep(time.Millisecond)
			diskError = founder.GetDiskError()
		}
	})
	if diskError != nil {
		t.Fatalf("the disk error is %v, expected none", diskError)
	}
	if snapshots, _ := founder.getRaftNode().store.List(); len(snapshots) > 0 {
		t.Errorf("the store lists the snapshot %s, which it cannot have written", snapshots[0].ID)
	}
	checkNoError(t, founder.getRaftNode().raft.Barrier(requestTimeout).Error())
	checkNoError(t, founder.getRaftNode().raft.Snapshot().Error())
}

func TestRestartedBrokerIsAnObserverOnlyInASmallCluster(t *testing.T) {
	t.Parallel()
	for brokerCount, expected := range map[int]bool{maxObserverCount: true, maxObserverCount + 1: false} {
		agent := newAgent(Config{})
		agent.directory.Brokers = make([]wire.NodeInfo, brokerCount)
		if actual := agent.IsObserver(); actual != expected {
			t.Errorf("IsObserver() = %t with %d brokers and no state, expected %t", actual, brokerCount, expected)
		}
	}
}

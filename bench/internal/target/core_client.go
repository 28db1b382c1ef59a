package target

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
	"unsafe"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/driver/tcpstate"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// coreClient is a Connection that runs the SDK's protocol core on the eventLoop. It sends the same frames as a client.Conn.
type coreClient struct {
	loopEntry
	core    *clientcore.Core
	isPhone bool
	// latest is the newest subscription, which is a phone's only one.
	latest messageRoute
	// routes has a service's subscriptions by the ID in their frames, and publishRoutes its latest publishes by
	// their counter. They are only for prefetching.
	routes        []messageRoute
	publishRoutes *[publishRouteCount]messageRoute
	// receiver is the subscription of the last event.
	receiver *coreSubscription

	dial       DialPolledFunc
	tlsConfig  *tls.Config
	preference addressPreference
	// connected receives the result of connectCoreClient, and is nil afterwards.
	connected chan error
}

type coreSubscription struct {
	handler Handler
	state   *clientcore.Subscription
	start   Position
	// confirmed receives the result of Subscribe, and is nil afterwards.
	confirmed chan error
}

func connectCoreClient(ctx context.Context, options ConnectOptions, tlsConfig *tls.Config, token string) (Connection, error) {
	connected := make(chan error, 1)
	c := &coreClient{
		isPhone: options.IsPhone, dial: options.DialPolled, tlsConfig: tlsConfig,
		preference: addressPreference{preferred: options.Addresses[0]}, connected: connected,
	}
	if !c.isPhone {
		c.publishRoutes = new([publishRouteCount]messageRoute)
	}
	var err error
	if c.loopEntry, err = newLoopEntry(c); err != nil {
		return nil, err
	}
	c.core = clientcore.New(clientcore.Config{
		Servers: options.Addresses, Driver: (*coreDriver)(c), HandleEvent: c.handleEvent, Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		Token: token, Keepalive: options.Keepalive, FailIfUnreachable: true,
	})
	c.callClient(func(time.Duration) {})
	if err := waitForResult(ctx, connected); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *coreClient) prefetchState() {
	prefetch.Value(c.core)
}

// Publish waits while 16 MiB of publishes are unresolved, as the SDK does.
func (c *coreClient) Publish(_ context.Context, topic string, payload []byte, completion Completion) {
	c.loop.mutex.Lock()
	defer c.loop.mutex.Unlock()
	if c.isPhone {
		c.prefetchState()
	}
	request := producer.Request{Topic: unsafe.Slice(unsafe.StringData(topic), len(topic)), Payload: payload, Context: completion}
	counter, err := c.core.Publish(host.ReadClock(), &request)
	for err != nil && errors.Is(err, producer.ErrBufferFull) {
		c.loop.hasPolled.Wait()
		counter, err = c.core.Publish(host.ReadClock(), &request)
	}
	if err != nil {
		completion.Complete(Refused, Position{})
	}
	if c.isPhone {
		c.pollClient(host.ReadClock())
		return
	}
	c.publishRoutes[counter%publishRouteCount].receiver = completion
	c.queuePoll()
}

func (c *coreClient) Subscribe(ctx context.Context, topic string, after *Position, handler Handler) (Subscription, error) {
	start, cursor := wire.StartNext, wire.Position{}
	if after != nil {
		start, cursor = wire.StartAfter, wire.Position(*after)
	}
	confirmed := make(chan error, 1)
	s := &coreSubscription{handler: handler, confirmed: confirmed}
	var err error
	c.callClient(func(time.Duration) {
		s.state, err = c.core.Subscribe(topic, start, cursor, s)
		c.latest = s.getRoute()
	})
	if err != nil {
		return Subscription{}, err
	}
	unsubscribe := func() { c.callClient(func(time.Duration) { c.core.Unsubscribe(s.state) }) }
	if err := waitForResult(ctx, confirmed); err != nil {
		unsubscribe()
		return Subscription{}, err
	}
	return Subscription{Start: s.start, Close: unsubscribe}, nil
}

func (c *coreClient) Close() {
	c.callClient(func(now time.Duration) { c.core.Close(now, client.ErrClosed) })
}

// DescribeSocket implements SocketDescriber.
func (c *coreClient) DescribeSocket() string {
	var descriptions []string
	for _, connection := range c.core.GetConnections() {
		if s := connection.DriverState.(*coreSocket); !s.isClosed {
			age := (host.ReadClock() - s.dialedAt).Round(time.Millisecond)
			descriptions = append(descriptions, fmt.Sprintf("server=%s age=%s %s", s.address, age, tcpstate.Describe(s.socket.Descriptor, len(s.unsent))))
		}
	}
	return strings.Join(descriptions, "; ")
}

func (c *coreClient) handleEvent(event clientcore.Event) {
	switch receiver := event.Context.(type) {
	case *coreSubscription:
		c.receiver = receiver
		receiver.handleEvent(&event)
	case Completion:
		receiver.Complete(convertOutcome(event.Err), Position(event.Position))
	default:
		if c.connected != nil {
			c.connected <- event.Err
			c.connected = nil
		}
	}
}

func (s *coreSubscription) handleEvent(event *clientcore.Event) {
	switch {
	case s.confirmed != nil:
		s.start = Position(event.Position)
		s.confirmed <- event.Err
		s.confirmed = nil
	case event.Kind == clientcore.EventMessage:
		var content wire.Content
		_ = content.Decode(event.Content) // The core has validated it.
		s.handler.HandleMessage(Position(event.Position), content.Payload)
	case event.Kind == clientcore.EventGap:
		reportGap(s.handler, event.Previous, event.Position)
	case !errors.Is(event.Err, client.ErrClosed):
		s.handler.HandleFailure(event.Err)
	}
}

func (c *coreClient) poll(now time.Duration) time.Duration {
	deadline := c.core.Poll(now)
	for slices.ContainsFunc(c.core.GetConnections(), func(connection *clientcore.Connection) bool {
		return connection.DriverState.(*coreSocket).writeOutput(now)
	}) {
		deadline = c.core.Poll(now)
	}
	return deadline
}

// coreSocket is the driver's state of one clientcore.Connection.
type coreSocket struct {
	loopSocket
	client     *coreClient
	connection *clientcore.Connection
	isOpened   bool
	address    string
	dialedAt   time.Duration
}

// writeOutput reports whether it called the core.
func (s *coreSocket) writeOutput(now time.Duration) (needsPoll bool) {
	if s.err != nil {
		s.connection.HandleClose(now, s.err)
		return true
	}
	if s.hasEvent && !s.isOpened {
		s.isOpened = true
		s.connection.HandleOpen()
		return true
	}
	if !s.isWritable() || !s.connection.HasOutput() {
		return false
	}
	l := s.client.loop
	l.output = s.connection.AppendOutput(now, l.output[:0])
	s.write(l.output)
	return true
}

// coreDriver is a coreClient as a clientcore.Driver.
type coreDriver coreClient

func (d *coreDriver) Dial(connection *clientcore.Connection) {
	s := &coreSocket{client: (*coreClient)(d), connection: connection}
	s.owner, s.handler, connection.DriverState = &d.loopEntry, s, s
	s.address, s.dialedAt = d.preference.replaceAddress(connection.Address), host.ReadClock()
	s.open(d.dial, s.address, d.tlsConfig)
}

func (*coreDriver) Close(connection *clientcore.Connection) {
	connection.DriverState.(*coreSocket).close()
}

func (*coreDriver) IsReadPaused(*clientcore.Connection) bool { return false }

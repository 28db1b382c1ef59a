package gateway_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/egress"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/gateway/native"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/quota"
	"github.com/hivelane/hivelane/internal/peer/route/routetest"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

var testEpoch = wire.MakeEpoch(routetest.Generation, 1)

// fixture is a Gateway in front of a mock broker that treats all topics as one.
type fixture struct {
	*routetest.Cluster
	test    testing.TB
	node    *routetest.Node
	gateway *gateway.Gateway
	clients *simnet.Process
	feeds   []uint64
	log     []wire.PublishCommand
	// readStatus answers each read of a retained message.
	readStatus wire.Status
	// limits are those of every token.
	limits auth.Limits
	// While serviceTime is set, the broker needs that long for each publish, and is busy until busyUntil.
	serviceTime, busyUntil time.Duration
	// onQueue, if set, is called with the topic of each publish that enters that queue.
	onQueue func(topic []byte)
	// isDrainAnnounced is set once the broker has a wire.GatewayDrain.
	isDrainAnnounced bool
}

type idleMachine struct{}

func (idleMachine) Poll() time.Duration { return stream.Never }

func newFixture(tb testing.TB, config gateway.Config) *fixture {
	f := &fixture{Cluster: routetest.NewCluster(tb, 1, 1), test: tb}
	f.Brokers[0].Links.Handle(wire.TypePropose, f.handlePropose)
	f.Brokers[0].Links.Handle(wire.TypeOpenFeed, f.handleOpenFeed)
	f.Brokers[0].Links.Handle(wire.TypeFetch, f.handleFetch)
	f.Brokers[0].Links.Handle(wire.TypeGatewayDrain, func(link.Session, []byte) error {
		f.isDrainAnnounced = true
		return nil
	})
	f.Brokers[0].Tiers = []stream.Machine{quota.NewLedger(&f.Brokers[0].Clock, f.Brokers[0].Links)}
	node := f.AddGateway()
	f.node, f.gateway = node, gateway.New(gateway.Dependencies{
		Clock: &node.Clock, Network: node.Process, Self: node.Info, Cluster: f.Settings, Routes: node.Routes, Logger: f.Logger,
		Links: node.Links, Health: node.Health,
		Quotas:  quota.NewTable(&node.Clock, node.Links),
		Ingress: ingress.New(ingress.Config{Clock: &node.Clock, Links: node.Links, Routes: node.Routes, Logger: f.Logger}),
		Egress:  egress.New(egress.Config{Clock: &node.Clock, Links: node.Links, Routes: node.Routes, Network: node.Process, Random: f.Random, Logger: f.Logger}),
	}, config)
	f.gateway.Filters = filterfeed.New(filterfeed.Config{Clock: &node.Clock, Links: node.Links, Routes: node.Routes, Network: node.Process, Ingress: f.gateway.Ingress})
	f.gateway.Groups = group.New(group.Config{
		Self: node.Info.ID, Clock: &node.Clock, Random: f.Random, Logger: f.Logger, Routes: node.Routes,
		Ingress: f.gateway.Ingress, Egress: f.gateway.Egress, Filters: f.gateway.Filters,
	})
	node.Tiers = []stream.Machine{f.gateway.Ingress, f.gateway.Egress, f.gateway.Filters, f.gateway.Groups, f.gateway}
	node.AcceptClient = func(conn stream.Conn) stream.Handler { return native.Accept(f.gateway, conn) }
	f.clients = f.StartProcess("clients")
	f.clients.Machine = idleMachine{}
	f.AnnounceRoutes(1, 1)
	return f
}

func (f *fixture) getHead() wire.Position {
	return wire.Position{Epoch: testEpoch, Sequence: uint64(len(f.log))}
}

func (f *fixture) handlePropose(peer link.Session, body []byte) error {
	var propose wire.Propose
	var command wire.PublishCommand
	if err := propose.Decode(bytes.Clone(body)); err != nil || wire.CommandKind(propose.Command[0]) != wire.CommandPublish {
		if record := new(wire.RecordCommand); err == nil && record.Decode(propose.Command) == nil &&
			(record.Operation == wire.RecordGetRetained || record.Operation == wire.RecordReadRetained) {
			peer.Send(&wire.Result{Cookie: propose.Cookie, Status: f.readStatus, Position: f.getHead()})
		}
		return err
	}
	err := command.Decode(propose.Command)
	if f.serviceTime > 0 {
		if f.onQueue != nil {
			f.onQueue(command.Topic)
		}
		f.answerAfterQueueing(peer, propose.Cookie)
		return err
	}
	f.log = append(f.log, command)
	peer.Send(&wire.Result{Cookie: propose.Cookie, Position: f.getHead()})
	for _, feed := range f.feeds {
		peer.Send(&wire.FeedMessage{Feed: feed, Sequence: f.getHead().Sequence, Content: command.Content})
	}
	return err
}

func (f *fixture) answerAfterQueueing(peer link.Session, cookie uint64) {
	broker := f.Brokers[0]
	f.busyUntil = max(f.busyUntil, broker.Clock.Now) + f.serviceTime
	f.Schedule(f.busyUntil-broker.Clock.Now, func() { broker.Call(func() { peer.Send(&wire.Result{Cookie: cookie}) }) })
}

func (f *fixture) handleOpenFeed(peer link.Session, body []byte) error {
	var open wire.OpenFeed
	err := open.Decode(body)
	f.feeds = append(f.feeds, open.Feed)
	peer.Send(&wire.FeedOpened{Feed: open.Feed, Cursor: f.getHead()})
	return err
}

func (f *fixture) handleFetch(peer link.Session, body []byte) error {
	var fetch wire.Fetch
	err := fetch.Decode(body)
	result := wire.FetchResult{Request: fetch.Request, Cursor: fetch.After}
	if fetch.After.Sequence < f.getHead().Sequence {
		result.Messages = wire.AppendBytes32(nil, f.log[fetch.After.Sequence].Content)
	}
	peer.Send(&result)
	return err
}

// unverifiableToken has a key that the gateway cannot fetch.
const unverifiableToken = "unverifiable"

// VerifyToken accepts "SUBJECT PATTERN" for one minute.
func (f *fixture) VerifyToken(token string) (*auth.Identity, error) {
	if token == unverifiableToken {
		return nil, auth.ErrKeysUnavailable
	}
	subject, pattern, found := strings.Cut(token, " ")
	if !found {
		return nil, errors.New("the token is malformed")
	}
	permissions := auth.Permissions{Publish: []string{pattern}, Subscribe: []string{pattern}, Filter: []string{pattern}, Limits: f.limits}
	return auth.NewIdentity(subject, time.UnixMicro(f.node.Clock.UnixMicro).Add(time.Minute), permissions)
}

func newAuthenticatingFixture(t *testing.T) *fixture {
	f := newFixture(t, gateway.Config{})
	f.gateway.SetVerifier(f)
	return f
}

type rawFrame []byte

func (r rawFrame) Append(buffer []byte) []byte { return append(buffer, r...) }

var pingFrame = rawFrame(wire.AppendEmptyFrame(nil, wire.TypePing))

type testClient struct {
	fixture *fixture
	conn    stream.Conn
	// bodies has the frames that no expectFrame call has taken.
	bodies   map[wire.Type][][]byte
	isClosed bool
}

func (c *testClient) HandleData(data []byte) (consumedBytes int) {
	for {
		frameType, body, frameBytes, err := wire.SplitFrame(data[consumedBytes:], wire.MaxClientBodyBytes)
		if err != nil {
			c.fixture.test.Fatal(err)
		}
		if frameBytes == 0 {
			return consumedBytes
		}
		c.bodies[frameType] = append(c.bodies[frameType], bytes.Clone(body))
		consumedBytes += frameBytes
	}
}

func (c *testClient) HandleDrain()      {}
func (c *testClient) HandleClose(error) { c.isClosed = true }

func (f *fixture) dial() *testClient {
	c := &testClient{fixture: f, bodies: make(map[wire.Type][][]byte)}
	f.RunOn(f.clients, func() {
		f.clients.DialClient(f.node.Address, func(conn stream.Conn) stream.Handler {
			c.conn = conn
			return c
		}, func(err error) { f.test.Fatal(err) })
	})
	f.WaitUntil(time.Second, "a connection", func() bool { return c.conn != nil })
	return c
}

func newHello(token string) *wire.Hello {
	return &wire.Hello{Version: wire.ClientProtocolVersion, KeepaliveMillis: 60_000, Producer: 42, Token: token}
}

func (f *fixture) connect(hello *wire.Hello) *testClient {
	c := f.dial()
	c.send(hello)
	c.expectFrame(wire.TypeWelcome, new(wire.Welcome))
	return c
}

func (f *fixture) newPublish(counter uint64, topic string, payloadBytes int) *wire.Publish {
	return &wire.Publish{
		PublishHeader: wire.PublishHeader{Counter: counter}, SentAtMillis: uint32(f.node.Clock.Now.Milliseconds()),
		Topic: []byte(topic), Payload: make([]byte, payloadBytes),
	}
}

func (c *testClient) send(frames ...link.Frame) {
	c.fixture.RunOn(c.fixture.clients, func() {
		for _, frame := range frames {
			c.conn.Commit(frame.Append(c.conn.Buffer(0)), stream.Normal)
		}
	})
}

func (c *testClient) setReadPaused(paused bool) {
	c.fixture.RunOn(c.fixture.clients, func() { c.conn.SetReadPaused(paused) })
}

func (c *testClient) expectFrame(frameType wire.Type, frame interface{ Decode([]byte) error }) {
	c.fixture.test.Helper()
	c.fixture.WaitUntil(2*time.Second, "another frame", func() bool { return len(c.bodies[frameType]) > 0 })
	if err := frame.Decode(c.bodies[frameType][0]); err != nil {
		c.fixture.test.Fatal(err)
	}
	c.bodies[frameType] = c.bodies[frameType][1:]
}

func (c *testClient) expectStatus(status, expectedStatus wire.Status, detail, expectedDetail string) {
	c.fixture.test.Helper()
	if status != expectedStatus || !strings.Contains(detail, expectedDetail) {
		c.fixture.test.Fatalf("answer is %q (%s), expected %q with %q", status, detail, expectedStatus, expectedDetail)
	}
}

func (c *testClient) expectResult(status wire.Status, detail string) {
	c.fixture.test.Helper()
	var result wire.PublishResult
	c.expectFrame(wire.TypePublishResult, &result)
	c.expectStatus(result.Status, status, string(result.Detail), detail)
}

func (c *testClient) expectSubscribeFailure(status wire.Status, detail string) {
	c.fixture.test.Helper()
	var failure wire.SubscribeFailure
	c.expectFrame(wire.TypeSubscribeFailure, &failure)
	c.expectStatus(failure.Status, status, failure.Detail, detail)
}

func (c *testClient) expectDisconnection(status wire.Status, detail string) {
	c.fixture.test.Helper()
	var failure wire.Failure
	c.expectFrame(wire.TypeFailure, &failure)
	c.expectStatus(failure.Status, status, failure.Detail, detail)
	c.fixture.WaitUntil(time.Second, "the close", func() bool { return c.isClosed })
}

func (c *testClient) subscribe(id uint32, topic string) {
	c.fixture.test.Helper()
	c.send(&wire.Subscribe{ID: id, Topic: []byte(topic)})
	c.expectFrame(wire.TypeSubscribed, new(wire.Subscribed))
}

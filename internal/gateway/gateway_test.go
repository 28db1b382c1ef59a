package gateway_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/native"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestPublishReachesSubscriberUntilUnsubscribe(t *testing.T) {
	f := newFixture(t, gateway.Config{})
	c := f.connect(newHello(""))
	c.subscribe(7, "a")
	c.send(f.newPublish(1, "a", 10))
	c.expectResult(wire.StatusAcknowledged, "")
	var message wire.Message
	var content wire.Content
	c.expectFrame(wire.TypeMessage, &message)
	if err := content.Decode(message.Content); err != nil || message.ID != 7 || message.Sequence != 1 || len(content.Payload) != 10 {
		t.Fatalf("message = %+v (%v), expected ID 7, sequence 1 and 10 bytes", message, err)
	}
	c.send(&wire.Unsubscribe{ID: 7}, f.newPublish(2, "a", 10))
	if f.RunFor(time.Second); len(c.bodies[wire.TypeMessage]) != 0 {
		t.Fatal("a message arrived after the unsubscribe")
	}
}

func TestProtocolErrorEndsOnlyItsConnection(t *testing.T) {
	for _, test := range []struct {
		frames   []link.Frame
		expected string
	}{
		{[]link.Frame{rawFrame("GET / HTTP/1.1\r\n")}, `starts with "G`},
		{[]link.Frame{rawFrame{byte(wire.TypeHello), 0, 0, 1}}, "65536 bytes"},
		{[]link.Frame{&wire.Hello{Version: 9}}, "version is 9"},
		{[]link.Frame{&wire.Hello{Version: 1}}, "keepalive is 0s"},
		{[]link.Frame{newHello(""), newHello("")}, "only allowed first"},
		{[]link.Frame{newHello(""), rawFrame{63, 0, 0, 0}}, "type 63"},
		{[]link.Frame{newHello(""), rawFrame{byte(wire.TypePublish), 0, 0, 0}}, "malformed publish"},
		{[]link.Frame{newHello(""), rawFrame{byte(wire.TypePublish), 0, 0, 0xff}}, "above the limit"},
	} {
		t.Run(test.expected, func(t *testing.T) {
			f := newFixture(t, gateway.Config{})
			validClient, invalidClient := f.connect(newHello("")), f.dial()
			invalidClient.send(test.frames...)
			invalidClient.expectDisconnection(wire.StatusInvalid, test.expected)
			validClient.subscribe(1, "a")
		})
	}
}

func TestLimitsRefuseTheRequestAlone(t *testing.T) {
	f := newFixture(t, gateway.Config{MaxPayloadBytes: 100, MaxSubscriptionCount: 1, MaxPublishRate: 2})
	c := f.connect(newHello(""))
	c.send(&wire.Subscribe{ID: 1, Topic: []byte("a/+")})
	c.expectSubscribeFailure(wire.StatusInvalid, `"a/+"`)
	c.subscribe(2, "a")
	c.send(&wire.Subscribe{ID: 3, Topic: []byte("b")})
	c.expectSubscribeFailure(wire.StatusRateLimit, "limit of 1 subscriptions")
	for index, step := range []struct {
		delay        time.Duration
		payloadBytes int
		status       wire.Status
		detail       string
	}{
		{0, 101, wire.StatusInvalid, "101 bytes"},
		{0, 100, wire.StatusAcknowledged, ""},
		{0, 100, wire.StatusAcknowledged, ""},
		{0, 100, wire.StatusRateLimit, "2 publishes per second"},
		{time.Second / 2, 100, wire.StatusAcknowledged, ""},
	} {
		f.RunFor(step.delay)
		c.send(f.newPublish(uint64(index+1), "a", step.payloadBytes))
		c.expectResult(step.status, step.detail)
	}
}

func TestMissingRoleIsNamed(t *testing.T) {
	f := newFixture(t, gateway.Config{})
	f.gateway.Ingress, f.gateway.Egress, f.gateway.Filters = nil, nil, nil
	c := f.connect(newHello(""))
	c.send(f.newPublish(1, "a", 1), &wire.Unsubscribe{}, &wire.Subscribe{Topic: []byte("a")})
	c.expectResult(wire.StatusWrongRole, "no ingress role")
	c.expectSubscribeFailure(wire.StatusWrongRole, "no egress role")
}

func TestDelayedPublishIsRefusedWithTheClock(t *testing.T) {
	f := newFixture(t, gateway.Config{})
	c, publish := f.connect(newHello("")), f.newPublish(1, "a", 1)
	f.RunFor(wire.MaxTransitAge + time.Second)
	c.send(publish)
	c.expectResult(wire.StatusTooOld, "")
	c.expectFrame(wire.TypePong, new(wire.Pong))
}

func TestSilentConnectionsAreReleased(t *testing.T) {
	f, hello := newFixture(t, gateway.Config{}), newHello("")
	hello.KeepaliveMillis = 500
	withoutHello, silent, pinging := f.dial(), f.connect(hello), f.connect(hello)
	silent.subscribe(1, "a")
	for range 3 {
		f.RunFor(native.MinIdleTimeout / 2)
		pinging.send(pingFrame)
	}
	withoutHello.expectDisconnection(wire.StatusTooOld, "handshake did not finish within 10s")
	silent.expectDisconnection(wire.StatusTooOld, "nothing was received for 10s")
	if count, topicCount := f.gateway.GetStatistics().ConnectionCount, f.gateway.Egress.GetStatistics().TopicCount; count != 1 || topicCount != 0 {
		t.Fatalf("%d connections and %d topics remain, expected 1 and 0", count, topicCount)
	}
	// The gateway's own pause is not the client's silence.
	f.node.Pause()
	f.RunFor(2 * native.MinIdleTimeout)
	f.node.Resume()
	f.RunFor(500 * time.Millisecond)
	pinging.send(pingFrame)
	if f.RunFor(native.MinIdleTimeout / 2); pinging.isClosed {
		t.Fatal("the pinging client was closed after the gateway's pause")
	}
}

func TestStoppedSubscriberHoldsBoundedMemoryAndLosesNothing(t *testing.T) {
	const messageCount, payloadBytes = 400, 100 << 10 // More than the cache of egress holds.
	f := newFixture(t, gateway.Config{})
	subscriber := f.connect(newHello(""))
	subscriber.subscribe(1, "a")
	subscriber.setReadPaused(true)
	conn, publisher := f.gateway.GetFirstClient().Conn, f.connect(newHello(""))
	for index := range uint64(messageCount) {
		publisher.send(f.newPublish(index+1, "a", payloadBytes))
		publisher.expectResult(wire.StatusAcknowledged, "")
	}
	if queuedBytes := conn.CountQueuedBytes(); queuedBytes == 0 || queuedBytes > gateway.ComputeDeliveryLimit(1)+payloadBytes {
		t.Fatalf("%d bytes are queued, expected up to one message above %d", queuedBytes, gateway.ComputeDeliveryLimit(1))
	}
	subscriber.setReadPaused(false)
	for index := range uint64(messageCount) {
		var message wire.Message
		if subscriber.expectFrame(wire.TypeMessage, &message); message.Sequence != index+1 {
			t.Fatalf("sequence = %d, expected %d", message.Sequence, index+1)
		}
	}
}

func TestClientThatReadsNoAnswersIsNotRead(t *testing.T) {
	const requestCount = 60_000
	f := newFixture(t, gateway.Config{})
	c := f.connect(newHello(""))
	c.setReadPaused(true)
	c.send(slices.Repeat([]link.Frame{&wire.Subscribe{Topic: []byte("#")}}, requestCount)...)
	f.RunFor(time.Second)
	if queuedBytes := f.gateway.GetFirstClient().Conn.CountQueuedBytes(); queuedBytes > gateway.MinDeliveryQueueBytes+gateway.MaxAnswerQueueBytes+64<<10 {
		t.Fatalf("%d bytes are queued, expected about %d", queuedBytes, gateway.MinDeliveryQueueBytes+gateway.MaxAnswerQueueBytes)
	}
	c.setReadPaused(false)
	f.WaitUntil(10*time.Second, "every answer", func() bool { return len(c.bodies[wire.TypeSubscribeFailure]) == requestCount })
}

func TestBackpressureKeepsEveryPublishOnce(t *testing.T) {
	f := newFixture(t, gateway.Config{})
	c := f.connect(newHello(""))
	f.Brokers[0].Pause()
	for index := range uint64(20) {
		c.send(f.newPublish(index+1, "a", 500<<10))
	}
	f.RunFor(200 * time.Millisecond)
	f.Brokers[0].Resume()
	for index := range uint64(20) {
		if c.expectResult(wire.StatusAcknowledged, ""); f.log[index].Counter != index+1 {
			t.Fatalf("entry %d has counter %d", index, f.log[index].Counter)
		}
	}
	if f.gateway.Ingress.GetStatistics().BackpressureCount == 0 {
		t.Fatal("BackpressureCount = 0, expected the client to have waited")
	}
}

func TestReconnectStormIsPacedButConnectedClientsAreNot(t *testing.T) {
	const clientCount = 400
	f := newFixture(t, gateway.Config{})
	connected := f.connect(newHello(""))
	connected.subscribe(1, "a")
	var clients []*testClient
	for range clientCount {
		clients = append(clients, f.dial())
	}
	f.RunOn(f.clients, func() {
		for _, c := range clients {
			c.conn.Commit((&wire.Subscribe{Topic: []byte("a")}).Append(newHello("").Append(c.conn.Buffer(0))), stream.Immediate)
		}
	})
	connected.subscribe(2, "a")
	if count := clientCount + 2 - f.gateway.Egress.GetStatistics().SubscriptionCount; count < clientCount/2 {
		t.Fatalf("%d clients wait when the connected client has its answer, expected most of %d", count, clientCount)
	}
	for _, c := range clients {
		c.expectFrame(wire.TypeSubscribed, new(wire.Subscribed))
	}
}

func TestServicesMoveFirst(t *testing.T) {
	f, serviceHello := newFixture(t, gateway.Config{}), newHello("")
	serviceHello.KeepaliveMillis = 500
	phone, service := f.connect(newHello("")), f.connect(serviceHello)
	f.RunOn(f.node.Process, func() { f.gateway.Drain(time.Second) })
	if f.RunFor(100 * time.Millisecond); service.bodies[wire.TypeGoAway] == nil || phone.bodies[wire.TypeGoAway] != nil {
		t.Fatal("expected a request to move for the service only")
	}
}

func TestDrainIsAnnouncedToTheBrokers(t *testing.T) {
	f := newFixture(t, gateway.Config{})
	f.connect(newHello(""))
	f.RunOn(f.node.Process, func() { f.gateway.Drain(time.Minute) })
	f.WaitUntil(100*time.Millisecond, "the announcement", func() bool { return f.isDrainAnnounced })
}

func TestDrainMovesClientsEvenly(t *testing.T) {
	f := newFixture(t, gateway.Config{})
	var clients []*testClient
	for range 10 {
		clients = append(clients, f.connect(newHello("")))
	}
	f.RunOn(f.node.Process, func() { f.gateway.Drain(time.Second) })
	f.RunFor(450 * time.Millisecond)
	if moved := slices.DeleteFunc(slices.Clone(clients), func(c *testClient) bool { return c.bodies[wire.TypeGoAway] == nil }); len(moved) != 5 {
		t.Fatalf("%d clients were asked to move, expected 5", len(moved))
	}
	late := f.dial()
	late.send(newHello(""))
	late.expectDisconnection(wire.StatusBusy, "shutting down")
	f.WaitUntil(time.Second+gateway.GoAwayTimeout, "no connection", func() bool { return f.gateway.GetStatistics().ConnectionCount == 0 })
}

func TestIsolatedGatewayMovesClientsAndThenRefuses(t *testing.T) {
	f := newFixture(t, gateway.Config{})
	c := f.connect(newHello(""))
	f.Brokers[0].Kill()
	f.RunFor(failover.IsolationDelay / 2)
	c.send(f.newPublish(1, "a", 1))
	c.expectResult(wire.StatusBusy, "")
	f.WaitUntil(failover.IsolationDelay, "a request to move", func() bool { return c.bodies[wire.TypeGoAway] != nil })
	searching := f.dial()
	searching.send(newHello(""))
	searching.expectDisconnection(wire.StatusBusy, "cannot reach most brokers")
	f.RunFor(3 * time.Second)
	returning := f.connect(newHello(""))
	returning.send(f.newPublish(1, "a", 1))
	returning.expectResult(wire.StatusUnavailable, "")
	if f.RunFor(30 * time.Second); returning.bodies[wire.TypeGoAway] != nil {
		t.Fatal("the returning client was asked to move again")
	}
}

func TestSilentBrokersMoveClientsAtOnce(t *testing.T) {
	f := newFixture(t, gateway.Config{})
	c := f.connect(newHello(""))
	f.Brokers[0].Pause()
	f.WaitUntil(2*time.Second, "the link's timeout", f.node.Routes.IsIsolated)
	f.WaitUntil(2*failover.TimedOutIsolationDelay, "a request to move", func() bool { return c.bodies[wire.TypeGoAway] != nil })
}

func TestTokenBindsPermissionsAndProducer(t *testing.T) {
	f := newAuthenticatingFixture(t)
	anonymous := f.dial()
	anonymous.send(newHello(""), f.newPublish(1, "a", 1))
	anonymous.expectDisconnection(wire.StatusForbidden, "malformed")
	for _, subject := range []string{"ann", "bob", "ann"} {
		c := f.dial()
		c.send(newHello(subject+" user/{sub}"), f.newPublish(1, "a", 1), f.newPublish(2, "user/"+subject, 1), &wire.Subscribe{Topic: []byte("a")})
		c.expectResult(wire.StatusForbidden, `topic "a"`)
		c.expectResult(wire.StatusAcknowledged, "")
		c.expectSubscribeFailure(wire.StatusForbidden, fmt.Sprintf("subject %q", subject))
	}
	var content wire.Content
	if err := content.Decode(f.log[1].Content); err != nil || string(content.Publisher) != "bob" {
		t.Fatalf("publisher = %q (%v), expected bob", content.Publisher, err)
	}
	if len(f.log) != 3 || f.log[0].Producer == f.log[1].Producer || f.log[0].Producer != f.log[2].Producer {
		t.Fatalf("log = %+v, expected three entries with one producer for each subject", f.log)
	}
}

func TestTokenExpiryAndRefresh(t *testing.T) {
	f := newAuthenticatingFixture(t)
	expiring, refreshing, switching := f.connect(newHello("ann #")), f.connect(newHello("ann #")), f.connect(newHello("ann #"))
	refreshing.subscribe(1, "a")
	refreshing.subscribe(2, "b")
	f.RunFor(50 * time.Second)
	switching.send(&wire.RefreshToken{Token: "bob #"})
	switching.expectDisconnection(wire.StatusForbidden, `subject "bob"`)
	refreshing.send(&wire.RefreshToken{Token: "ann a"})
	refreshing.expectSubscribeFailure(wire.StatusForbidden, `topic "b"`)
	f.RunFor(20 * time.Second)
	expiring.expectDisconnection(wire.StatusForbidden, "expired")
	refreshing.send(f.newPublish(1, "a", 1))
	refreshing.expectFrame(wire.TypeMessage, new(wire.Message))
}

func TestLimitOutOfRangeIsAnError(t *testing.T) {
	for _, config := range []gateway.Config{{MaxPayloadBytes: wire.MaxPayloadBytes + 1}, {MaxSubscriptionCount: -1}, {MaxPublishRate: -1}, {HandshakeTimeout: -1}} {
		if config.Validate() == nil {
			t.Errorf("Validate(%+v) = nil, expected an error", config)
		}
	}
}

func FuzzSession(fuzz *testing.F) {
	fuzz.Add((&wire.Subscribe{ID: 1, Topic: []byte("a")}).Append((&wire.Unsubscribe{ID: 1}).Append(pingFrame)))
	fuzz.Add((&wire.Publish{PublishHeader: wire.PublishHeader{Counter: 1}, Topic: []byte("a")}).Append((&wire.RefreshToken{}).Append(nil)))
	fuzz.Add((&wire.SubscribeFilter{ID: 2, Partition: wire.AllShards, Filter: []byte("a/#")}).Append(nil))
	fuzz.Add((&wire.Ping{Backlogs: []wire.Backlog{{Filter: "a", MessageCount: 1}}}).Append(nil))
	join := wire.JoinGroup{ID: 3, Filter: "a", Name: "g", TimeoutMillis: 1000, MaxAttemptCount: 2}
	credit, result := wire.GroupCredit{ID: 3, BatchSize: 1, Concurrency: 1}, wire.GroupResult{ID: 3, Outcome: wire.GroupFailed}
	fuzz.Add((&wire.LeaveGroup{ID: 3}).Append(result.Append(credit.Append(join.Append(nil)))))
	fuzz.Fuzz(func(t *testing.T, data []byte) {
		f := newFixture(t, gateway.Config{})
		validClient, c := f.connect(newHello("")), f.connect(newHello(""))
		c.send(rawFrame(data))
		f.RunFor(10 * time.Millisecond)
		validClient.send(f.newPublish(1, "a", 1))
		validClient.expectResult(wire.StatusAcknowledged, "")
	})
}

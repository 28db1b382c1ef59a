package clientcore

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

// Package client tests the core's behavior through sockets, and package sim under faults.

type nullDriver struct{}

func (nullDriver) Dial(*Connection)              {}
func (nullDriver) Close(*Connection)             {}
func (nullDriver) IsReadPaused(*Connection) bool { return false }

func connectCore(handleEvent func(Event)) (*Core, *Connection) {
	core := New(Config{Servers: []string{"a"}, Driver: nullDriver{}, HandleEvent: handleEvent, Random: rand.New(rand.NewPCG(1, 2))})
	return core, completeHandshake(core)
}

// completeHandshake does so at time 0, with the server's clock at 1,000 ms.
func completeHandshake(core *Core) *Connection {
	core.Poll(0)
	connection := core.GetConnections()[0]
	connection.HandleOpen()
	connection.AppendOutput(0, nil)
	connection.HandleData(0, (&wire.Welcome{ClockMillis: 1000, Roles: wire.RoleIngress | wire.RoleEgress, ShardCount: 4}).Append(nil))
	return connection
}

func TestPauseOfTheClientIsNotATimeout(t *testing.T) {
	core, connection := connectCore(func(Event) {})
	core.Poll(DefaultKeepalive)
	core.Poll(time.Hour)
	if connection.state != stateEstablished {
		t.Error("the connection was closed before the resumed client could read its pong")
	}
}

func TestPublishCarriesTheEstimateOfTheServerClock(t *testing.T) {
	core, connection := connectCore(func(Event) {})
	expectEstimate := func(now time.Duration, expected uint32) {
		t.Helper()
		if _, err := core.Publish(now, &producer.Request{Topic: []byte("a")}); err != nil {
			t.Fatal(err)
		}
		var frame wire.Publish
		if err := frame.Decode(connection.AppendOutput(now, nil)[wire.HeaderBytes:]); err != nil || frame.SentAtMillis != expected {
			t.Errorf("SentAtMillis = %d with error %v, expected %d", frame.SentAtMillis, err, expected)
		}
	}
	expectEstimate(20*time.Millisecond, 1020)
	connection.HandleData(30*time.Millisecond, (&wire.Pong{ClockMillis: 1<<32 - 1}).Append(nil))
	expectEstimate(35*time.Millisecond, 4)
}

func TestOutageEndsOnlyAnUnconfirmedSubscription(t *testing.T) {
	var ended []any
	core, connection := connectCore(func(event Event) {
		if event.Kind == EventSubscriptionEnded {
			ended = append(ended, event.Context)
		}
	})
	for _, name := range []string{"confirmed", "new"} {
		if _, err := core.Subscribe(name, wire.StartNext, wire.Position{}, name); err != nil {
			t.Fatal(err)
		}
	}
	connection.AppendOutput(0, nil)
	cursor := wire.Position{Epoch: 1, Sequence: 5}
	frames := (&wire.Subscribed{ID: 1, Cursor: cursor}).Append(nil)
	frames = (&wire.SubscribeFailure{ID: 1, Status: wire.StatusUnavailable}).Append(frames)
	connection.HandleData(0, (&wire.SubscribeFailure{ID: 2, Status: wire.StatusUnavailable}).Append(frames))
	now := core.Poll(0)
	core.Poll(now)
	expected := (&wire.Subscribe{ID: 3, Start: wire.StartAfter, After: cursor, Topic: []byte("confirmed")}).Append(nil)
	if output := connection.AppendOutput(now, nil); string(output) != string(expected) || len(ended) != 1 || ended[0] != "new" {
		t.Errorf("output = %q and ended = %v, expected %q and only the new subscription", output, ended, expected)
	}
}

func FuzzServerFrames(f *testing.F) {
	content := new(wire.Content).Append(nil)
	span := wire.Span{Shard: 1, Generation: 1, EndOffset: 9}
	f.Add((&wire.Message{ID: 1, Sequence: 1, Content: content}).Append((&wire.Subscribed{ID: 1, Cursor: wire.Position{Epoch: 1}}).Append(nil)))
	f.Add((&wire.FilterMessage{ID: 2, Span: span, Content: content}).Append((&wire.FilterProgress{ID: 2, Kind: wire.ProgressConfirmation}).Append(nil)))
	f.Add((&wire.CheckpointResult{Request: 1}).Append((&wire.PublishResult{Counter: 1, Attempt: 1}).Append((&wire.Gap{ID: 1}).Append(nil))))
	f.Fuzz(func(t *testing.T, data []byte) {
		counts := map[EventKind]int{}
		core, connection := connectCore(func(event Event) { counts[event.Kind]++ })
		_, _ = core.Subscribe("a", wire.StartNext, wire.Position{}, nil)
		filtered, _ := core.SubscribeFilter("#", wire.StartEarliest, "name", subscription.NewFilterCursor(wire.AllShards), nil)
		_, _ = core.Publish(0, &producer.Request{Topic: []byte("a")})
		_ = core.SaveCheckpoint(filtered, nil, nil)
		connection.AppendOutput(0, nil)
		connection.HandleData(0, data)
		core.Poll(time.Second)
		connection.AppendOutput(time.Second, nil)
		core.Close(time.Second, ErrDisconnected)
		if counts[EventPublished] != 1 || counts[EventCheckpointSaved] != 1 || counts[EventSubscriptionEnded] != 2 {
			t.Errorf("event counts by kind = %v, expected each request to end exactly once", counts)
		}
	})
}

func TestSecondDialWaitsLongerWithALongKeepalive(t *testing.T) {
	for keepalive, expected := range map[time.Duration]time.Duration{
		DefaultKeepalive: initialHedgeDelay, 10 * time.Second: 500 * time.Millisecond, time.Hour: maxKeepaliveHedgeDelay,
	} {
		core := New(Config{Servers: []string{"a", "b"}, Driver: nullDriver{}, Keepalive: keepalive, Random: rand.New(rand.NewPCG(1, 2))})
		core.Poll(0)
		core.GetConnections()[0].HandleOpen()
		deadline := core.Poll(0)
		if core.Poll(deadline); deadline != expected || len(core.GetConnections()) != 2 {
			t.Errorf("keepalive %v: %d dials at %v, expected 2 at %v", keepalive, len(core.GetConnections()), deadline, expected)
		}
	}
}

func TestSecondDialFollowsAnUnansweredOneWhateverTheKeepalive(t *testing.T) {
	for keepalive, expected := range map[time.Duration]time.Duration{
		DefaultKeepalive: initialHedgeDelay, 10 * time.Second: raceInterval, time.Hour: raceInterval,
	} {
		core := New(Config{Servers: []string{"a", "b"}, Driver: nullDriver{}, Keepalive: keepalive, Random: rand.New(rand.NewPCG(1, 2))})
		deadline := core.Poll(0)
		if core.Poll(deadline); deadline != expected || len(core.GetConnections()) != 2 {
			t.Errorf("keepalive %v: %d dials at %v, expected 2 at %v", keepalive, len(core.GetConnections()), deadline, expected)
		}
	}
}

func TestSilentServerIsLeftTwoKeepalivesAfterThePing(t *testing.T) {
	for _, test := range []struct {
		servers                     []string
		keepalive, expectedPingTime time.Duration
	}{
		{[]string{"a", "b"}, DefaultKeepalive, failoverPingDelay},
		{[]string{"a"}, DefaultKeepalive, DefaultKeepalive},
		{[]string{"a", "b"}, 100 * time.Millisecond, 100 * time.Millisecond},
		{[]string{"a", "b"}, 30 * time.Second, 30 * time.Second},
	} {
		core := New(Config{Servers: test.servers, Keepalive: test.keepalive, Driver: nullDriver{}, HandleEvent: func(Event) {}, Random: rand.New(rand.NewPCG(1, 2))})
		connection := completeHandshake(core)
		connection.skipFirstPingJitter()
		pingTime := core.Poll(0)
		now := pingTime
		for deadline := core.Poll(now); connection.state == stateEstablished; deadline = core.Poll(now) {
			now = deadline
		}
		if expected := test.expectedPingTime + 2*test.keepalive; pingTime != test.expectedPingTime || now != expected {
			t.Errorf("%+v: ping at %v and close at %v, expected the close at %v", test, pingTime, now, expected)
		}
	}
}

func TestReplyOfAnotherProtocolIsNamedInTheFailure(t *testing.T) {
	const httpResponse, tlsAlert = "HTTP/1.1 400 Bad Request\r\n", "\x15\x03\x01\x00\x02\x02\x16"
	for _, reply := range []string{httpResponse, tlsAlert} {
		core := New(Config{Servers: []string{"a"}, Driver: nullDriver{}, HandleEvent: func(Event) {}, Random: rand.New(rand.NewPCG(1, 2))})
		core.Poll(0)
		connection := core.GetConnections()[0]
		connection.HandleOpen()
		connection.HandleData(0, []byte(reply))
		if err := core.GetLastFailure(); err == nil || !strings.Contains(err.Error(), "not a Hivelane client port") {
			t.Errorf("failure after the reply %q = %v, expected it to name the wrong port", reply, err)
		}
	}
}

// An MQTT port closes the connection after a hello, without an answer.
func TestCloseWithoutAWelcomeNamesTheOtherPorts(t *testing.T) {
	core := New(Config{Servers: []string{"a"}, Driver: nullDriver{}, HandleEvent: func(Event) {}, Random: rand.New(rand.NewPCG(1, 2))})
	core.Poll(0)
	connection := core.GetConnections()[0]
	connection.HandleOpen()
	connection.HandleClose(0, nil)
	if err := core.GetLastFailure(); err == nil || !strings.Contains(err.Error(), "MQTT") {
		t.Errorf("failure = %v, expected it to name the MQTT port", err)
	}
}

func TestRefusalOfAReplacedTokenDoesNotCloseTheCore(t *testing.T) {
	for _, isReplacedInHandshake := range []bool{false, true} {
		core := New(Config{Servers: []string{"a", "b"}, Token: "old", Driver: nullDriver{}, HandleEvent: func(Event) {}, Random: rand.New(rand.NewPCG(1, 2))})
		// The first refusal is of the old token, so both servers have refused the new one after the third.
		for index, expected := range []bool{false, false, true} {
			now := time.Duration(index) * maxRedialDelay
			core.Poll(now)
			connection := core.GetConnections()[0]
			connection.HandleOpen()
			if isReplacedInHandshake {
				core.SetToken("new")
			}
			connection.HandleData(now, (&wire.Failure{Status: wire.StatusForbidden}).Append(nil))
			core.SetToken("new")
			if isClosed := core.closeErr != nil; isClosed != expected {
				t.Fatalf("isReplacedInHandshake=%v: isClosed=%v after refusal %d, expected %v", isReplacedInHandshake, isClosed, index+1, expected)
			}
		}
	}
}

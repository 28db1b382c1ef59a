package clientcore

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

type countingDriver struct {
	nullDriver
	dialCount int
}

func (d *countingDriver) Dial(*Connection) { d.dialCount++ }

// The link is fast during the handshake, and then has a constant round trip.
func TestSlowLinkCausesAtMostOneDial(t *testing.T) {
	for roundTrip, expectedDialCount := range map[time.Duration]int{300 * time.Millisecond: 0, time.Second: 0, 1500 * time.Millisecond: 1, 5 * time.Second: 1} {
		driver := new(countingDriver)
		core := New(Config{Servers: []string{"a"}, Keepalive: time.Minute, Driver: driver, HandleEvent: func(Event) {}, Random: rand.New(rand.NewPCG(1, 2))})
		connection, now := completeHandshake(core), time.Duration(0)
		driver.dialCount = 0
		for range 20 {
			counter, err := core.Publish(now, &producer.Request{Topic: []byte("a")})
			if err != nil {
				t.Fatal(err)
			}
			for answerAt := now + roundTrip; now < answerAt; now = min(core.Poll(now), answerAt) {
				core.Poll(now)
				connection.AppendOutput(now, nil)
			}
			connection.HandleData(now, (&wire.PublishResult{Counter: counter, Attempt: 1}).Append(nil))
		}
		if connections := core.GetConnections(); driver.dialCount != expectedDialCount || len(connections) != 1 || connections[0] != connection {
			t.Errorf("round trip %v: %d dials and %d connections, expected %d and the first connection", roundTrip, driver.dialCount, len(connections), expectedDialCount)
		}
	}
}

func TestIdleConnectionPingsOncePerKeepalive(t *testing.T) {
	core := New(Config{Servers: []string{"a", "b"}, Keepalive: time.Minute, Driver: nullDriver{}, HandleEvent: func(Event) {}, Random: rand.New(rand.NewPCG(1, 2))})
	connection := completeHandshake(core)
	connection.skipFirstPingJitter()
	if _, err := core.Subscribe("a", wire.StartNext, wire.Position{}, nil); err != nil {
		t.Fatal(err)
	}
	connection.AppendOutput(0, nil)
	core.Poll(0)
	connection.HandleData(0, (&wire.Subscribed{ID: 1, Cursor: wire.Position{Epoch: 1}}).Append(nil))
	if deadline := core.Poll(0); deadline != time.Minute {
		t.Errorf("deadline after the answer = %v, expected the keepalive", deadline)
	}
}

// skipFirstPingJitter gives a new connection the state that it has after each ping.
func (c *Connection) skipFirstPingJitter() { c.lastPingAt = c.lastSentAt }

func TestPhonesThatConnectTogetherPingAtDifferentTimes(t *testing.T) {
	const phoneCount, keepalive = 1000, 30 * time.Second
	countsBySecond := make(map[time.Duration]int)
	for seed := range uint64(phoneCount) {
		core := New(Config{Servers: []string{"a"}, Keepalive: keepalive, Driver: nullDriver{}, HandleEvent: func(Event) {}, Random: rand.New(rand.NewPCG(seed, 2))})
		completeHandshake(core)
		pingAt := core.Poll(0)
		countsBySecond[pingAt/time.Second]++
		if count := countsBySecond[pingAt/time.Second]; pingAt > keepalive || count > phoneCount/10 {
			t.Fatalf("%d phones ping in the second of %v, expected at most %d, within %v", count, pingAt, phoneCount/10, keepalive)
		}
	}
}

// runUntilDial returns the time of the next dial, and the number of writes before it.
func runUntilDial(core *Core, connection *Connection, driver *countingDriver) (now time.Duration, writeCount int) {
	for dialCount := driver.dialCount; driver.dialCount == dialCount; now += 10 * time.Millisecond {
		core.Poll(now)
		writeCount += min(len(connection.AppendOutput(now, nil)), 1)
	}
	return now, writeCount
}

func TestLateKeepalivePongCausesNoFurtherPacketForSeconds(t *testing.T) {
	driver := new(countingDriver)
	core, connection := startPublishingPhone(t, driver)
	connection.HandleData(0, (&wire.PublishResult{Counter: 1, Attempt: 1}).Append(nil))
	dialAt, writeCount := runUntilDial(core, connection, driver)
	if expected := core.config.Keepalive + maxProbePingTimeout; dialAt.Truncate(time.Second) != expected || writeCount != 1 {
		t.Errorf("dial at %v after %d pings, expected %v and 1", dialAt, writeCount, expected)
	}
}

func TestCongestedServerIsProbedLaterAndStillLeftInTime(t *testing.T) {
	driver := new(countingDriver)
	core, connection := startPublishingPhone(t, driver)
	connection.HandleData(0, (&wire.Pong{WriteIntervalMillis: 4000}).Append(nil))
	if dialAt, _ := runUntilDial(core, connection, driver); dialAt < 1500*time.Millisecond || dialAt > 1800*time.Millisecond {
		t.Errorf("dial at %v, expected 1.5 to 1.8 s", dialAt)
	}
}

func startPublishingPhone(t *testing.T, driver Driver) (*Core, *Connection) {
	core := New(Config{
		Servers: []string{"a", "b", "c", "d"}, Keepalive: 30 * time.Second, PublishTimeout: wire.MaxRetryAge,
		Driver: driver, HandleEvent: func(Event) {}, Random: rand.New(rand.NewPCG(1, 2)),
	})
	connection := completeHandshake(core)
	connection.skipFirstPingJitter()
	if _, err := core.Publish(0, &producer.Request{Topic: []byte("a")}); err != nil {
		t.Fatal(err)
	}
	connection.AppendOutput(0, nil)
	return core, connection
}

func TestPingsForOneRequestBackOff(t *testing.T) {
	core, connection := startPublishingPhone(t, nullDriver{})
	pingCount := 0
	for now := time.Duration(0); now < 30*time.Second; now += 10 * time.Millisecond {
		core.Poll(now)
		if len(connection.AppendOutput(now, nil)) > 0 {
			pingCount++
			connection.HandleData(now, new(wire.Pong).Append(nil))
		}
	}
	if pingCount != 4 {
		t.Errorf("pingCount = %d in 30 s, expected 4", pingCount)
	}
}

func TestDialsBackOffWhileEveryServerIsSilent(t *testing.T) {
	driver := new(countingDriver)
	core, _ := startPublishingPhone(t, driver)
	for now := time.Duration(0); now < 2*time.Minute; now += 10 * time.Millisecond {
		core.Poll(now)
	}
	if driver.dialCount < 6 || driver.dialCount > 12 {
		t.Errorf("dialCount = %d in 2 minutes, expected 6 to 12", driver.dialCount)
	}
}

func TestRefusedDialDoesNotWaitForTheBackoff(t *testing.T) {
	driver := new(countingDriver)
	core := New(Config{
		Servers: strings.Split("abcdefghij", ""), Keepalive: 30 * time.Second,
		Driver: driver, HandleEvent: func(Event) {}, Random: rand.New(rand.NewPCG(1, 2)),
	})
	now := time.Duration(0)
	for ; !core.isDialingBackedOff(); now += 10 * time.Millisecond {
		core.Poll(now)
	}
	for range 5 {
		connections, expectedDialCount := core.GetConnections(), driver.dialCount+1
		now += 10 * time.Millisecond
		connections[len(connections)-1].HandleClose(now, errors.New("connection refused"))
		core.Poll(now)
		if driver.dialCount != expectedDialCount {
			t.Fatalf("dialCount = %d after a refusal, expected %d", driver.dialCount, expectedDialCount)
		}
	}
}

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

func startPublishingPhone(t *testing.T, driver Driver) (*Core, *Connection) {
	core := New(Config{
		Servers: []string{"a", "b", "c", "d"}, Keepalive: 30 * time.Second, PublishTimeout: wire.MaxRetryAge,
		Driver: driver, HandleEvent: func(Event) {}, Random: rand.New(rand.NewPCG(1, 2)),
	})
	connection := completeHandshake(core)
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

package clientcore

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func startService(driver Driver, servers ...string) (*Core, *Connection) {
	core := New(Config{Servers: servers, Driver: driver, HandleEvent: func(Event) {}, Random: rand.New(rand.NewPCG(1, 2))})
	return core, completeHandshake(core)
}

func TestServiceDialsAReplacementBeforeItsKeepaliveTimesOut(t *testing.T) {
	driver := new(countingDriver)
	core, connection := startService(driver, "a", "b")
	// A replacement inherits this delay, and input must shrink it before the next fault.
	connection.probe.answerDelay = minProbePingTimeout
	for range 3 {
		connection.HandleData(0, new(wire.Pong).Append(nil))
	}
	dialAt, _ := runUntilDial(core, connection, driver)
	if dialAt < 900*time.Millisecond || dialAt > 950*time.Millisecond {
		t.Errorf("dial at %v, expected 900 to 950 ms", dialAt)
	}
	connection.HandleData(dialAt, new(wire.Pong).Append(nil))
	if connections := core.GetConnections(); len(connections) != 1 || connections[0] != connection {
		t.Errorf("%d connections after a late pong, expected only the first connection", len(connections))
	}
}

func TestServiceWithOneServerDialsNoReplacement(t *testing.T) {
	driver := new(countingDriver)
	core, connection := startService(driver, "a")
	if dialAt, _ := runUntilDial(core, connection, driver); dialAt < 3*DefaultKeepalive {
		t.Errorf("dial at %v, expected none before the timeout at %v", dialAt, 3*DefaultKeepalive)
	}
}

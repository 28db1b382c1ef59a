package clientcore

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/wire"
)

func newPhoneWithManyServers() *Core {
	servers := strings.Split("abcdefghijklmnop", "")
	return New(Config{Servers: servers, Keepalive: 30 * time.Second, Driver: nullDriver{}, Random: rand.New(rand.NewPCG(1, 2))})
}

func pollUntil(core *Core, end time.Duration) {
	for now := core.now; now < end; {
		now = core.Poll(now)
	}
}

func TestPhonePassesFailedHostsWithinThePauseLimit(t *testing.T) {
	core := newPhoneWithManyServers()
	pollUntil(core, failover.MaxPause)
	if count := len(core.connections); count != maxRaceCount+1 {
		t.Fatalf("%d dials within %s, expected %d", count, failover.MaxPause, maxRaceCount+1)
	}
	pollUntil(core, failover.MaxPause+time.Second)
	if count := len(core.connections); count != maxRaceCount+1 {
		t.Errorf("%d dials a second later, expected still %d", count, maxRaceCount+1)
	}
}

func TestFirstAcceptedDialEndsTheRace(t *testing.T) {
	core := newPhoneWithManyServers()
	pollUntil(core, time.Second)
	winner := core.connections[1]
	winner.HandleConnect()
	pollUntil(core, 2*time.Second)
	if len(core.connections) != 1 || core.connections[0] != winner {
		t.Errorf("%d connections during the handshake, expected only the accepted one", len(core.connections))
	}
}

func TestPhoneDialsRarelyWhileEveryServerRejectsIt(t *testing.T) {
	core, dialCount := newPhoneWithManyServers(), 0
	for now := time.Duration(0); now < time.Minute; now += 10 * time.Millisecond {
		if core.Poll(now); len(core.connections) > 0 {
			connection := core.connections[0]
			connection.HandleOpen()
			connection.HandleData(now, (&wire.Failure{Status: wire.StatusBusy}).Append(nil))
			dialCount++
		}
	}
	if dialCount < 30 || dialCount > 60 {
		t.Errorf("dialCount = %d in a minute, expected 30 to 60", dialCount)
	}
}

package clientcore

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func newPhoneWithManyServers() *Core {
	servers := strings.Split("abcdefghijklmnopqrstuvwx", "")
	return New(Config{Servers: servers, Keepalive: 30 * time.Second, Driver: nullDriver{}, HandleEvent: func(Event) {}, Random: rand.New(rand.NewPCG(1, 2))})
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

// newPhoneWithSuspectedConnection returns a phone whose probe times out at time 0.
func newPhoneWithSuspectedConnection(state probe) *Core {
	core := newPhoneWithManyServers()
	core.Poll(0)
	silent := core.connections[0]
	silent.HandleOpen()
	silent.HandleData(0, (&wire.Welcome{ShardCount: 1, Roles: wire.RoleIngress | wire.RoleEgress}).Append(nil))
	silent.probe = state
	silent.probe.state = probeSuspected
	return core
}

func TestSuspectedConnectionRacesAsManyDialsAsItsDelayPermits(t *testing.T) {
	for _, test := range []struct {
		probe             probe
		expectedDialCount int
	}{
		{probe{answerDelay: 20 * time.Millisecond}, 5},
		{probe{answerDelay: 300 * time.Millisecond}, 2},
		{probe{isServerCongested: true}, 2},
	} {
		if count := countDialsWithinMaxPause(newPhoneWithSuspectedConnection(test.probe)); count != test.expectedDialCount {
			t.Errorf("%+v: %d dials, expected %d", test.probe, count, test.expectedDialCount)
		}
	}
}

func countDialsWithinMaxPause(core *Core) int {
	pollUntil(core, failover.MaxPause-failover.ProbePingDelay-failover.ProbePingTimeout)
	return len(core.connections) - 1
}

// The phone's order of servers starts with those of its lost zone, which are a third of all.
func TestSuspectedConnectionPassesAWholeLostZone(t *testing.T) {
	core := newPhoneWithSuspectedConnection(probe{})
	dialCount, silentCount := countDialsWithinMaxPause(core), len(core.selector.servers)/3
	knownbug.Expect(t, "K41", dialCount < silentCount, "%d dials within %s, against %d silent servers", dialCount, failover.MaxPause, silentCount)
}

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

func configureThreeHosts(config *Config) {
	configureSaves(broker.SaveAll)(config)
	config.HostCount, config.BrokerCount = 3, 3
}

// startHostWithWrongClock follows a shutdown.
func (s *Simulation) startHostWithWrongClock(host []*node, clockError time.Duration) {
	s.world.WallClockErrors = make(map[string]time.Duration)
	for _, n := range host {
		s.world.WallClockErrors[n.info.Address] = clockError
		n.start()
	}
	s.runFor(3 * time.Second)
}

func (s *Simulation) checkAgreedClock(name string, reading clustertime.Time) {
	clockError := time.Duration(reading.GetAgreedUnixMicro()-s.world.GetUnixMicro()) * time.Microsecond
	if clockError.Abs() > time.Second {
		s.abortf("the agreed wall clock of %s has the error %s, expected at most 1s", name, clockError)
	}
}

const offerTopic = "offer/1"

// saveOffers leaves an offline session two messages, whose payloads are their expiry intervals, and shuts down.
func (s *Simulation) saveOffers() {
	earlier := s.startSessionReader(offerTopic)
	s.runFor(time.Second)
	earlier.disconnect()
	s.runFor(time.Second)
	for _, seconds := range []string{"2", "600"} {
		s.publishFromNewClient(&producer.Request{
			Topic: []byte(offerTopic), Payload: []byte(seconds),
			Headers: wire.Headers(nil).Add(wire.MessageExpiryHeader, seconds),
		})
	}
	s.shutDown()
}

// resumeOffersWithWrongClock follows saveOffers, and returns the payloads that the session gets.
func (s *Simulation) resumeOffersWithWrongClock(clockError time.Duration, isThirdHostLater bool) (received []string) {
	first, absent := s.getGateway(0).listHostNodes(), []*node(nil)
	s.startHostWithWrongClock(first, clockError)
	if isThirdHostLater {
		isOther := func(n *node) bool { return !slices.Contains(first, n) }
		absent = s.nodes[slices.IndexFunc(s.nodes, isOther)].listHostNodes()
	}
	s.startAllNodes(time.Second, slices.Concat(first, absent)...)
	for attempt := 0; len(received) == 0 && attempt < 30; attempt++ {
		resumed := s.startSessionReader(offerTopic)
		s.runFor(3 * time.Second)
		received = resumed.byTopic[offerTopic]
	}
	for _, n := range absent {
		n.start()
	}
	return received
}

// The session's gateway is on the host that starts first, and the session resumes as soon as that accepts it.
func TestOneWrongWallClockAtAStartExpiresNoSavedMessage(t *testing.T) {
	for _, test := range []struct {
		clockError       time.Duration
		isThirdHostLater bool
	}{{time.Hour, false}, {time.Hour, true}, {-time.Hour, false}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			testScenario(t, configureThreeHosts, func(s *Simulation) {
				s.saveOffers()
				received := s.resumeOffersWithWrongClock(test.clockError, test.isThirdHostLater)
				if !slices.Equal(received, []string{"600"}) {
					s.abortf("the session got the messages with the intervals %v, expected only 600", received)
				}
			})
		})
	}
}

func TestAgreedWallClockReachesAnEarlyClientAndOutlastsLaterSteps(t *testing.T) {
	testScenario(t, configureThreeHosts, func(s *Simulation) {
		s.shutDown()
		first := s.getGateway(0).listHostNodes()
		s.startHostWithWrongClock(first, time.Hour)
		process := s.world.StartProcess("early")
		early := &client{sim: s, process: process}
		early.sockets.process, process.Machine = process, early
		var latest clustertime.Time
		early.core = clientcore.New(clientcore.Config{
			Driver: &early.sockets, HandleEvent: func(clientcore.Event) {}, Random: s.random,
			Servers:            listAddresses(s.getGateway(0)),
			ObserveClusterTime: func(reading clustertime.Time) { latest = reading },
		})
		process.Call(func() { _, _ = early.core.Publish(process.Clock.Now, &producer.Request{Topic: []byte("early")}) })
		if !s.runUntil(livenessTimeout, func() bool { return !latest.IsZero() }) {
			s.abortf("the client has not connected to the first host")
		}
		s.startAllNodes(0, first...)
		s.runUntil(livenessTimeout, func() bool { return first[0].process.Clock.GetClusterTime().Correction != 0 })
		if s.runFor(10 * time.Millisecond); latest.Correction != -time.Hour {
			s.abortf("the client has the correction %s, expected -1h", latest.Correction)
		}
		process.Kill()
		s.waitUntilRepaired()
		for _, n := range s.nodes {
			n.process.StepWallClock(5 * time.Hour)
			s.world.WallClockErrors[n.info.Address] += 5 * time.Hour
		}
		s.runFor(time.Second)
		for _, n := range s.getGateway(1).listHostNodes() {
			n.crash(false)
			n.start()
		}
		s.waitUntilRepaired()
		for _, n := range s.nodes {
			n.process.Call(func() {})
			s.checkAgreedClock(n.info.Name, n.process.Clock.GetClusterTime())
		}
	})
}

// Each gateway in turn has the wrong clock, so one of them is the publisher's.
func TestPublishersWrongWallClockShiftsNoExpiryAcrossAStop(t *testing.T) {
	for _, clockError := range []time.Duration{-time.Hour, time.Hour} {
		for index := range 2 {
			t.Run(fmt.Sprint(clockError, index), func(t *testing.T) {
				testScenario(t, configureThreeHosts, func(s *Simulation) {
					s.world.WallClockErrors = make(map[string]time.Duration)
					for _, n := range s.getGateway(index).listHostNodes() {
						n.process.StepWallClock(clockError)
						s.world.WallClockErrors[n.info.Address] = clockError
					}
					s.saveOffers()
					if received := s.resumeOffersWithWrongClock(0, false); !slices.Equal(received, []string{"600"}) {
						s.abortf("the session got the messages with the intervals %v, expected only 600", received)
					}
				})
			})
		}
	}
}

func TestSlowWallClockOfOneOfTwoStartedHostsDelaysNoExpiry(t *testing.T) {
	testScenario(t, configureThreeHosts, func(s *Simulation) {
		s.saveOffers()
		received := s.resumeOffersWithWrongClock(-time.Hour, true)
		knownbug.Expect(t, "HOS9-3b", slices.Contains(received, "2"), "the session got the intervals %v", received)
	})
}

// A gateway of the previous release has the same cluster time as the others, without the correction.
func TestPreviousReleaseDropsNoSavedMessageAfterAStartWithAWrongClock(t *testing.T) {
	testScenario(t, configureThreeHosts, func(s *Simulation) {
		clock := &s.getGateway(1).process.Clock
		content := wire.Content{
			UnixMicro: clock.UnixMicro, Headers: wire.Headers(nil).Add(wire.MessageExpiryHeader, "600"),
		}
		content.StartExpiry(clock.GetClusterTime())
		s.saveOffers()
		s.resumeOffersWithWrongClock(time.Hour, false)
		clock = &s.getGateway(1).process.Clock
		now := clock.GetClusterTime()
		now.Correction = 0
		age := content.ComputeExpiryAge(now, clock.UnixMicro)
		knownbug.Expect(t, "HOS9-3c", age > 600*time.Second, "the age without the correction is %s", age)
	})
}

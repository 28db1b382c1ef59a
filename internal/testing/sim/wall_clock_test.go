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

// The session's gateway is on the host that starts first, and the session resumes as soon as that accepts it.
func TestOneWrongWallClockAtAStartExpiresNoSavedMessage(t *testing.T) {
	for _, test := range []struct {
		clockError       time.Duration
		isThirdHostLater bool
	}{{time.Hour, false}, {time.Hour, true}, {-time.Hour, false}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			testScenario(t, configureThreeHosts, func(s *Simulation) {
				const topic = "offer/1"
				earlier := s.startSessionReader(topic)
				s.runFor(time.Second)
				earlier.disconnect()
				s.runFor(time.Second)
				for _, seconds := range []string{"2", "600"} {
					s.publishFromNewClient(&producer.Request{
						Topic: []byte(topic), Payload: []byte(seconds),
						Headers: wire.Headers(nil).Add(wire.MessageExpiryHeader, seconds),
					})
				}
				s.shutDown()
				first, absent := s.getGateway(0).listHostNodes(), []*node(nil)
				s.startHostWithWrongClock(first, test.clockError)
				if test.isThirdHostLater {
					isOther := func(n *node) bool { return !slices.Contains(first, n) }
					absent = s.nodes[slices.IndexFunc(s.nodes, isOther)].listHostNodes()
				}
				s.startAllNodes(time.Second, slices.Concat(first, absent)...)
				var received []string
				for attempt := 0; len(received) == 0 && attempt < 30; attempt++ {
					resumed := s.startSessionReader(topic)
					s.runFor(3 * time.Second)
					received = resumed.byTopic[topic]
				}
				if !slices.Equal(received, []string{"600"}) {
					s.abortf("the session got the messages with the intervals %v, expected only 600", received)
				}
				for _, n := range absent {
					n.start()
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

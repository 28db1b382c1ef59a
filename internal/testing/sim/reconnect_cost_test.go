package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/testing/sim/mqttclient"
	"github.com/hivelane/hivelane/internal/testing/sim/mqttmodel"
	"github.com/hivelane/hivelane/internal/wire"
)

func (s *Simulation) countCommittedEntries() (count uint64) {
	for _, n := range s.selectNodes(wire.RoleBroker) {
		count += n.engine.Broker.GetStatistics().CommittedEntryCount
	}
	return count / uint64(s.config.ReplicaCount)
}

// A reconnect needs a read of the session, the claim and the new will. A third of these phones return before the proof
// of the exit, and also send notices.
func TestReconnectAfterAGatewaysDeathTakesFewLogEntries(t *testing.T) {
	measureReconnectEntries(t, false, func(entryCount float64) {
		if entryCount > maxReconnectEntryCount {
			t.Errorf("%.1f log entries per reconnect, expected at most %d", entryCount, maxReconnectEntryCount)
		}
	})
}

func TestReconnectAfterAGatewaysPowerCutTakesFewLogEntries(t *testing.T) {
	measureReconnectEntries(t, true, func(entryCount float64) {
		knownbug.Expect(t, "UNL-43", entryCount > maxReconnectEntryCount, "%.1f log entries per reconnect", entryCount)
	})
}

const maxReconnectEntryCount = 5

// measureReconnectEntries crashes a gateway, with isSilent by a power cut, and calls check with the entries per phone.
func measureReconnectEntries(t *testing.T, isSilent bool, check func(entryCount float64)) {
	const phoneCount = 200
	testLoad(t, func(config *Config) { config.ShardCount = 8 }, loadProfile{}, func(g *loadGenerator) {
		s, killed, survivor := g.sim, g.sim.getGateway(0), g.sim.getGateway(1)
		environment := &mqttclient.Environment{World: s.world, Random: s.random, Gateways: listAddresses(killed)}
		var phones []*mqttclient.Client
		for index := range phoneCount {
			id := fmt.Sprint("phone-", index)
			phones = append(phones, mqttclient.New(environment, mqttclient.Options{
				ID: id, IsVersion5: true, SessionExpiry: time.Hour, KeepAlive: 30 * time.Second,
				ConnectTimeout: 5 * time.Second, MaxOfflineDuration: time.Second,
				Will: &mqttmodel.Packet{Topic: "status/" + id, QoS: 1}, WillDelay: time.Minute,
				Filters: []mqttmodel.Filter{{Text: "commands/" + id, QoS: 1}},
			}))
		}
		waitForPhones := func(gateway *node) {
			isAbsent := func(c *mqttclient.Client) bool { return !c.IsIdle() || c.GetGateway() != gateway.info.Address }
			if !s.pollUntil(time.Minute, func() bool { return !slices.ContainsFunc(phones, isAbsent) }) {
				s.abortf("a phone is not connected to %s", gateway.info.Name)
			}
		}
		waitForPhones(killed)
		s.runFor(5 * time.Second)
		initialCount := s.countCommittedEntries()
		environment.Gateways = listAddresses(survivor)
		killed.crash(isSilent)
		waitForPhones(survivor)
		check(float64(s.countCommittedEntries()-initialCount) / phoneCount)
	})
}

package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func drawFullStartConfig(seed uint64) Config {
	random, config := rand.New(rand.NewPCG(seed, 3)), NewDefaultConfig(seed)
	config.Broker.Save = drawSaveConfig(random)
	config.Broker.MemoryLimitBytes, config.Broker.TopicQuotaBytes = 16<<20, 16<<20
	config.BrokerCount, config.ShardCount = 3+random.IntN(3), chooseOne(random, 4, 8, 16)
	config.Retention = chooseOne(random, time.Minute, 10*time.Minute)
	config.CatalogDelay = chooseOne(random, time.Millisecond, 100*time.Millisecond)
	return config
}

// startFromSlowDisks starts the cluster on disks that need up to two windows of a minute. It returns the broker that
// has yet to read its states, or that stays absent after a shutdown.
func (s *Simulation) startFromSlowDisks(isPowerCut bool) (late *node) {
	brokers := s.selectNodes(wire.RoleBroker)
	if s.random.IntN(2) == 0 {
		late = chooseOne(s.random, brokers...)
	}
	loadDuration := chooseOne(s.random, 2*time.Second, 20*time.Second, 90*time.Second)
	for _, n := range brokers {
		seconds := (loadDuration + s.world.DrawDuration(loadDuration/2)).Seconds()
		n.disk.bytesPerSecond = int(float64(s.config.Broker.MemoryLimitBytes) / seconds)
		if n != late || s.random.IntN(2) == 0 || isPowerCut {
			n.startProcess()
		}
		if n != late {
			s.world.Schedule(s.world.DrawDuration(loadDuration/8), func() { n.process.Call(n.startEngine) })
		}
	}
	s.startAllNodes(time.Second, brokers...)
	s.runFor(loadDuration / 8)
	if isPowerCut && late != nil {
		s.runFor(control.AbsentBrokerTimeout)
	}
	s.expectPublishWithin(15 * time.Second)
	return late
}

// finishLateStart takes a result of startFromSlowDisks.
func (s *Simulation) finishLateStart(late *node) {
	switch {
	case late == nil:
	case late.process.IsDead():
		late.start()
	default:
		late.process.Call(late.startEngine)
	}
	s.runFor(time.Second)
}

// runFullStart stops nearly full brokers once or twice, or cuts their power. The cluster must then serve every message
// and accept publishes.
func (s *Simulation) runFullStart() {
	const topicCount, messageCount = 24, 3
	s.waitUntilRepaired()
	s.runFor(time.Second)
	for index := range topicCount {
		s.idleTopics = append(s.idleTopics, fmt.Sprint("inbox/", index))
	}
	payloadBytes, flags := chooseOne(s.random, 200, 2000, 20_000), chooseOne(s.random, 0, 0, wire.PublishRetain)
	percent, heads := int64(64+s.random.IntN(11)), map[string]wire.Position{}
	for round := range int64(messageCount) {
		s.fillBrokers(percent*(round+1)/messageCount, payloadBytes, flags)
		for _, name := range s.idleTopics {
			heads[name] = s.mustPublish(s.clients[0], name)
		}
	}
	var late *node
	isPowerCut := s.config.Broker.Save.Mode == broker.SaveAll && s.config.Seed%3 == 0
	shutdownCount := 1 + s.random.IntN(2)
	if isPowerCut {
		s.runFor(oneDiskLoss)
		s.stopAllNodes(false)
		late, shutdownCount = s.startFromSlowDisks(true), 0
	}
	for range shutdownCount {
		s.finishLateStart(late)
		if estimate, isFull := s.estimateStart(); isFull {
			s.logger.Info("the shutdown is refused", "percent", estimate)
			break
		}
		s.limitDiskRates(0)
		s.shutDown()
		late = s.startFromSlowDisks(false)
		s.runFor(s.world.DrawDuration(10 * time.Second))
	}
	if restarted := chooseOne(s.random, s.listRunningNodes(wire.RoleBroker)...); late == nil && s.random.IntN(2) == 0 {
		restarted.crash(false)
		restarted.start()
	}
	var readers []*subscription
	for _, name := range s.idleTopics {
		readers = append(readers, s.clients[1].subscribe(subscribeRequest{topic: name, start: wire.StartEarliest}))
	}
	isWaiting := func(reader *subscription) bool {
		return !reader.isClosed && reader.cursor.Before(heads[reader.topic])
	}
	// The saves share the slow disks with the load.
	s.pollUntil(3*livenessTimeout, func() bool { return !slices.ContainsFunc(readers, isWaiting) })
	for _, reader := range readers {
		if reader.messageCount != messageCount {
			s.abortf("topic %q has %d messages and the gaps %v, expected %d messages",
				reader.topic, reader.messageCount, reader.gapReasons, messageCount)
		}
	}
	s.finishLateStart(late)
	s.limitDiskRates(0)
	s.waitUntilRepaired()
	for _, name := range s.idleTopics {
		s.mustPublish(s.clients[2], name)
	}
	s.checkLiveness()
}

func TestSeedsWithFullBrokersAndSlowDisks(t *testing.T) {
	runSeedsWith(t, *seedCount/40, (*Simulation).runFullStart, drawFullStartConfig)
}

func addSlowShutdowns(config Config) Config {
	config = addShutdowns(config)
	config.MaxLoadDuration = 20 * time.Second
	return config
}

func TestSeedsWithShutdownsAndSlowDisks(t *testing.T) {
	runSeeds(t, *seedCount/30, func(seed uint64) Config { return addSlowShutdowns(DrawConfig(seed)) })
}

func TestMQTTSeedsWithShutdownsAndSlowDisks(t *testing.T) {
	runSeeds(t, *mqttSeedCount/60, func(seed uint64) Config { return addSlowShutdowns(DrawMQTTConfig(seed)) })
}

package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/sim/mqttclient"
	"github.com/hivelane/hivelane/internal/testing/sim/mqttmodel"
)

// largeMQTTPayloadBytes exceeds the Maximum Packet Size of some clients.
const largeMQTTPayloadBytes = 300

// MQTTConfig describes the MQTT clients of a simulation. The zero value has none.
type MQTTConfig struct {
	ClientCount, TopicCount int
	// ActionInterval is the mean time between two actions of any client. With ChurnProbability, an action is one of
	// ChurnKinds. Otherwise it is a burst of publishes.
	ActionInterval   time.Duration
	ChurnProbability float64
	ChurnKinds       []ChurnKind
	// FaultProbability is the chance that a fault starts during such an action, or shortly before it.
	FaultProbability float64
	// WillProbability applies to each client, and WillTopicProbability to each burst of a client with a will.
	WillProbability, WillTopicProbability float64
	// These apply to each publish.
	RetainProbability, CounterProbability, ExpiryProbability float64
	// LatestOnlyProbability is the chance that an MQTT 5 filter below QoS 2 has delivery=latest, and LatestOnlyRule is
	// that of mqttmodel.History. Both exclude IsUpgrading.
	LatestOnlyProbability float64
	LatestOnlyRule        string
	// IdleDuration passes between the last action and the check.
	IdleDuration time.Duration
}

// DrawMQTTConfig returns the Config of a seed with MQTT clients. In a quarter of the seeds only their connections
// break, since the model's rules are strictest while the cluster has no fault.
func DrawMQTTConfig(seed uint64) Config {
	random := rand.New(rand.NewPCG(seed, 3))
	c := NewDefaultConfig(seed)
	c.ShardCount, c.BrokerCount, c.GatewayCount = chooseOne(random, 1, 2, 4, 6), 3+random.IntN(3), 2+random.IntN(2)
	c.Retention = chooseOne(random, 4*time.Second, 10*time.Minute, 10*time.Minute)
	c.Network.SplitProbability = chooseOne(random, 0, 0.05, 0.4)
	c.Network.Jitter = chooseOne(random, 100*time.Microsecond, 100*time.Microsecond, 2*time.Millisecond)
	c.ClientCount, c.TopicCount, c.ActionInterval = 1, 2, 500*time.Millisecond
	c.FaultPhase = chooseOne(random, 8*time.Second, 16*time.Second)
	c.MQTT = MQTTConfig{
		ClientCount: 2 + random.IntN(5), TopicCount: 1 + random.IntN(6),
		ActionInterval:    c.FaultPhase / time.Duration(chooseOne(random, 60, 250, 600)),
		ChurnProbability:  chooseOne(random, 0.05, 0.2, 0.5),
		RetainProbability: chooseOne(random, 0, 0.05, 0.4), CounterProbability: chooseOne(random, 0, 0, 0.3, 1),
		ExpiryProbability: chooseOne(random, 0, 0, 0.2), IdleDuration: chooseOne(random, 0, 0, 0, 20*time.Second),
	}
	c.MQTT.WillProbability, c.MQTT.WillTopicProbability = chooseOne(random, 0, 0.5, 1), chooseOne(random, 0.1, 0.6)
	c.MQTT.ChurnKinds = []ChurnKind{chooseOne(random, allChurnKinds...)}
	for _, kind := range allChurnKinds {
		c.MQTT.ChurnKinds = append(c.MQTT.ChurnKinds, slices.Repeat([]ChurnKind{kind}, chooseOne(random, 0, 1, 3))...)
	}
	c.IsUpgrading = seed%7 == 0
	if seed%4 != 0 {
		drawMQTTFaults(random, &c)
	}
	return c
}

func drawMQTTFaults(random *rand.Rand, c *Config) {
	c.FaultInterval = chooseOne(random, 400*time.Millisecond, 1500*time.Millisecond, 5*time.Second)
	c.MaxFaultDuration = chooseOne(random, 600*time.Millisecond, 2*time.Second, 6*time.Second, 20*time.Second)
	c.FaultKinds = []FaultKind{chooseOne(random, FaultKill, FaultPause, FaultPause, FaultIsolate, FaultStopGateway)}
	// A single kind of fault more often meets the same client twice, or in each step of a handshake.
	if random.IntN(2) == 0 {
		for _, kind := range allFaultKinds {
			c.FaultKinds = append(c.FaultKinds, slices.Repeat([]FaultKind{kind}, chooseOne(random, 0, 0, 0, 1))...)
		}
	}
	c.CombinedCount, c.TriggerProbability = chooseOne(random, 0, 0, 2), chooseOne(random, 0, 0, 0.02)
	c.MQTT.FaultProbability = chooseOne(random, 0, 0.05, 0.3)
	switch random.IntN(16) {
	case 0:
		c.ReplicaCount, c.BrokerCount = 5, 5+random.IntN(2)
	case 1:
		// Faults that outlast the records of sessions, wills and producers.
		c.MaxFaultDuration, c.FaultInterval = 4*time.Minute, 5*time.Second
	case 2, 3:
		c.PermitLoss, c.FaultKinds = true, append(c.FaultKinds, FaultKill, FaultKill, FaultKill)
	}
	if random.IntN(2) == 0 {
		c.Controller = control.Options{RepairDelay: 500 * time.Millisecond, MassFailureDelay: 2 * time.Second}
	}
	if c.Seed%5 == 0 {
		drawHosts(c)
	}
}

func (s *Simulation) drawMQTTOptions(clientID, willTopic string) mqttclient.Options {
	random := s.random
	o := mqttclient.Options{
		ID: clientID, IsVersion5: random.IntN(3) > 0,
		SessionExpiry:    chooseOne(random, 0, gateway.DefaultMaxSessionExpiry, gateway.DefaultMaxSessionExpiry),
		KeepAlive:        chooseOne(random, 2*time.Second, 5*time.Second, 30*time.Second),
		ConnectTimeout:   chooseOne(random, time.Second, 5*time.Second),
		AlwaysSubscribes: random.IntN(4) == 0, KeepsPublishes: random.IntN(2) == 0,
		MaxHandlerDuration:        chooseOne(random, 0, 0, 5*time.Millisecond, 60*time.Millisecond),
		MaxOfflineDuration:        chooseOne(random, time.Second, 12*time.Second),
		HandshakeBreakProbability: chooseOne(random, 0, 0.2, 0.5),
	}
	o.Pipelines = o.KeepsPublishes && random.IntN(2) == 0
	if random.Float64() < s.config.MQTT.WillProbability {
		o.Will = &mqttmodel.Packet{Topic: willTopic, QoS: uint8(random.IntN(3)), Retain: random.IntN(2) == 0}
	}
	if o.IsVersion5 {
		o.SessionExpiry = chooseOne(random, 0, 2*time.Second, time.Hour, time.Hour, time.Hour)
		o.ReceiveMaximum = chooseOne[uint16](random, 0, 1, 2, 8)
		o.WillDelay = chooseOne(random, 0, time.Second, 3*time.Second)
		o.MaximumPacketSize = chooseOne[uint32](random, 0, 0, 0, largeMQTTPayloadBytes-1)
		o.TopicAliasMaximum = chooseOne[uint16](random, 0, 0, 2, 16)
		o.HasPositions, o.HasSubscriptionIDs = random.IntN(2) == 0, random.IntN(2) == 0
	}
	for _, text := range s.drawMQTTFilters(o.HasSubscriptionIDs) {
		filter := mqttmodel.Filter{Text: text, QoS: uint8(random.IntN(3))}
		if o.IsVersion5 {
			filter.RetainHandling, filter.NoLocal = chooseOne[uint8](random, 0, 0, 1, 1, 2), random.IntN(8) == 0
		}
		if probability := s.config.MQTT.LatestOnlyProbability; probability > 0 && o.IsVersion5 && filter.QoS < 2 {
			filter.IsLatestRequested = random.Float64() < probability
		}
		o.Filters = append(o.Filters, filter)
	}
	return o
}

// drawMQTTFilters returns at least one filter. Nothing publishes to or observes the topics below "idle", so the
// brokers forget them unless a session pins them.
func (s *Simulation) drawMQTTFilters(mayOverlap bool) []string {
	exactTopics := slices.Clone(s.mqtt.topics)
	candidates := chooseOne(s.random, exactTopics, exactTopics, []string{"ride/#"}, []string{"ride/0/+", "ride/1/#"},
		[]string{"ride/0/0", "ride/1/+", "ride/0/1"})
	candidates = append(candidates, chooseOne(s.random, "status/+", "status/0"))
	if mayOverlap {
		candidates = append(candidates, "ride/+/0")
	}
	candidates = append(candidates, chooseOne(s.random, "idle/topic", "idle/topic/+"))
	return slices.DeleteFunc(candidates, func(text string) bool { return text != candidates[0] && s.random.IntN(2) == 0 })
}

package sim

import (
	"time"

	"github.com/hivelane/hivelane/internal/testing/sim/mqttclient"
	"github.com/hivelane/hivelane/internal/testing/sim/mqttmodel"
)

// ChurnKind is an action of an MQTT client that changes a subscription or ends a connection.
type ChurnKind string

// The kinds of churn.
const (
	ChurnSubscription ChurnKind = "subscription"
	ChurnBreak        ChurnKind = "break"
	// ChurnBreakInRequest and ChurnBreakInBurst break the connection at some byte of a request or of its answer.
	ChurnBreakInRequest ChurnKind = "break-in-request"
	ChurnBreakInBurst   ChurnKind = "break-in-burst"
	// ChurnDisconnect sends a DISCONNECT, often behind requests that have no answer yet.
	ChurnDisconnect ChurnKind = "disconnect"
)

var allChurnKinds = []ChurnKind{ChurnSubscription, ChurnBreak, ChurnBreakInRequest, ChurnBreakInBurst, ChurnDisconnect}

// runMQTTAction runs one action of a random client, and schedules the next.
func (s *Simulation) runMQTTAction() {
	if !s.workload.isRunning {
		return
	}
	config := &s.config.MQTT
	s.world.Schedule(s.drawSlowingInterval(config.ActionInterval), s.runMQTTAction)
	c := chooseOne(s.random, s.mqtt.clients...)
	switch {
	case s.random.Float64() >= config.ChurnProbability:
		s.publishMQTTBurst(c)
	case s.random.Float64() < config.FaultProbability && s.canTriggerFault():
		s.aimFault(c.GetGateway())
		delay := s.world.DrawDuration(chooseOne(s.random, 0, 2*time.Millisecond, 50*time.Millisecond))
		s.faults.activeCount++
		s.world.Schedule(delay, func() {
			s.faults.activeCount--
			s.runChurn(c)
		})
	default:
		s.runChurn(c)
	}
}

func (s *Simulation) runChurn(c *mqttclient.Client) {
	switch chooseOne(s.random, s.config.MQTT.ChurnKinds...) {
	case ChurnSubscription:
		c.ChangeSubscription()
	case ChurnBreak:
		if s.random.IntN(2) == 0 {
			s.publishMQTTBurst(c)
		}
		c.Break(0)
	case ChurnBreakInRequest:
		c.Break(s.random.IntN(100))
		c.ChangeSubscription()
	case ChurnBreakInBurst:
		c.Break(s.random.IntN(300))
		s.publishMQTTBurst(c)
	case ChurnDisconnect:
		if s.random.IntN(4) == 0 {
			c.ChangeSubscription()
		}
		if s.random.IntN(2) == 0 {
			s.publishMQTTBurst(c)
		}
		c.Disconnect()
	}
	if s.random.IntN(25) == 0 {
		c.RequestCleanStart()
	}
}

func (s *Simulation) publishMQTTBurst(c *mqttclient.Client) {
	topics := s.mqtt.topics
	// The minimum of two draws leaves the last topics idle for long periods.
	topic := topics[min(s.random.IntN(len(topics)), s.random.IntN(len(topics)))]
	if c.Will != nil && s.random.Float64() < s.config.MQTT.WillTopicProbability {
		topic = c.Will.Topic
	}
	for range chooseOne(s.random, 1, 1, 1, 2, 5) {
		publish := mqttmodel.Packet{
			Topic: topic, QoS: uint8(s.random.IntN(3)), Retain: s.random.Float64() < s.config.MQTT.RetainProbability,
			HasCounter: c.IsVersion5 && s.random.Float64() < s.config.MQTT.CounterProbability,
		}
		payloadBytes := chooseOne(s.random, 1, 1, 1, 1, 1, 1, 1, 1, 1, largeMQTTPayloadBytes)
		if c.IsVersion5 && s.random.Float64() < s.config.MQTT.ExpiryProbability {
			publish.Expiry = chooseOne(s.random, time.Second, 3*time.Second)
		}
		if publish.Retain && s.random.IntN(10) == 0 {
			payloadBytes, publish.Expiry = 0, 0
		}
		c.Publish(publish, payloadBytes)
	}
}

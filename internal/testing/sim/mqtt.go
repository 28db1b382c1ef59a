package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/testing/sim/mqttclient"
	"github.com/hivelane/hivelane/internal/testing/sim/mqttmodel"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxReportedViolationCount keeps the consequences of a violation from hiding it.
const maxReportedViolationCount = 3

// mqttWorkload is a simulation's MQTT clients, and the history by which package mqttmodel judges them.
type mqttWorkload struct {
	history mqttmodel.History
	clients []*mqttclient.Client
	// topics are those of the random publishes. Each will has another one.
	topics []string
	// unstableAt is the last time at which the cluster had a fault or had not recovered from one.
	unstableAt time.Duration
}

// topicObserver is the SDK subscription that fills a topic's Log.
type topicObserver struct {
	sim         *Simulation
	log         mqttmodel.Log
	isConfirmed bool
}

func (o *topicObserver) handleEvent(event *clientcore.Event) {
	var content wire.Content
	switch {
	case event.Kind == clientcore.EventSubscribed:
		o.isConfirmed = true
	case event.Kind == clientcore.EventGap:
		o.log.HasGap, o.log.LastGapAt = true, o.sim.world.Now()
		o.sim.logger.Info("observed gap", "topic", o.log.Topic, "reason", event.Reason)
	case event.Kind == clientcore.EventMessage && content.Decode(event.Content) == nil:
		entry := mqttmodel.Entry{Position: event.Position, Payload: string(content.Payload), ObservedAt: o.sim.world.Now()}
		o.log.Entries = append(o.log.Entries, entry)
		o.sim.logger.Info("observed", "topic", o.log.Topic, "position", entry.Position,
			"payload", fmt.Sprintf("%.20s", entry.Payload))
	default:
		o.sim.failf("the observer of topic %q has failed: %v", o.log.Topic, event.Err)
	}
}

// observeTopics returns once every later publish to one of topics reaches the history.
func (s *Simulation) observeTopics(topics []string) {
	c := s.newClient(s.selectNodes(wire.RoleEgress)...)
	for _, topic := range topics {
		observer := &topicObserver{sim: s, log: mqttmodel.Log{Topic: topic}}
		s.mqtt.history.Logs = append(s.mqtt.history.Logs, &observer.log)
		c.process.Call(func() {
			if _, err := c.core.Subscribe(topic, wire.StartNext, wire.Position{}, observer); err != nil {
				s.failf("observe topic %q: %v", topic, err)
			}
		})
		if !s.runUntil(livenessTimeout, func() bool { return observer.isConfirmed }) {
			s.abortf("liveness: the observer of topic %q is not confirmed after %s", topic, livenessTimeout)
		}
	}
}

// listMQTTRules returns the rules that gateways know. The brokers need none for a rule as long as the window.
func (s *Simulation) listMQTTRules() []wire.RetentionRule {
	if s.config.MQTT.LatestOnlyRule == "" {
		return nil
	}
	return []wire.RetentionRule{
		{Filter: s.config.MQTT.LatestOnlyRule, Retention: s.config.Retention, IsMQTTLatestOnly: true},
	}
}

// startMQTTClients requires a repaired cluster.
func (s *Simulation) startMQTTClients() {
	network := &s.config.Network
	s.mqtt = &mqttWorkload{history: mqttmodel.History{
		Retention: s.config.Retention, MaxDelay: network.Latency + network.Jitter + time.Millisecond,
		LatestOnlyRule: s.config.MQTT.LatestOnlyRule,
	}}
	environment := &mqttclient.Environment{World: s.world, Random: s.random}
	if s.logOutput != nil {
		environment.Log = s.writeLogLine
	}
	for _, n := range s.selectNodes(wire.RoleIngress) {
		environment.Gateways = append(environment.Gateways, n.info.Address)
	}
	for index := range s.config.MQTT.TopicCount {
		s.mqtt.topics = append(s.mqtt.topics, fmt.Sprintf("ride/%d/%d", index%2, index/2))
	}
	var willTopics []string
	for index := range s.config.MQTT.ClientCount {
		willTopics = append(willTopics, fmt.Sprintf("status/%d", index))
	}
	s.observeTopics(append(willTopics, s.mqtt.topics...))
	for index, willTopic := range willTopics {
		options := s.drawMQTTOptions(fmt.Sprintf("phone-%d", index), willTopic)
		s.logger.Info("MQTT client", "options", fmt.Sprintf("%+v", options))
		c := mqttclient.New(environment, options)
		s.mqtt.clients = append(s.mqtt.clients, c)
		s.mqtt.history.Clients = append(s.mqtt.history.Clients, c.GetRecord())
	}
	s.watchRecovery()
}

// checkMQTTClients requires that the faults have ended. It lets the clients settle, and then judges the whole run.
func (s *Simulation) checkMQTTClients() {
	for _, c := range s.mqtt.clients {
		c.Settle()
	}
	// A will that is published by mistake can be as late as a dead gateway's.
	s.runFor(s.config.MQTT.IdleDuration)
	s.waitUntilMQTTConforms()
	// A subscription that has silently ended shows only at a further message.
	for _, topic := range s.mqtt.topics {
		chooseOne(s.random, s.mqtt.clients...).Publish(mqttmodel.Packet{Topic: topic, QoS: 2}, 1)
	}
	s.waitUntilMQTTConforms()
}

// waitUntilMQTTConforms fails unless every client becomes idle and the model finds nothing wrong or outstanding.
func (s *Simulation) waitUntilMQTTConforms() {
	deadline := s.world.Now() + livenessTimeout
	for interval := 100 * time.Millisecond; ; interval += interval / 2 {
		s.runFor(interval)
		var failures []string
		for _, violation := range mqttmodel.Check(&s.mqtt.history, s.world.Now()) {
			failures = append(failures, violation.String())
		}
		for _, c := range s.mqtt.clients {
			if !c.IsIdle() {
				failures = append(failures, fmt.Sprintf("liveness: %s is offline or has unanswered requests", c.ID))
			}
		}
		if len(failures) == 0 {
			return
		}
		if s.world.Now() > deadline {
			s.abortf("MQTT: %s", strings.Join(failures[:min(len(failures), maxReportedViolationCount)], "\n"))
		}
	}
}

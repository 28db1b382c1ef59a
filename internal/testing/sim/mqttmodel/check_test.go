package mqttmodel

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	testTopic     = "ride/1"
	testRetention = time.Minute
)

// script builds a History step by step. Each step takes a millisecond.
type script struct {
	History
	now time.Duration
	// driver publishes, and rider is the client under test.
	driver, rider *scriptedClient
	lastSerial    int
}

// scriptedClient appends to its latest connection.
type scriptedClient struct {
	*Connection
	script *script
	record Client
	// connect is the template of its CONNECT packets.
	connect Packet
}

func newScript() *script {
	s := &script{History: History{Retention: testRetention, MaxDelay: time.Millisecond, Logs: []*Log{{Topic: testTopic}}}}
	s.driver, s.rider = s.addClient("driver"), s.addClient("rider")
	s.driver.open(false)
	return s
}

func (s *script) addClient(id string) *scriptedClient {
	c := &scriptedClient{script: s, record: Client{ID: id}, connect: Packet{Type: Connect, SessionExpiry: time.Hour}}
	s.Clients = append(s.Clients, &c.record)
	return c
}

func (s *script) wait(duration time.Duration) { s.now += duration }

func (s *script) store(payloads ...string) {
	for _, payload := range payloads {
		s.wait(time.Millisecond)
		position := wire.Position{Epoch: 1, Sequence: uint64(len(s.Logs[0].Entries) + 1)}
		s.Logs[0].Entries = append(s.Logs[0].Entries, Entry{Position: position, Payload: payload, ObservedAt: s.now})
	}
}

// publish has the driver publish and the cluster store each payload at QoS 2.
func (s *script) publish(isRetained bool, payloads ...string) {
	for _, payload := range payloads {
		s.driver.sendPublish(Packet{ID: 1, QoS: 2, Payload: payload, Retain: isRetained})
		s.store(payload)
		s.driver.add(Received, Packet{Type: Pubrec, ID: 1})
	}
}

// missEntries replaces the observer's first entryCount entries by a gap.
func (s *script) missEntries(entryCount int) {
	s.Logs[0].Entries, s.Logs[0].HasGap = s.Logs[0].Entries[entryCount:], true
	s.Logs[0].LastGapAt = s.now
}

func (s *script) addFault(scope Scope) {
	s.Faults = append(s.Faults, &Fault{Scope: scope, StartedAt: s.now, EndedAt: s.now + time.Second})
}

func (c *scriptedClient) add(direction Direction, packet Packet) {
	c.script.wait(time.Millisecond)
	c.Transfers = append(c.Transfers, Transfer{Time: c.script.now, Direction: direction, Packet: &packet})
}

func (c *scriptedClient) open(isSessionPresent bool) {
	c.Connection = NewConnection("gateway", c.script.now)
	c.record.Connections = append(c.record.Connections, c.Connection)
	c.add(Sent, c.connect)
	c.add(Received, Packet{Type: Connack, SessionPresent: isSessionPresent})
	c.connect.Will = nil
}

func (c *scriptedClient) close() { c.ClosedAt, c.HasSentEnd = c.script.now, true }

func (c *scriptedClient) reopen(absence time.Duration, isSessionPresent bool) {
	c.close()
	c.script.wait(absence)
	c.open(isSessionPresent)
}

func (c *scriptedClient) openWithWill(delay time.Duration) {
	c.connect.Will, c.connect.WillDelay = &Packet{Type: Publish, Topic: testTopic, Payload: "will"}, delay
	c.open(false)
	c.subscribe("idle", 0)
}

func (c *scriptedClient) sendPublish(publish Packet) {
	c.script.lastSerial++
	publish.Type, publish.Topic, publish.Serial = Publish, testTopic, c.script.lastSerial
	c.add(Sent, publish)
}

func (c *scriptedClient) subscribe(filter string, qos uint8) {
	c.add(Sent, Packet{Type: Subscribe, ID: 9, Filters: []Filter{{Text: filter, QoS: qos}}})
	c.add(Received, Packet{Type: Suback, ID: 9})
}

func (c *scriptedClient) openAndSubscribe(qos uint8) {
	c.open(false)
	c.subscribe("ride/+", qos)
}

// receive adds the message's position, and no acknowledgment.
func (c *scriptedClient) receive(delivery Packet) {
	delivery.Type, delivery.Topic = Publish, testTopic
	for _, entry := range c.script.Logs[0].Entries {
		if entry.Payload == delivery.Payload {
			delivery.Positions = []wire.Position{entry.Position}
		}
	}
	c.add(Received, delivery)
}

func (c *scriptedClient) receiveAtQoS0(payloads ...string) {
	for _, payload := range payloads {
		c.receive(Packet{Payload: payload})
	}
}

func (c *scriptedClient) receiveNotice() {
	c.add(Received, Packet{Type: Publish, Notice: &Notice{Topic: "ride/+", Reason: "expired"}})
}

func choose[T any](isWrong bool, right, wrong T) T {
	if isWrong {
		return wrong
	}
	return right
}

// ruleCase has a history in two variants: one conforms, and one breaks only the expected rule.
type ruleCase struct {
	name     string
	expected Rule
	write    func(s *script, rider *scriptedClient, isWrong bool)
}

var publishCases = []ruleCase{
	{"an acknowledged publish is missing", RuleStored, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.open(false)
		rider.sendPublish(Packet{ID: 1, QoS: 1, Payload: "a"})
		s.store(choose(isWrong, []string{"a"}, nil)...)
		rider.add(Received, Packet{Type: Puback, ID: 1})
	}},
	{"a repetition is stored again", RuleStoredOnce, func(s *script, rider *scriptedClient, isWrong bool) {
		qos := choose[uint8](isWrong, 1, 2)
		rider.open(false)
		rider.sendPublish(Packet{ID: 1, QoS: qos, Payload: "a"})
		rider.reopen(time.Second, true)
		rider.sendPublish(Packet{ID: 1, QoS: qos, Payload: "a", Duplicate: true})
		s.store("a", "a")
		rider.close()
	}},
	{"an old connection's publish is late", RulePublishOrder, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.open(false)
		rider.sendPublish(Packet{Payload: "a"})
		rider.reopen(time.Second, false)
		rider.sendPublish(Packet{Payload: "b"})
		s.store(choose(isWrong, []string{"b"}, []string{"b", "a"})...)
	}},
	{"nobody has sent a stored message", RuleUnknownMessage, func(s *script, _ *scriptedClient, isWrong bool) {
		s.driver.sendPublish(Packet{Payload: "a"})
		s.store(choose(isWrong, []string{"a"}, []string{"a", "b"})...)
	}},
}

// writeSupersededCounter publishes "a" with a counter, and "b" on the next connection. The first one then gets 0x83.
func writeSupersededCounter(s *script, rider *scriptedClient, hasSecondCounter bool, storedPayloads ...string) {
	rider.open(false)
	rider.sendPublish(Packet{ID: 1, QoS: 1, Payload: "a", HasCounter: true})
	first := *rider
	rider.reopen(time.Second, true)
	rider.sendPublish(Packet{ID: 2, QoS: 1, Payload: "b", HasCounter: hasSecondCounter})
	s.store(storedPayloads...)
	rider.add(Received, Packet{Type: Puback, ID: 2})
	first.add(Discarded, Packet{Type: Disconnect, Reason: reasonCounterTooLow})
}

var protocolCases = []ruleCase{
	{"a PUBACK overtakes another", RuleAnswer, func(s *script, _ *scriptedClient, isWrong bool) {
		s.driver.sendPublish(Packet{ID: 1, QoS: 1, Payload: "a"})
		s.driver.sendPublish(Packet{ID: 2, QoS: 1, Payload: "b"})
		s.store("a", "b")
		for _, id := range choose(isWrong, []uint16{1, 2}, []uint16{2, 1}) {
			s.driver.add(Received, Packet{Type: Puback, ID: id})
		}
	}},
	{"an outage gets a failure code", RuleRefusal, func(s *script, _ *scriptedClient, isWrong bool) {
		s.addFault(ScopeBrokers)
		if isWrong {
			s.driver.add(Received, Packet{Type: Disconnect, Reason: 0x88})
		}
		s.driver.ClosedByServerAt = s.now
	}},
	{"the highest counter is too low", RuleRefusal, func(s *script, rider *scriptedClient, isWrong bool) {
		writeSupersededCounter(s, rider, !isWrong, "b")
	}},
	{"a stored counter is too low", RuleRefusal, func(s *script, rider *scriptedClient, isWrong bool) {
		writeSupersededCounter(s, rider, true, choose(isWrong, []string{"b"}, []string{"a", "b"})...)
	}},
	{"the Receive Maximum is exceeded", RuleFlowControl, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.connect.ReceiveMaximum = choose[uint16](isWrong, 2, 1)
		rider.openAndSubscribe(1)
		s.publish(false, "a", "b")
		rider.receive(Packet{ID: 1, QoS: 1, Payload: "a"})
		rider.receive(Packet{ID: 2, QoS: 1, Payload: "b"})
	}},
	{"a replaced connection stays open", RuleTakeover, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.open(false)
		rider.BrokenAt, rider.ClosedByServerAt = s.now, s.now+choose(isWrong, time.Second, 5*time.Second)
		rider.open(false)
	}},
}

var willCases = []ruleCase{
	{"a will follows a DISCONNECT", RuleWillCancelled, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.openWithWill(0)
		rider.add(Sent, Packet{Type: Disconnect, Reason: choose[uint8](isWrong, ReasonDisconnectWithWill, 0)})
		rider.close()
		s.store("will")
	}},
	{"a will ignores its delay", RuleWillEarly, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.openWithWill(time.Second)
		rider.close()
		s.wait(choose(isWrong, time.Second, 0))
		s.store("will")
	}},
	{"a will is not published", RuleWillPublished, func(_ *script, rider *scriptedClient, isWrong bool) {
		rider.openWithWill(time.Second)
		rider.reopen(choose(isWrong, 0, 5*time.Second), true)
	}},
}

// endSession has the client subscribe, and then send a DISCONNECT with an expiry of 0.
func (c *scriptedClient) endSession() {
	c.openAndSubscribe(0)
	c.add(Sent, Packet{Type: Disconnect, EndsSession: true})
	c.close()
	c.script.wait(time.Second)
}

// brokenHandshake is a connection that a client resets without reading its Session Present = 0.
type brokenHandshake struct {
	omitsSubscribe bool
	// publishDelay is the time from the CONNECT and the SUBSCRIBE to a PUBLISH, and connackDelay that to the CONNACK.
	publishDelay, connackDelay time.Duration
}

// confirmingHandshake has its PUBLISH in transit when the CONNACK arrives.
var confirmingHandshake = brokenHandshake{publishDelay: 10 * time.Millisecond, connackDelay: 11 * time.Millisecond}

func (c *scriptedClient) breakHandshake(handshake brokenHandshake) {
	s, connect := c.script, c.connect
	c.Connection = NewConnection("gateway", s.now)
	c.record.Connections = append(c.record.Connections, c.Connection)
	c.Transfers = []Transfer{{s.now, Sent, &connect}}
	if !handshake.omitsSubscribe {
		subscribe := Packet{Type: Subscribe, ID: 9, Filters: []Filter{{Text: "idle"}}}
		c.Transfers = append(c.Transfers, Transfer{s.now, Sent, &subscribe})
	}
	s.lastSerial++
	publish := Packet{Type: Publish, Topic: testTopic, Payload: "queued", Serial: s.lastSerial}
	c.Transfers = append(c.Transfers, Transfer{s.now + handshake.publishDelay, Sent, &publish},
		Transfer{s.now + handshake.connackDelay, Discarded, &Packet{Type: Connack}})
	s.wait(handshake.connackDelay)
	c.BrokenAt = s.now
	c.close()
}

// makeUnconfirmedCase permits Session Present = 1 after confirmingHandshake, and not after unconfirmed.
func makeUnconfirmedCase(name string, unconfirmed brokenHandshake) ruleCase {
	return ruleCase{name, RuleSessionEnded, func(_ *script, rider *scriptedClient, isWrong bool) {
		rider.endSession()
		rider.breakHandshake(choose(isWrong, confirmingHandshake, unconfirmed))
		rider.reopen(time.Second, true)
	}}
}

var sessionCases = []ruleCase{
	makeUnconfirmedCase("a PUBLISH alone confirms a session", brokenHandshake{
		omitsSubscribe: true, publishDelay: 10 * time.Millisecond, connackDelay: 11 * time.Millisecond,
	}),
	makeUnconfirmedCase("packets before the CONNACK confirm a session", brokenHandshake{
		publishDelay: 9 * time.Millisecond, connackDelay: 11 * time.Millisecond,
	}),
	makeUnconfirmedCase("packets beside the CONNECT confirm a session", brokenHandshake{connackDelay: time.Millisecond}),
	{"an unread CONNACK discards a session", RuleSessionKept, func(_ *script, rider *scriptedClient, isWrong bool) {
		if isWrong {
			rider.openAndSubscribe(0)
			rider.close()
		} else {
			rider.endSession()
		}
		rider.breakHandshake(confirmingHandshake)
		rider.reopen(time.Second, true)
	}},
	{"an unread CONNACK's session never ends", RuleSessionEnded, func(_ *script, rider *scriptedClient, isWrong bool) {
		rider.endSession()
		rider.breakHandshake(confirmingHandshake)
		rider.reopen(choose(isWrong, time.Minute, 2*time.Hour), true)
	}},
	{"an ended subscription delivers", RuleSubscribed, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.endSession()
		rider.breakHandshake(confirmingHandshake)
		rider.reopen(time.Second, true)
		s.publish(false, "a")
		rider.receiveAtQoS0(choose(isWrong, nil, []string{"a"})...)
	}},
	{"a session outlives its expiry", RuleSessionEnded, func(_ *script, rider *scriptedClient, isWrong bool) {
		rider.openAndSubscribe(0)
		rider.reopen(choose(isWrong, time.Minute, 2*time.Hour), true)
	}},
	{"a session is lost within f", RuleSessionKept, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.openAndSubscribe(0)
		s.addFault(choose(isWrong, ScopeLoss, ScopeGateway))
		rider.reopen(time.Second, false)
	}},
	{"a connection closes without a cause", RuleConnectionKept, func(s *script, _ *scriptedClient, isWrong bool) {
		if !isWrong {
			s.addFault(ScopeDrain)
		}
		s.driver.ClosedByServerAt = s.now
	}},
	{"a gap is not told", RuleDelivered, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.openAndSubscribe(0)
		s.publish(false, "a")
		rider.reopen(2*testRetention, isWrong)
	}},
	{"a gap notice is false", RuleFalseGap, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.connect.HasPositions = true
		rider.openAndSubscribe(0)
		s.publish(false, choose(isWrong, []string{"a"}, nil)...)
		rider.reopen(2*testRetention, true)
		rider.receiveNotice()
	}},
}

// writeMissedFirstCopy stores "a", "b" and a repetition of "a", and the observer misses the first entry. rider has no
// positions, and gets the first two. The second copy is permitted only if the driver's session has ended.
func writeMissedFirstCopy(s *script, rider *scriptedClient, isSessionPresent bool) {
	rider.open(false)
	rider.sendPublish(Packet{Payload: "b"})
	rider.subscribe("ride/+", 0)
	s.driver.sendPublish(Packet{ID: 1, QoS: 2, Payload: "a"})
	s.store("a", "b")
	for _, payload := range []string{"a", "b"} {
		rider.add(Received, Packet{Type: Publish, Topic: testTopic, Payload: payload})
	}
	rider.close()
	s.driver.reopen(time.Second, isSessionPresent)
	s.driver.sendPublish(Packet{ID: 1, QoS: 2, Payload: "a", Duplicate: true})
	s.store("a")
	s.driver.add(Received, Packet{Type: Pubrec, ID: 1})
	s.missEntries(1)
}

var deliveryCases = []ruleCase{
	{"a resume skips a message", RuleDelivered, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.openAndSubscribe(0)
		s.publish(false, "a", "b")
		s.addFault(ScopeGateway)
		rider.reopen(time.Second, true)
		rider.receiveAtQoS0(choose(isWrong, []string{"a", "b"}, []string{"b"})...)
	}},
	{"a connection repeats a message", RuleDeliveryOrder, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.openAndSubscribe(0)
		s.publish(false, "a", "b")
		rider.receiveAtQoS0(choose(isWrong, []string{"a", "b"}, []string{"a", "b", "a"})...)
	}},
	{"an unobserved copy is one too many", RuleStoredOnce, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.connect.HasPositions = true
		rider.openAndSubscribe(0)
		s.driver.sendPublish(Packet{ID: 1, QoS: 1, Payload: "a"})
		if !isWrong {
			s.driver.reopen(time.Second, false)
			s.driver.sendPublish(Packet{ID: 1, QoS: 1, Payload: "a", Duplicate: true})
		}
		for range 2 {
			s.store("a")
			rider.receiveAtQoS0("a")
		}
		s.driver.add(Received, Packet{Type: Puback, ID: 1})
		s.missEntries(1)
	}},
	{"a session permits no missed copy", RuleDeliveryOrder, func(s *script, rider *scriptedClient, isWrong bool) {
		writeMissedFirstCopy(s, rider, isWrong)
	}},
	{"an earlier gap hides no copy", RuleDeliveryOrder, func(s *script, rider *scriptedClient, isWrong bool) {
		gapAt := s.now
		writeMissedFirstCopy(s, rider, false)
		s.Logs[0].LastGapAt = choose(isWrong, s.now, gapAt)
	}},
	{"an unobserved message is repeated", RuleDeliveryOrder, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.connect.HasPositions = true
		rider.openAndSubscribe(0)
		s.publish(false, "a", "b")
		rider.receiveAtQoS0(choose(isWrong, []string{"a", "b"}, []string{"a", "b", "a"})...)
		s.missEntries(1)
	}},
	{"a delivery has another QoS", RuleDeliveryFields, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.openAndSubscribe(choose[uint8](isWrong, 0, 1))
		s.publish(false, "a")
		rider.receiveAtQoS0("a")
	}},
	{"a delivery follows the UNSUBACK", RuleSubscribed, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.openAndSubscribe(0)
		s.publish(false, "a")
		rider.add(Sent, Packet{Type: Unsubscribe, ID: 9, Filters: []Filter{{Text: "ride/+"}}})
		rider.add(Received, Packet{Type: Unsuback, ID: 9})
		s.publish(false, "b")
		rider.receiveAtQoS0(choose(isWrong, "a", "b"))
	}},
	{"a QoS 2 repetition has a new identifier", RuleDeliveredOnce, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.openAndSubscribe(2)
		s.publish(false, "a")
		rider.receive(Packet{ID: 1, QoS: 2, Payload: "a"})
		s.addFault(ScopeGateway)
		rider.reopen(time.Second, true)
		rider.receive(Packet{ID: choose[uint16](isWrong, 1, 2), QoS: 2, Payload: "a", Duplicate: true})
	}},
	{"a repetition lacks DUP", RuleRepetition, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.openAndSubscribe(1)
		s.publish(false, "a")
		rider.receive(Packet{ID: 1, QoS: 1, Payload: "a"})
		rider.reopen(time.Second, true)
		rider.receive(Packet{ID: 1, QoS: 1, Payload: "a", Duplicate: !isWrong})
	}},
}

var retainedCases = []ruleCase{
	{"the retained message is missing", RuleRetainedSent, func(s *script, rider *scriptedClient, isWrong bool) {
		s.publish(isWrong, "a")
		rider.openAndSubscribe(0)
	}},
	{"a lost SUBACK hides a retained message", RuleRetainedSent, func(s *script, rider *scriptedClient, isWrong bool) {
		request := Packet{Type: Subscribe, ID: 9, Filters: []Filter{{Text: "ride/+", RetainHandling: RetainedIfNew}}}
		rider.connect.HasPositions = true
		rider.open(false)
		rider.add(Sent, request)
		rider.close()
		s.publish(true, "a")
		s.wait(2 * testRetention)
		rider.open(true)
		if !isWrong {
			rider.receiveNotice()
		}
		rider.reopen(time.Second, true)
		rider.add(Sent, request)
		rider.add(Received, Packet{Type: Suback, ID: 9})
	}},
	{"the retained message is stale", RuleRetainedCurrent, func(s *script, rider *scriptedClient, isWrong bool) {
		s.publish(true, "a")
		s.publish(isWrong, "b")
		rider.openAndSubscribe(0)
		rider.receive(Packet{Payload: "a", Retain: true})
		rider.close()
	}},
	{"the retained message comes twice", RuleRetainedOnce, func(s *script, rider *scriptedClient, isWrong bool) {
		s.publish(true, "a")
		rider.openAndSubscribe(0)
		rider.receive(Packet{Payload: "a", Retain: true})
		rider.subscribe(choose(isWrong, "ride/+", "idle"), 0)
		rider.receive(Packet{Payload: "a", Retain: true})
	}},
	{"a resume adds a retained copy", RuleRetainedOnce, func(s *script, rider *scriptedClient, isWrong bool) {
		s.publish(true, "a")
		rider.open(false)
		for _, packetID := range []uint16{1, 2} {
			rider.subscribe("ride/+", 2)
			rider.receive(Packet{ID: packetID, QoS: 2, Payload: "a", Retain: true})
		}
		rider.reopen(time.Second, true)
		for _, packetID := range []uint16{1, choose[uint16](isWrong, 2, 3)} {
			rider.receive(Packet{ID: packetID, QoS: 2, Payload: "a", Retain: true, Duplicate: true})
		}
	}},
}

var delayCases = []ruleCase{
	{"a delivery waits for the next request", RuleDeliveryDelay, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.openAndSubscribe(0)
		s.publish(false, "a")
		s.wait(choose(isWrong, 100*time.Millisecond, time.Second))
		rider.add(Sent, Packet{Type: Pingreq})
		rider.add(Received, Packet{Type: Pingresp})
		rider.receiveAtQoS0("a")
	}},
	{"a delivery waits without a fault", RuleDeliveryDelay, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.openAndSubscribe(0)
		s.publish(false, "a")
		s.addFault(ScopeBrokers)
		s.wait(choose(isWrong, time.Second, 2*time.Second))
		rider.receiveAtQoS0("a")
	}},
	{"a delivery waits after a PUBACK", RuleDeliveryDelay, func(s *script, rider *scriptedClient, isWrong bool) {
		rider.openAndSubscribe(1)
		s.publish(false, "a", "b")
		rider.receive(Packet{ID: 1, QoS: 1, Payload: "a"})
		s.wait(choose(isWrong, time.Second, 0))
		rider.add(Sent, Packet{Type: Puback, ID: 1})
		s.wait(choose(isWrong, 0, time.Second))
		rider.receive(Packet{ID: 2, QoS: 1, Payload: "b"})
	}},
}

var latestOnlyCases = []ruleCase{
	{"a message waits for its successor", RuleDeliveryDelay, func(s *script, rider *scriptedClient, isWrong bool) {
		s.LatestOnlyRule = "ride/#"
		rider.openAndSubscribe(0)
		s.publish(false, "a")
		s.wait(choose(isWrong, 0, time.Second))
		rider.subscribe("idle", 0)
		s.publish(false, "b")
		rider.receiveAtQoS0("b")
	}},
	{"a message precedes a PUBACK", RuleOneUnacknowledged, func(s *script, rider *scriptedClient, isWrong bool) {
		s.LatestOnlyRule = choose(isWrong, "", "ride/#")
		rider.openAndSubscribe(1)
		s.publish(false, "a", "b")
		rider.receive(Packet{ID: 1, QoS: 1, Payload: "a"})
		rider.receive(Packet{ID: 2, QoS: 1, Payload: "b"})
	}},
	{"a resume repeats an older message", RuleNeverOlder, func(s *script, rider *scriptedClient, isWrong bool) {
		s.LatestOnlyRule = "ride/#"
		rider.openAndSubscribe(0)
		s.publish(false, "a")
		rider.receiveAtQoS0("a")
		s.publish(false, "b")
		rider.receiveAtQoS0("b")
		rider.reopen(0, true)
		rider.receiveAtQoS0(choose(isWrong, "b", "a"))
	}},
	{"the newest message is repeated without DUP", RuleRepetition, func(s *script, rider *scriptedClient, isWrong bool) {
		s.LatestOnlyRule = "ride/#"
		rider.openAndSubscribe(1)
		s.publish(false, "a")
		rider.receive(Packet{ID: 1, QoS: 1, Payload: "a"})
		rider.reopen(0, true)
		rider.receive(Packet{ID: 1, QoS: 1, Payload: "a", Duplicate: !isWrong})
	}},
}

func TestEachRuleRejectsOnlyTheWrongHistory(t *testing.T) {
	tests := slices.Concat(publishCases, protocolCases, willCases, sessionCases, deliveryCases, retainedCases,
		delayCases, latestOnlyCases)
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			for _, isWrong := range []bool{false, true} {
				s := newScript()
				test.write(s, s.rider, isWrong)
				violations := Check(&s.History, s.now+10*time.Second)
				var rules []Rule
				for _, violation := range violations {
					rules = append(rules, violation.Rule)
				}
				if expected := choose(isWrong, nil, []Rule{test.expected}); !slices.Equal(slices.Compact(rules), expected) {
					t.Errorf("Check with isWrong=%t returns %v, expected the rules %v", isWrong, violations, expected)
				}
			}
		})
	}
}

func TestMatchFilter(t *testing.T) {
	for filter, expected := range map[string]bool{
		"ride/1": true, "ride/+": true, "ride/#": true, "ride/1/#": true, "#": true,
		"ride": false, "ride/2": false, "ride/1/+": false, "+": false,
	} {
		if actual := matchFilter(filter, testTopic); actual != expected {
			t.Errorf("matchFilter(%q, %q) = %t, expected %t", filter, testTopic, actual, expected)
		}
	}
}

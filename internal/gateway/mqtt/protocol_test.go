package mqtt_test

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestMessageKeepsItsPropertiesAndTheLowerQoS(t *testing.T) {
	for _, filter := range []string{"trip/42", "trip/+", "#"} {
		c := newCluster(t, 1, gateway.Config{})
		rider, driver := c.connect(0, "rider"), c.connect(1, "driver")
		rider.trySubscribe(&packets.Properties{SubscriptionIdentifier: new(300)}, packets.SubOptions{Topic: filter, QoS: 2})
		properties := makeUser("a", "1", "b", "2", "a", "3", "$content_type", "4", "$$content_type", "5", "$origin", "6", "$message_expiry", "0", "$other", "7", "$", "8")
		properties.ContentType, properties.ResponseTopic, properties.CorrelationData = "text/plain", "reply", []byte{0, 0xff}
		properties.PayloadFormat, properties.MessageExpiry = new(byte(1)), new(uint32(30))
		driver.tryPublish(packets.Publish{Topic: "trip/42", Payload: []byte("first"), Properties: properties})
		driver.send(&packets.Publish{Topic: "trip/42", Payload: []byte("second")})

		messages := rider.expectPayloads("first", "second")
		checkEqual(t, "topic and QoS", fmt.Sprint(messages[0].Topic, messages[0].QoS, messages[1].QoS), fmt.Sprint("trip/42", 1, 0))
		properties.SubscriptionIdentifier = new(300)
		checkEqual(t, "properties", messages[0].Properties.String(), properties.String())

		rider.send(&packets.Unsubscribe{PacketID: 9, Topics: []string{filter, "other"}})
		checkEqual(t, "UNSUBACK reasons", string(expect[*packets.Unsuback](rider).Reasons), "\x00\x11")
		driver.publish("trip/42", "third")
		rider.expectPayloads()
	}
}

func TestTopicAliasesWorkInBothDirections(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider := c.connect(0, "rider", func(request *packets.Connect) { request.Properties.TopicAliasMaximum = new(uint16(1)) })
	rider.subscribe("+")
	driver := c.connect(1, "driver")
	var received []string
	for _, topic := range []string{"a", "", "b", ""} {
		driver.tryPublish(packets.Publish{Topic: topic, Properties: &packets.Properties{TopicAlias: new(uint16(64))}})
		message := rider.expectPayloads("")[0]
		received = append(received, fmt.Sprint(message.Topic, ":", *cmp.Or(message.Properties.TopicAlias, new(uint16))))
	}
	checkEqual(t, "topics and aliases", fmt.Sprint(received), "[a:1 :1 b:0 b:0]")
}

func TestRateLimitDelaysPublishesAndRefusesNone(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{MaxPublishRate: 10})
	driver := c.connect(0, "driver")
	for range 40 {
		driver.send(&packets.Publish{Topic: "trip", QoS: 1, PacketID: driver.takePacketID()})
	}
	c.run(1050 * time.Millisecond)
	checkEqual(t, "answers after the burst and one second", len(driver.received), 20)
	for range 40 {
		checkEqual(t, "PUBACK reason", expect[*packets.Puback](driver).ReasonCode, 0)
	}
}

func TestPipelinedRequestsTakeEffectInOrder(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	service := c.dial(0)
	service.send(makeConnect("service", withSession(60)))
	const topicCount = 3000
	for index := range topicCount {
		service.send(&packets.Subscribe{PacketID: uint16(index + 1), Subscriptions: []packets.SubOptions{{Topic: fmt.Sprint("t/", index)}}})
	}
	service.send(&packets.Unsubscribe{PacketID: 5000, Topics: []string{"t/1"}})
	for _, topic := range []string{"t/1", "t/2999"} {
		service.send(&packets.Publish{Topic: topic, Payload: []byte(topic)})
	}
	expect[*packets.Connack](service)
	for index := range topicCount {
		checkEqual(t, "SUBACK packet identifier", expect[*packets.Suback](service).PacketID, uint16(index+1))
	}
	expect[*packets.Unsuback](service)
	service.expectPayloads("t/2999")
}

func TestAcknowledgmentsFollowTheOrderOfThePublishes(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	c.world.Conditions.Jitter = 5 * time.Millisecond
	service := c.connect(0, "service")
	for index := range 3000 {
		service.send(&packets.Publish{Topic: []string{"a", "b", "c", "bad/#", "e"}[index%5], QoS: 1, PacketID: uint16(index + 1)})
	}
	for index := range 3000 {
		answer := expect[*packets.Puback](service)
		checkEqual(t, "packet identifier", answer.PacketID, uint16(index+1))
		checkEqual(t, "is refused", answer.ReasonCode == packets.PubackTopicNameInvalid, index%5 == 3)
	}
}

func TestReceiveMaximumLimitsUnacknowledgedDeliveries(t *testing.T) {
	for _, filter := range []string{"a", "+"} {
		c := newCluster(t, 1, gateway.Config{})
		rider := c.connect(0, "rider", func(request *packets.Connect) { request.Properties.ReceiveMaximum = new(uint16(2)) })
		rider.subscribe(filter)
		// The backlog of a filter overflows too.
		var payloads []string
		for index := range 30 {
			payloads = append(payloads, fmt.Sprint(index, strings.Repeat(" ", 30_000)))
		}
		c.connect(1, "driver").publish("a", payloads...)
		c.run(time.Second)
		checkEqual(t, "deliveries without a PUBACK", len(rider.received), 2)
		rider.expectPayloads(payloads...)
	}
}

func TestNoLocalSkipsOwnMessages(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	bridge := c.connect(0, "bridge")
	bridge.trySubscribe(nil, packets.SubOptions{Topic: "a", NoLocal: true})
	other := c.connect(1, "other")
	other.subscribe("a")
	bridge.publish("a", "own")
	checkEqual(t, "user properties", len(other.expectPayloads("own")[0].Properties.User), 0)
	other.send(&packets.Publish{Topic: "a", Payload: []byte("foreign")})
	bridge.expectPayloads("foreign")
}

func TestRetainedMessagePrecedesLiveMessages(t *testing.T) {
	t.Parallel()
	for _, filter := range []string{"price/1", "price/+"} {
		c := newCluster(t, 1, gateway.Config{})
		pricing := c.connect(0, "pricing")
		retain := func(payload string, properties *packets.Properties) {
			pricing.tryPublish(packets.Publish{Topic: "price/1", Payload: []byte(payload), Retain: true, Properties: properties})
		}
		retain("old", nil)
		retain("current", nil)
		pricing.publish("price/1", "not retained")
		c.run(3 * testRetention)

		rider := c.connect(1, "rider")
		rider.subscribe(filter)
		retain("live", nil)
		messages := rider.expectPayloads("current", "live")
		checkEqual(t, "retain flags", fmt.Sprint(messages[0].Retain, messages[1].Retain), "true false")
		rider.subscribe(filter)
		rider.expectPayloads("live")
		for _, retainHandling := range []byte{1, 2} {
			rider.trySubscribe(nil, packets.SubOptions{Topic: filter, RetainHandling: retainHandling, RetainAsPublished: true})
			rider.expectPayloads()
		}
		retain("expiring", &packets.Properties{MessageExpiry: new(uint32(5))})
		checkEqual(t, "retain flag as published", rider.expectPayloads("expiring")[0].Retain, true)
		c.run(2 * time.Second)
		rider.subscribe(filter)
		checkEqual(t, "remaining expiry", *rider.expectPayloads("expiring")[0].Properties.MessageExpiry, 3)
		c.run(3 * time.Second)
		rider.subscribe(filter)
		rider.expectPayloads()

		retain("deleted", nil)
		retain("", nil)
		rider.expectPayloads("deleted", "")
		rider.subscribe(filter)
		rider.expectPayloads()
	}
}

func TestRetainedMessagesAboveTheBacklogLimitArriveOnce(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	pricing, topics := c.connect(0, "pricing"), make([]packets.SubOptions, 40)
	for index := range topics {
		topics[index] = packets.SubOptions{Topic: fmt.Sprint("price/", index), QoS: 1}
		pricing.tryPublish(packets.Publish{Topic: topics[index].Topic, Payload: make([]byte, 50_000), Retain: true})
	}
	for _, filters := range [][]packets.SubOptions{topics, {{Topic: "#", QoS: 1}}} {
		rider := c.connect(1, "", func(request *packets.Connect) { request.Properties.ReceiveMaximum = new(uint16(1)) })
		rider.trySubscribe(nil, filters...)
		seen := map[string]bool{}
		for range topics {
			message := expect[*packets.Publish](rider)
			seen[message.Topic] = true
			rider.send(&packets.Puback{PacketID: message.PacketID})
		}
		checkEqual(t, "topic count", len(seen), len(topics))
		rider.expectPayloads()
	}
}

func TestPositionsResumeAndReportGaps(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	driver, rider := c.connect(0, "driver", withPositions), c.connect(1, "rider", withPositions)
	start := getUser(rider.subscribe("trip").Properties, "position")
	first := getUser(driver.tryPublish(packets.Publish{Topic: "trip", Payload: []byte("1"), Properties: makeUser("position", "forged")}).Properties, "position")
	checkEqual(t, "position of the PUBACK", first, strings.TrimSuffix(start, "0")+"1")
	checkEqual(t, "position of the delivery", getUser(rider.expectPayloads("1")[0].Properties, "position"), first)
	driver.publish("trip", "2")

	trip := packets.SubOptions{Topic: "trip", QoS: 1}
	rider = c.connect(0, "rider", withPositions)
	checkEqual(t, "position of the SUBACK", getUser(rider.trySubscribe(makeUser("after", first), trip).Properties, "position"), first)
	rider.expectPayloads("2")
	for _, after := range []string{first + "0", "nonsense"} {
		answer := rider.trySubscribe(makeUser("after", after), trip)
		checkEqual(t, "is refused with the value", answer.Reasons[0] == 0x83 && strings.Contains(answer.Properties.ReasonString, after), true)
	}

	c.run(testRetention * 11 / 10)
	driver.publish("trip", "3", strings.Repeat("4", 500))
	rider = c.connect(1, "late rider", withPositions, func(request *packets.Connect) { request.Properties.MaximumPacketSize = new(uint32(200)) })
	rider.trySubscribe(makeUser("after", first), trip)
	epoch, _, _ := strings.Cut(first, ":")
	messages := rider.expectPayloads(`{"type":"gap","topic":"trip","reason":"expired","position":"`+epoch+`:2"}`, "3",
		`{"type":"gap","topic":"trip","reason":"too_large","position":"`+epoch+`:4"}`)
	checkEqual(t, "topic of the notice", messages[0].Topic, "$hivelane/gap")
}

func TestClientCountersMakeRetriesIdempotent(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider := c.connect(0, "rider")
	rider.subscribe("trip")
	var positions []string
	for gatewayIndex := range 2 {
		driver := c.connect(gatewayIndex, "", withPositions)
		for _, counter := range []string{"1", "5", "5"} {
			answer := driver.tryPublish(packets.Publish{Topic: "trip", Payload: []byte(counter), Properties: makeUser("producer_id", "phone", "counter", counter)})
			positions = append(positions, getUser(answer.Properties, "position"))
		}
		// Counter 3 may be a late copy of a publish that was given up.
		driver.send(&packets.Publish{Topic: "trip", QoS: 1, PacketID: 99, Properties: makeUser("counter", "3")})
		disconnect := expect[*packets.Disconnect](driver)
		checkEqual(t, "DISCONNECT reason", disconnect.ReasonCode, packets.DisconnectImplementationSpecificError)
		checkEqual(t, "the reason names the counter",
			strings.HasPrefix(disconnect.Properties.ReasonString, "counter 3 is below a stored one"), true)
		driver.waitUntil("close", func() bool { return driver.isClosed })
	}
	checkEqual(t, "positions of the retries", fmt.Sprint(positions[3:]), fmt.Sprint(positions[:3]))
	rider.expectPayloads("1", "5")
}

func TestTokensBindPermissionsAndClientIDs(t *testing.T) {
	verifier := &subjectVerifier{}
	c := newCluster(t, 1, gateway.Config{Verifier: verifier})
	verifier.getTime = func() time.Time { return time.UnixMicro(c.world.GetUnixMicro()) }
	_, answer := c.tryConnect(0, "phone")
	checkEqual(t, "reason without a token", answer.ReasonCode, packets.ConnackBadUsernameOrPassword)
	_, answer = c.tryConnect(0, "phone", withToken("ann"), withWill("bob/status", 0))
	checkEqual(t, "reason with a forbidden will", answer.ReasonCode, packets.ConnackNotAuthorized)

	ann := c.connect(0, "phone", withToken("ann 10"), withSession(60), withPositions)
	reasons := ann.trySubscribe(nil, packets.SubOptions{Topic: "ann/1"}, packets.SubOptions{Topic: "bob/1"}, packets.SubOptions{Topic: "ann/#"},
		packets.SubOptions{Topic: "$share/g/ann/1"}, packets.SubOptions{Topic: "ann/#/1"}, packets.SubOptions{Topic: "$hivelane/takeover/1"}).Reasons
	checkEqual(t, "SUBACK reasons", hex.EncodeToString(reasons), "008787878f8f")
	bob := c.connect(1, "phone", withToken("bob"), withSession(60))
	checkEqual(t, "reason of a forbidden publish", bob.tryPublish(packets.Publish{Topic: "ann/1"}).ReasonCode, packets.PubackNotAuthorized)

	ann.publish("$hivelane/token", "ann 30")
	c.run(20 * time.Second)
	ann.send(&packets.Publish{Topic: "ann/1", Payload: []byte("refreshed")})
	checkEqual(t, "publisher", getUser(ann.expectPayloads("refreshed")[0].Properties, "publisher"), "ann")
	c.run(10 * time.Second)
	ann.expectDisconnect(packets.DisconnectNotAuthorized)
	bob.send(&packets.Publish{Topic: "$hivelane/token", Payload: []byte("ann")})
	bob.expectDisconnect(packets.DisconnectNotAuthorized)
}

func TestSilentClientIsClosedAfterOneAndAHalfKeepalives(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	phone := c.connect(0, "phone", func(request *packets.Connect) { request.KeepAlive = 10 })
	for range 3 {
		c.run(14 * time.Second)
		phone.send(&packets.Pingreq{})
		expect[*packets.Pingresp](phone)
	}
	c.run(15 * time.Second)
	phone.expectPlainClose()
}

// The packets are in hexadecimal, from the specifications. "MQTT" is 4d515454.
func TestRawConversations(t *testing.T) {
	const (
		connect31  = "100f 00064d5149736470 03 02 0000 000161"
		connect311 = "100d 00044d515454 04 02 0000 000161"
		connect5   = "100e 00044d515454 05 02 0000 00 000161"
		connack5   = "200d 0000 0a 210400 2700110000 2a01"
	)
	c := newCluster(t, 1, gateway.Config{})
	for _, test := range []struct {
		name, sent, expectedPrefix string
		isClosed                   bool
	}{
		{"3.1.1 round trip", connect311 + "8206 0001 000161 02" + "3406 000161 0007 78", "20020000 9003000102", false},
		{"3.1.1 unsubscribe and ping", connect311 + "c000 a205 0002 000161", "20020000 d000 b0020002", false},
		{"3.1.1 invalid filter", connect311 + "8207 0001 00026123 00", "20020000 9003000180", false},
		{"3.1.1 refused publish", connect311 + "3205 000123 0001", "20020000", true},
		{"3.1.1 session without an ID", "100c 00044d515454 04 00 0000 0000", "20020002", true},
		{"3.1.1 repeated PUBREL with DUP", connect311 + "6a02 0007", "20020000$", true},
		{"3.1 round trip", connect31 + "8a06 0001 000161 02" + "6a02 0007", "20020000 .*70020007", false},
		{"level 3 with the later name", "100d 00044d515454 03 02 0000 000161", "20020001", true},
		{"level 6", "100d 00044d515454 06 02 0000 000161", "20020001", true},
		{"HTTP", hex.EncodeToString([]byte("GET / HTTP/1.1\r\n")), "", true},
		{"oversized CONNECT", "10ffff7f", "", true},
		{"reserved CONNECT flag", "100e 00044d515454 05 03 0000 00 000161", "20..0081", true},
		{"second CONNECT", connect5 + connect5, connack5 + "e0..82", true},
		{"QoS 3", connect5 + "3606 000161 0001 00", connack5 + "e0..81", true},
		{"packet identifier 0", connect5 + "3206 000161 0000 00", connack5 + "e0..82", true},
		{"topic alias 0", connect5 + "3007 000161 03230000", connack5 + "e0..94", true},
		{"topic alias above the maximum", connect5 + "3007 000161 03230041", connack5 + "e0..94", true},
		{"topic alias without a topic", connect5 + "3006 0000 03230001", connack5 + "e0..82", true},
		{"repeated property", connect5 + "3008 000161 04 0101 0101", connack5 + "e0..82", true},
		{"wildcard in a topic", connect5 + "3004 00012b 00", connack5 + "e0..90", true},
		{"wildcard in a response topic", connect5 + "3008 000161 04 08000123", connack5 + "e0..82", true},
		{"oversized packet", connect5 + "30ffff7f", connack5 + "e0..95", true},
		{"five length bytes", connect5 + "30ffffffff01", connack5 + "e0..81", true},
		{"SUBSCRIBE flags", connect5 + "8007 0001 00 000161 00", connack5 + "e0..81", true},
		{"SUBSCRIBE without a filter", connect5 + "8203 0001 00", connack5 + "e0..82", true},
		{"filter that is not UTF-8", connect5 + "8207 0001 00 0001ff 00", connack5 + "e0..81", true},
		{"late session expiry", connect5 + "e007 00 05 1100000001", connack5 + "e0..82", true},
		{"unknown PUBREL", connect5 + "6202 0007", connack5 + "7002 0007", false},
	} {
		sent, err := hex.DecodeString(strings.ReplaceAll(test.sent, " ", ""))
		checkEqual(t, "hexadecimal error", err, nil)
		raw := c.dial(0)
		raw.isRaw = true
		_, _ = raw.Write(sent)
		c.run(2 * time.Second)
		received := hex.EncodeToString(raw.rawReceived)
		if !regexp.MustCompile("^"+strings.ReplaceAll(test.expectedPrefix, " ", "")).MatchString(received) || raw.isClosed != test.isClosed {
			t.Errorf("%s: received %s and isClosed=%t, expected %s and %t", test.name, received, raw.isClosed, test.expectedPrefix, test.isClosed)
		}
	}
}

package target

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/client"
)

const (
	mqttDefaultKeepalive = 30 * time.Second
	mqttConnectTimeout   = 5 * time.Second
	mqttReconnectWait    = 50 * time.Millisecond
	mqttPhoneBufferBytes = 2 << 10
	mqttBufferBytes      = 64 << 10
	// mqttFirstErrorCode is the lowest reason code that reports a failure.
	mqttFirstErrorCode = 0x80
	// mqttRetainNever asks for no retained message on subscribe.
	mqttRetainNever = 2
	mqttGapTopic    = "$hivelane/gap"
)

// mqttClient is an MQTT 5 client on Paho's codec. Paho's own client reports the outcome of a publish only
// by blocking its caller, which would either close the loop or reorder a publisher's messages.
//
// Sessions are clean. A publish that is in flight when the connection fails is unknown. With Hivelane's
// positions, each subscription then resumes after its last message.
type mqttClient struct {
	tlsConfig    *tls.Config
	token        string
	qos          uint8
	hasPositions bool
}

func (c mqttClient) GetGuarantees() Guarantees {
	if c.hasPositions {
		return Guarantees{Numbering: Consecutive, CanResume: true}
	}
	return Guarantees{Numbering: Unnumbered}
}

type mqttConnection struct {
	mqttClient
	options ConnectOptions
	// clientID is the same after a reconnect, since a server orders publishes per client ID.
	clientID string
	ctx      context.Context
	cancel   context.CancelFunc

	mutex         sync.Mutex   // Guards the fields below and the subscriptions.
	output        *outputQueue // nil while reconnecting
	canPublish    sync.Cond    // signals a free slot or a failure
	maxInFlight   int
	lastPacketID  uint16
	publishes     map[uint16]Completion
	subscribes    map[uint16]*mqttSubscription
	subscriptions map[string]*mqttSubscription
}

type mqttSubscription struct {
	topic   string
	handler Handler
	cursor  Position
	// confirmed receives the result of the first SUBACK, and is nil afterwards.
	confirmed chan error
	start     Position
}

func (c mqttClient) Connect(ctx context.Context, options ConnectOptions) (Connection, error) {
	options.Keepalive = min(max(cmp.Or(options.Keepalive, mqttDefaultKeepalive), time.Second), math.MaxUint16*time.Second)
	m := &mqttConnection{
		mqttClient: c, options: options, clientID: rand.Text(), publishes: map[uint16]Completion{},
		subscribes: map[uint16]*mqttSubscription{}, subscriptions: map[string]*mqttSubscription{},
	}
	m.canPublish.L = &m.mutex
	var err error
	for index, address := range options.Addresses {
		var output *outputQueue
		if output, err = m.openSocket(ctx, address); err == nil {
			m.ctx, m.cancel = context.WithCancel(context.Background())
			go m.serveSockets(output, index)
			return m, nil
		}
	}
	return nil, err
}

// openSocket connects, and repeats the subscribes.
func (m *mqttConnection) openSocket(ctx context.Context, address string) (*outputQueue, error) {
	ctx, cancel := context.WithTimeout(ctx, mqttConnectTimeout)
	defer cancel()
	socket, err := dialSecurely(ctx, m.options.Dial, address, m.tlsConfig)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	connect := &packets.Connect{
		ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: m.clientID, CleanStart: true, KeepAlive: uint16(m.options.Keepalive / time.Second),
		PasswordFlag: m.token != "", Password: []byte(m.token), Properties: &packets.Properties{},
	}
	if m.hasPositions {
		connect.Properties.User = []packets.User{{Key: "positions", Value: "true"}}
	}
	output := newOutputQueue(socket)
	sendPacket(output, connect)
	reply, err := packets.ReadPacket(socket)
	if err != nil {
		socket.Close()
		return nil, fmt.Errorf("read CONNACK: %w", err)
	}
	accepted, isConnack := reply.Content.(*packets.Connack)
	if !isConnack || accepted.ReasonCode >= mqttFirstErrorCode {
		socket.Close()
		return nil, fmt.Errorf("CONNECT was answered with %v", reply)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// Half of the packet identifiers stay free for subscribes.
	m.output, m.maxInFlight = output, math.MaxUint16/2
	if limit := accepted.Properties.ReceiveMaximum; limit != nil {
		m.maxInFlight = min(m.maxInFlight, int(*limit))
	}
	for _, s := range m.subscriptions {
		m.sendSubscribe(s)
	}
	return output, nil
}

// sendPacket closes the socket if the packet cannot be encoded.
func sendPacket(output *outputQueue, packet io.WriterTo) {
	if _, err := packet.WriteTo(output); err != nil {
		output.socket.Close()
	}
}

func (m *mqttConnection) serveSockets(output *outputQueue, addressIndex int) {
	for {
		m.readPackets(output)
		m.failPublishes()
		for output = nil; output == nil; {
			select {
			case <-m.ctx.Done():
				return
			case <-time.After(mqttReconnectWait):
			}
			addressIndex = (addressIndex + 1) % len(m.options.Addresses)
			output, _ = m.openSocket(m.ctx, m.options.Addresses[addressIndex]) // The report shows the outage as a pause.
		}
	}
}

// readPackets returns when the socket fails, or when nothing answers a ping within the keepalive.
func (m *mqttConnection) readPackets(output *outputQueue) {
	socket, keepalive := output.socket, m.options.Keepalive
	defer socket.Close()
	defer context.AfterFunc(m.ctx, func() { socket.Close() })()
	var pinger *time.Timer
	m.mutex.Lock()
	pinger = time.AfterFunc(keepalive, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.output == output {
			sendPacket(output, &packets.Pingreq{})
			pinger.Reset(keepalive)
		}
	})
	m.mutex.Unlock()
	bufferBytes := mqttBufferBytes
	if m.options.IsPhone {
		bufferBytes = mqttPhoneBufferBytes
	}
	for reader := bufio.NewReaderSize(socket, bufferBytes); socket.SetReadDeadline(time.Now().Add(2*keepalive)) == nil; {
		packet, err := packets.ReadPacket(reader)
		if err != nil {
			return
		}
		switch content := packet.Content.(type) {
		case *packets.Publish:
			m.handleDelivery(content)
		case *packets.Puback:
			m.handleAcknowledgment(content)
		case *packets.Suback:
			m.handleConfirmation(content)
		}
	}
}

func (m *mqttConnection) failPublishes() {
	m.mutex.Lock()
	publishes := m.publishes
	m.output, m.publishes = nil, map[uint16]Completion{}
	clear(m.subscribes)
	m.canPublish.Broadcast()
	m.mutex.Unlock()
	for _, completion := range publishes {
		completion.Complete(Unknown, Position{})
	}
}

// findPosition returns the zero position if the property is missing or invalid, which the audit then reports.
func findPosition(properties *packets.Properties) Position {
	for _, property := range properties.User {
		if property.Key == "position" {
			return parsePosition(property.Value)
		}
	}
	return Position{}
}

func parsePosition(text string) Position {
	position, _ := client.ParsePosition(text)
	return Position(position)
}

func (m *mqttConnection) allocatePacketID() uint16 {
	for {
		m.lastPacketID++
		if id := m.lastPacketID; id != 0 && m.publishes[id] == nil && m.subscribes[id] == nil {
			return id
		}
	}
}

// Publish counts a QoS 0 publish as acknowledged once it is queued.
func (m *mqttConnection) Publish(_ context.Context, topic string, payload []byte, completion Completion) {
	m.mutex.Lock()
	for len(m.publishes) >= m.maxInFlight {
		m.canPublish.Wait()
	}
	output := m.output
	if output != nil {
		packet := &packets.Publish{Topic: topic, Payload: payload, QoS: m.qos, Properties: &packets.Properties{}}
		if m.qos > 0 {
			packet.PacketID = m.allocatePacketID()
			m.publishes[packet.PacketID] = completion
		}
		sendPacket(output, packet)
	}
	m.mutex.Unlock()
	if output == nil {
		completion.Complete(Refused, Position{})
	} else if m.qos == 0 {
		output.waitForSpace()
		completion.Complete(Acknowledged, Position{})
	}
}

func (m *mqttConnection) handleAcknowledgment(packet *packets.Puback) {
	m.mutex.Lock()
	completion := m.publishes[packet.PacketID]
	delete(m.publishes, packet.PacketID)
	m.canPublish.Signal()
	m.mutex.Unlock()
	switch {
	case completion == nil:
	case packet.ReasonCode < mqttFirstErrorCode:
		completion.Complete(Acknowledged, findPosition(packet.Properties))
	case packet.ReasonCode == packets.PubackUnspecifiedError:
		completion.Complete(Unknown, Position{})
	default:
		completion.Complete(Refused, Position{})
	}
}

func (m *mqttConnection) Subscribe(ctx context.Context, topic string, after *Position, handler Handler) (Subscription, error) {
	confirmed := make(chan error, 1)
	s := &mqttSubscription{topic: topic, handler: handler, confirmed: confirmed}
	if after != nil {
		s.cursor = *after
	}
	m.mutex.Lock()
	m.subscriptions[topic] = s
	if m.output != nil {
		m.sendSubscribe(s)
	}
	m.mutex.Unlock()
	var err error
	select {
	case err = <-confirmed:
	case <-ctx.Done():
		err = fmt.Errorf("wait for SUBACK: %w", ctx.Err())
	}
	if err != nil {
		m.unsubscribe(s)
		return Subscription{}, err
	}
	return Subscription{Start: s.start, Close: func() { m.unsubscribe(s) }}, nil
}

func (m *mqttConnection) sendSubscribe(s *mqttSubscription) {
	packet := &packets.Subscribe{
		PacketID: m.allocatePacketID(), Properties: &packets.Properties{},
		Subscriptions: []packets.SubOptions{{Topic: s.topic, QoS: m.qos, RetainHandling: mqttRetainNever}},
	}
	if s.cursor != (Position{}) {
		packet.Properties.User = []packets.User{{Key: "after", Value: client.Position(s.cursor).String()}}
	}
	m.subscribes[packet.PacketID] = s
	sendPacket(m.output, packet)
}

func (m *mqttConnection) unsubscribe(s *mqttSubscription) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.subscriptions[s.topic] != s {
		return
	}
	delete(m.subscriptions, s.topic)
	if m.output != nil {
		sendPacket(m.output, &packets.Unsubscribe{PacketID: m.allocatePacketID(), Topics: []string{s.topic}, Properties: &packets.Properties{}})
	}
}

func (m *mqttConnection) handleConfirmation(packet *packets.Suback) {
	var err error
	if len(packet.Reasons) != 1 || packet.Reasons[0] >= mqttFirstErrorCode {
		err = fmt.Errorf("SUBACK has reason codes %#x", packet.Reasons)
	}
	m.mutex.Lock()
	s := m.subscribes[packet.PacketID]
	delete(m.subscribes, packet.PacketID)
	if s != nil && s.confirmed != nil {
		s.start = cmp.Or(s.cursor, findPosition(packet.Properties))
		s.confirmed <- err
		s.cursor, s.confirmed, err = s.start, nil, nil
	}
	m.mutex.Unlock()
	if s != nil && err != nil {
		s.handler.HandleFailure(err)
	}
}

func (m *mqttConnection) handleDelivery(packet *packets.Publish) {
	topic, position := packet.Topic, findPosition(packet.Properties)
	var gap struct{ Topic, Position string }
	isGap := topic == mqttGapTopic && json.Unmarshal(packet.Payload, &gap) == nil
	if isGap {
		topic, position = gap.Topic, parsePosition(gap.Position)
	}
	m.mutex.Lock()
	if packet.QoS > 0 {
		sendPacket(m.output, &packets.Puback{PacketID: packet.PacketID, Properties: &packets.Properties{}})
	}
	// A message that precedes the SUBACK belongs to an earlier subscription to the topic.
	s := m.subscriptions[topic]
	if s == nil || s.confirmed != nil {
		m.mutex.Unlock()
		return
	}
	previous := s.cursor
	s.cursor = position
	m.mutex.Unlock()
	if isGap {
		s.handler.HandleNotice(previous, Position{Epoch: position.Epoch, Sequence: position.Sequence + 1})
	} else {
		s.handler.HandleMessage(position, packet.Payload)
	}
}

func (m *mqttConnection) Close() {
	m.cancel()
}

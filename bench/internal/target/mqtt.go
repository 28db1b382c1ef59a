package target

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

const (
	mqttDefaultKeepalive = 30 * time.Second
	mqttConnectTimeout   = 5 * time.Second
	mqttReconnectWait    = 50 * time.Millisecond
	mqttPhoneBufferBytes = 2 << 10
	mqttBufferBytes      = 64 << 10
	// mqttRetainNever asks for no retained message on subscribe.
	mqttRetainNever = 2
	mqttGapTopic    = "$hivelane/gap"
)

// mqttClient is an MQTT 5 client. Paho's own client reports the outcome of a publish only by blocking its
// caller, which would either close the loop or reorder a publisher's messages. Paho's codec allocates so
// much that it would limit the run, so it encodes only the requests that are not per message.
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
	// hasReceived is cleared by each ping.
	hasReceived atomic.Bool

	mutex         sync.Mutex   // Guards the fields below and the subscriptions.
	output        *outputQueue // nil while reconnecting
	canPublish    sync.Cond    // signals a free slot or a failure
	maxInFlight   int
	lastPacketID  uint16
	publishes     map[uint16]Completion
	subscribes    map[uint16]*mqttSubscription
	subscriptions map[string]*mqttSubscription
	// lastDelivered saves a phone the cache misses of a lookup in subscriptions.
	lastDelivered *mqttSubscription
}

type mqttSocket struct {
	output  *outputQueue
	scanner *bufio.Scanner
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
		var socket mqttSocket
		if socket, err = m.openSocket(ctx, address); err == nil {
			m.ctx, m.cancel = context.WithCancel(context.Background())
			go m.serveSockets(socket, index)
			return m, nil
		}
	}
	return nil, err
}

// openSocket connects, and repeats the subscribes.
func (m *mqttConnection) openSocket(ctx context.Context, address string) (mqttSocket, error) {
	ctx, cancel := context.WithTimeout(ctx, mqttConnectTimeout)
	defer cancel()
	socket, err := dialSecurely(ctx, m.options.Dial, address, m.tlsConfig)
	if err != nil {
		return mqttSocket{}, err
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
	scanner, bufferBytes := bufio.NewScanner(socket), mqttBufferBytes
	if m.options.IsPhone {
		bufferBytes = mqttPhoneBufferBytes
	}
	scanner.Buffer(make([]byte, bufferBytes), math.MaxInt32)
	scanner.Split(splitPacket)
	reply, _ := readPacket(scanner)
	if reply.Type != packet.TypeConnack || len(reply.Body) < 2 || packet.Reason(reply.Body[1]).IsFailure() {
		socket.Close()
		return mqttSocket{}, errors.Join(fmt.Errorf("CONNECT was answered with packet type %d and body %q", reply.Type, reply.Body), scanner.Err())
	}
	properties, _ := splitProperties(reply.Body, 2)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// Half of the packet identifiers stay free for subscribes.
	m.output, m.maxInFlight = output, int(min(properties.GetInteger(packet.ReceiveMaximum, math.MaxUint16), math.MaxUint16/2))
	for _, s := range m.subscriptions {
		m.sendSubscribe(s)
	}
	return mqttSocket{output, scanner}, nil
}

// sendPacket closes the socket if the packet cannot be encoded.
func sendPacket(output *outputQueue, request io.WriterTo) {
	if _, err := request.WriteTo(output); err != nil {
		output.socket.Close()
	}
}

func (m *mqttConnection) serveSockets(socket mqttSocket, addressIndex int) {
	for {
		m.serveSocket(socket)
		m.failPublishes()
		for socket.output = nil; socket.output == nil; {
			select {
			case <-m.ctx.Done():
				return
			case <-time.After(mqttReconnectWait):
			}
			addressIndex = (addressIndex + 1) % len(m.options.Addresses)
			socket, _ = m.openSocket(m.ctx, m.options.Addresses[addressIndex]) // The report shows the outage as a pause.
		}
	}
}

// serveSocket returns when the socket fails, or when nothing answers a ping within the keepalive.
func (m *mqttConnection) serveSocket(socket mqttSocket) {
	output, keepalive := socket.output, m.options.Keepalive
	defer output.socket.Close()
	defer context.AfterFunc(m.ctx, func() { output.socket.Close() })()
	var pinger *time.Timer
	m.hasReceived.Store(true)
	m.mutex.Lock()
	pinger = time.AfterFunc(keepalive, func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		switch {
		case m.output != output:
		case !m.hasReceived.Swap(false):
			go output.socket.Close() // Closing a TLS stream can block.
		default:
			sendPacket(output, &packets.Pingreq{})
			pinger.Reset(keepalive)
		}
	})
	m.mutex.Unlock()
	defer pinger.Stop()
	m.readPackets(socket.scanner)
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
		request := packet.Publish{Topic: []byte(topic), Payload: payload, QoS: m.qos}
		if m.qos > 0 {
			request.PacketID = m.allocatePacketID()
			m.publishes[request.PacketID] = completion
		}
		output.append(func(buffer []byte) []byte { return request.Append(buffer, packet.Version5) })
	}
	m.mutex.Unlock()
	if output == nil {
		completion.Complete(Refused, Position{})
	} else if m.qos == 0 {
		output.waitForSpace()
		completion.Complete(Acknowledged, Position{})
	}
}

func (m *mqttConnection) Subscribe(ctx context.Context, topic string, after *Position, handler Handler) (Subscription, error) {
	confirmed := make(chan error, 1)
	s := &mqttSubscription{topic: topic, handler: handler, confirmed: confirmed}
	if after != nil {
		s.cursor = *after
	}
	m.mutex.Lock()
	m.subscriptions[topic], m.lastDelivered = s, nil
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
	request := &packets.Subscribe{
		PacketID: m.allocatePacketID(), Properties: &packets.Properties{},
		Subscriptions: []packets.SubOptions{{Topic: s.topic, QoS: m.qos, RetainHandling: mqttRetainNever}},
	}
	if s.cursor != (Position{}) {
		request.Properties.User = []packets.User{{Key: "after", Value: client.Position(s.cursor).String()}}
	}
	m.subscribes[request.PacketID] = s
	sendPacket(m.output, request)
}

func (m *mqttConnection) unsubscribe(s *mqttSubscription) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.subscriptions[s.topic] != s {
		return
	}
	delete(m.subscriptions, s.topic)
	m.lastDelivered = nil
	if m.output != nil {
		sendPacket(m.output, &packets.Unsubscribe{PacketID: m.allocatePacketID(), Topics: []string{s.topic}, Properties: &packets.Properties{}})
	}
}

func (m *mqttConnection) Close() {
	m.cancel()
}

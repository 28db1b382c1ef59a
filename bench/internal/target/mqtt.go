package target

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"math"
	mathrand "math/rand/v2"
	"time"
	"unsafe"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

const (
	mqttDefaultKeepalive = 30 * time.Second
	mqttConnectTimeout   = 5 * time.Second
	mqttReconnectWait    = 50 * time.Millisecond
	mqttGapTopic         = "$hivelane/gap"
)

// mqttClient is an MQTT client on the eventLoop. Paho's client reports the outcome of a publish only by blocking
// its caller, which would either close the loop or reorder a publisher's messages, and its codec allocates so
// much that it would limit the run.
//
// A publish that is in flight when the connection fails is unknown. Sessions are clean, except those of a RealPhone.
// With Hivelane's positions, each subscription of a clean session resumes after its last message.
type mqttClient struct {
	version      packet.Version
	tlsConfig    *tls.Config
	token        string
	tokenKey     *ecdsa.PrivateKey
	qos          uint8
	hasPositions bool
	// mapTopic, if set, returns the name that the server gets for a topic.
	mapTopic func(topic string) string
}

// GetGuarantees ignores the positions of QoS 0, since a publisher learns none to compare them with.
func (c *mqttClient) GetGuarantees() Guarantees {
	if c.hasPositions && c.qos > 0 {
		return Guarantees{Numbering: Consecutive, CanResume: true}
	}
	return Guarantees{Numbering: Unnumbered}
}

// mqttStream is a loopSocket or a dialedStream.
type mqttStream interface {
	isWritable() bool
	write(data []byte)
	getError() error
	close()
}

type mqttConnection struct {
	loopEntry
	settings *mqttClient
	// stream is nil between two attempts, and isEstablished is true from its CONNACK on.
	stream        mqttStream
	isEstablished bool
	isClosed      bool
	// hasReceived is cleared by each ping.
	hasReceived bool
	// timerDeadline is that of the next attempt, of the CONNACK or of the next ping.
	timerDeadline time.Duration
	output        []byte
	// deferredBytes is the size of output if it has only a phone's PUBACKs.
	deferredBytes int

	maxInFlight   int
	lastPacketID  uint16
	publishes     map[uint16]Completion
	subscribes    map[uint16]*mqttSubscription
	subscriptions map[string]*mqttSubscription
	// latest saves a phone the cache misses of a lookup in subscriptions. latestRoute is its route.
	latest              *mqttSubscription
	latestRoute         messageRoute
	formerSubscriptions []*formerSubscription // only of a real phone

	options   ConnectOptions
	tlsConfig *tls.Config
	// clientID is the same after a reconnect, since a server orders publishes per client ID.
	clientID string
	token    string
	// addressIndex is the index in options.Addresses of the current attempt, or of the next one.
	addressIndex int
	// connected receives the result of Connect, and is nil afterwards.
	connected chan error
}

type mqttSubscription struct {
	topic string
	// filter, unless empty, replaces topic in the SUBSCRIBE.
	filter  string
	handler Handler
	cursor  Position
	// confirmed receives the result of the first SUBACK, and is nil afterwards.
	confirmed chan error
	start     Position
}

func (c *mqttClient) Connect(ctx context.Context, options ConnectOptions) (Connection, error) {
	options.Keepalive = min(max(cmp.Or(options.Keepalive, mqttDefaultKeepalive), time.Second), math.MaxUint16*time.Second)
	connected := make(chan error, 1)
	m := &mqttConnection{
		settings: c, options: options, tlsConfig: options.addTLSSessions(c.tlsConfig), clientID: rand.Text(), connected: connected,
		publishes: map[uint16]Completion{}, subscribes: map[uint16]*mqttSubscription{}, subscriptions: map[string]*mqttSubscription{},
	}
	var err error
	m.token = c.token
	if phone := options.RealPhone; phone != nil {
		m.clientID = phone.ID
		if m.token, err = c.signPhoneToken(phone.ID); err != nil {
			return nil, err
		}
	}
	if m.loopEntry, err = newLoopEntry(m); err != nil {
		return nil, err
	}
	m.callClient(func(time.Duration) {})
	if err := waitForResult(ctx, connected); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

func (m *mqttConnection) prefetchState() {
	prefetch.Value(m)
}

func (m *mqttConnection) poll(now time.Duration) time.Duration {
	if m.isClosed {
		return stream.Never
	}
	if now >= m.timerDeadline {
		m.handleTimer(now)
	}
	if m.stream == nil {
		return m.timerDeadline
	}
	isDeferred := m.isQueued && len(m.output) == m.deferredBytes
	if len(m.output) > 0 && !isDeferred && m.stream.isWritable() {
		m.stream.write(m.output)
		m.output, m.deferredBytes = m.output[:0], 0
	}
	if err := m.stream.getError(); err != nil {
		m.handleFailure(now, err)
	}
	return m.timerDeadline
}

func (m *mqttConnection) handleTimer(now time.Duration) {
	switch {
	case m.stream == nil:
		m.openStream(now)
	case !m.isEstablished:
		m.handleFailure(now, fmt.Errorf("no CONNACK within %v", mqttConnectTimeout))
	case !m.hasReceived:
		// The ping has no answer, and the last input can precede it by a whole keepalive.
		m.closeStream(now+m.getReconnectDelay(), 2*m.options.Keepalive)
	default:
		m.hasReceived, m.timerDeadline = false, now+m.options.Keepalive
		m.output = appendPacket(m.output, packet.TypePingreq, 0, nil)
	}
}

func (m *mqttConnection) openStream(now time.Duration) {
	address := m.options.Addresses[m.addressIndex]
	m.timerDeadline, m.output = now+mqttConnectTimeout, m.appendConnect(nil)
	if m.options.DialPolled == nil {
		m.stream = startDialedStream(m, address)
		return
	}
	socket := &loopSocket{owner: &m.loopEntry, handler: m}
	m.stream = socket
	socket.open(m.options.DialPolled, address, m.tlsConfig)
}

// handleFailure ends Connect once every address has failed. Later, the report shows the outage as a pause.
func (m *mqttConnection) handleFailure(now time.Duration, err error) {
	m.closeStream(now+m.getReconnectDelay(), failover.MaxPause)
	if m.connected != nil && m.addressIndex == 0 {
		m.connected <- err
		m.connected, m.isClosed = nil, true
	}
}

func (m *mqttConnection) getReconnectDelay() time.Duration {
	if m.options.RealPhone != nil && m.isEstablished {
		return m.options.RealPhone.ReconnectDelay
	}
	return mqttReconnectWait
}

// closeStream passes uncertainty to PhoneObserver.HandleDisconnect.
func (m *mqttConnection) closeStream(nextAttemptTime, uncertainty time.Duration) {
	if m.stream != nil {
		m.stream.close()
	}
	if m.options.RealPhone != nil && m.isEstablished {
		m.options.RealPhone.Observer.HandleDisconnect(uncertainty)
	}
	m.stream, m.isEstablished, m.output, m.deferredBytes, m.timerDeadline = nil, false, nil, 0, nextAttemptTime
	for _, completion := range m.publishes {
		completion.Complete(Unknown, Position{})
	}
	clear(m.publishes)
	clear(m.subscribes)
	m.chooseNextAddress()
}

// chooseNextAddress tries the addresses in order until the first CONNACK. Afterwards it takes any other one at random,
// as a load balancer or DNS would. Otherwise all phones of a failed gateway would dial the same successor.
func (m *mqttConnection) chooseNextAddress() {
	count, step := len(m.options.Addresses), 1
	if m.connected == nil && count > 1 {
		step += mathrand.IntN(count - 1)
	}
	m.addressIndex = (m.addressIndex + step) % count
}

func (m *mqttConnection) allocatePacketID() uint16 {
	for {
		m.lastPacketID++
		if id := m.lastPacketID; id != 0 && m.publishes[id] == nil && m.subscribes[id] == nil {
			return id
		}
	}
}

func (c *mqttClient) getServerTopic(topic string) string {
	if c.mapTopic == nil {
		return topic
	}
	return c.mapTopic(topic)
}

// Publish counts a QoS 0 publish as acknowledged once it is queued.
func (m *mqttConnection) Publish(_ context.Context, topic string, payload []byte, completion Completion) {
	m.loop.mutex.Lock()
	defer m.loop.mutex.Unlock()
	for m.isEstablished && (len(m.publishes) >= m.maxInFlight || len(m.output) > maxQueuedBytes) {
		m.loop.hasPolled.Wait()
	}
	if !m.isEstablished {
		completion.Complete(Refused, Position{})
		return
	}
	topic = m.settings.getServerTopic(topic)
	request := packet.Publish{Topic: unsafe.Slice(unsafe.StringData(topic), len(topic)), Payload: payload, QoS: m.settings.qos}
	if request.QoS > 0 {
		request.PacketID = m.allocatePacketID()
		m.publishes[request.PacketID] = completion
	} else {
		completion.Complete(Acknowledged, Position{})
	}
	m.output = request.Append(m.output, m.settings.version)
	if m.options.IsPhone {
		m.pollClient(host.ReadClock())
	} else {
		m.queuePoll()
	}
}

func (m *mqttConnection) Subscribe(ctx context.Context, topic string, after *Position, handler Handler) (Subscription, error) {
	s := &mqttSubscription{topic: m.settings.getServerTopic(topic), handler: handler}
	if after != nil {
		s.cursor = *after
	}
	return m.addSubscription(ctx, s)
}

func (m *mqttConnection) addSubscription(ctx context.Context, s *mqttSubscription) (Subscription, error) {
	confirmed := make(chan error, 1)
	s.confirmed = confirmed
	m.callClient(func(time.Duration) {
		m.subscriptions[s.topic], m.latest, m.latestRoute = s, s, messageRoute{receiver: s.handler}
		if m.isEstablished {
			m.queueSubscribe(s)
		}
	})
	unsubscribe := func() { m.callClient(func(time.Duration) { m.unsubscribe(s) }) }
	if err := waitForResult(ctx, confirmed); err != nil {
		unsubscribe()
		return Subscription{}, fmt.Errorf("wait for SUBACK: %w", err)
	}
	return Subscription{Start: s.start, Close: unsubscribe}, nil
}

func (m *mqttConnection) unsubscribe(s *mqttSubscription) {
	if m.subscriptions[s.topic] != s {
		return
	}
	delete(m.subscriptions, s.topic)
	if m.latest == s {
		m.latest = nil
	}
	var packetID uint16
	if m.isEstablished {
		packetID = m.queueUnsubscribe(s)
	}
	if m.options.RealPhone != nil {
		m.formerSubscriptions = append(m.formerSubscriptions, &formerSubscription{mqttSubscription: s, packetID: packetID})
	}
}

func (m *mqttConnection) Close() {
	m.callClient(func(time.Duration) {
		m.closeStream(stream.Never, 0)
		m.isClosed = true
	})
}

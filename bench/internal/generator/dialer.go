package generator

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
)

const (
	retryInterval = 100 * time.Millisecond
	// sourceAddressCount keeps each address of a process far below its 28,000 ephemeral ports, where connect slows down.
	sourceAddressCount = 4

	slowReceiveBufferBytes = 16 << 10
	// slowReadBytes keeps the library's own buffer from hiding the read limit.
	slowReadBytes = 512
	// slowReadCredit makes up for sleeps that overshoot.
	slowReadCredit = 10 * time.Millisecond
)

// dialer opens one client connection.
type dialer struct {
	generator   *Generator
	number      int
	addresses   []string
	isPhone     bool
	usesSDK     bool
	realPhone   *target.RealPhone
	gate        *gate                  // nil unless the workload interferes with the socket
	tlsSessions tls.ClientSessionCache // nil without TLS
	// recordReceiveLag is nil unless the connection is in the sample.
	recordReceiveLag func(lag time.Duration)
}

// listWeightedIndexes returns each index as many times as its weight, in rounds.
func listWeightedIndexes(weights []int) (indexes []int) {
	for round := 0; len(weights) > 0 && round < slices.Max(weights); round++ {
		for index, weight := range weights {
			if round < weight {
				indexes = append(indexes, index)
			}
		}
	}
	return indexes
}

// newDialer takes doubled, which is a list of addresses twice in a row, so that each rotation is a subslice.
func (g *Generator) newDialer(doubled []string, owned share, index int, isPhone bool) *dialer {
	if isPhone && g.config.Target.PhonesUseMQTT {
		doubled = g.config.Addresses.MQTT
	}
	count, number := len(doubled)/2, owned.offset+index
	// Processes and servers are both assigned round-robin. If their counts had a common divisor, the connections
	// of a failed server would all be in a few processes, so the servers' order shifts after each full cycle.
	cycleLength := cmp.Or(len(g.weightedIndexes), count)
	first := (number + number/(cycleLength*owned.stride)) % cycleLength
	if g.weightedIndexes != nil {
		first = g.weightedIndexes[first]
	}
	d := &dialer{generator: g, number: number, addresses: doubled[first:][:count:count], isPhone: isPhone}
	if len(g.config.Target.CACertificate) > 0 {
		d.tlsSessions = tls.NewLRUClientSessionCache(1)
	}
	return d
}

// connect retries until it succeeds, and returns nil if ctx ends first. It calls reportFailure once if the
// connection is not established within ResponseTimeout. The connection is closed when ctx ends.
func (d *dialer) connect(ctx context.Context, scheduled time.Duration, reportFailure func(error)) target.Connection {
	g := d.generator
	defer g.acquireSetupSlot(scheduled, g.connectSlots)()
	options := target.ConnectOptions{Addresses: d.addresses, Dial: d.dialSocket, IsPhone: d.isPhone, TLSSessions: d.tlsSessions}
	if d.isPhone {
		options.Keepalive, options.RealPhone = g.config.PhoneKeepalive, d.realPhone
	}
	if d.gate == nil && !d.usesSDK {
		options.DialPolled = d.dialPolledSocket
	}
	deadline := host.ReadClock() + g.plan.ResponseTimeout
	for {
		attemptContext, cancel := context.WithTimeout(ctx, g.plan.ResponseTimeout)
		client, err := g.client.Connect(attemptContext, options)
		cancel()
		if err == nil {
			g.connectionCount.Add(1)
			context.AfterFunc(ctx, func() {
				g.connectionCount.Add(-1)
				client.Close()
			})
			return client
		}
		if host.SleepUntil(ctx, host.ReadClock()+retryInterval) != nil {
			return nil
		}
		if host.ReadClock() > deadline {
			deadline = workload.Never
			reportFailure(fmt.Errorf("connect to %s: %w", d.addresses[0], err))
		}
	}
}

// prepareSocket resolves each name once, because a lookup would block the loop of all phones.
func (d *dialer) prepareSocket(address string) (netip.AddrPort, host.DialOptions, error) {
	g, options := d.generator, host.DialOptions{RecordReceiveLag: d.recordReceiveLag}
	resolved, isResolved := g.resolvedAddresses.Load(address)
	if !isResolved {
		found, err := net.ResolveTCPAddr("tcp", address)
		if err != nil {
			return netip.AddrPort{}, options, err
		}
		resolved = found.AddrPort()
		g.resolvedAddresses.Store(address, resolved)
	}
	server := resolved.(netip.AddrPort)
	if ip := server.Addr().Unmap(); ip.Is4() && ip.IsLoopback() {
		process, source := g.config.ProcessIndex, d.number/g.config.Layout.CountProcesses()%sourceAddressCount
		options.Source = netip.AddrFrom4([4]byte{127, byte(16 + process>>8), byte(process), byte(1 + source)})
	}
	if d.gate != nil {
		options.RecordReceiveLag = nil
		if d.gate.readInterval > 0 {
			options.ReceiveBufferBytes = slowReceiveBufferBytes
		}
	}
	return server, options, nil
}

func (d *dialer) dialPolledSocket(poller *host.Poller, address string) (host.PolledSocket, error) {
	server, options, err := d.prepareSocket(address)
	if err != nil {
		return host.PolledSocket{}, err
	}
	return poller.Connect(server, options)
}

func (d *dialer) dialSocket(ctx context.Context, address string) (net.Conn, error) {
	if d.gate != nil && d.gate.waitIfFrozen() {
		return nil, net.ErrClosed
	}
	server, options, err := d.prepareSocket(address)
	if err != nil {
		return nil, err
	}
	raw, err := host.DialRawSocket(ctx, server, options)
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	if d.gate != nil {
		return &gatedSocket{raw, d.gate}, nil
	}
	return raw, nil
}

// gate applies a read limit and a disconnect fault to the sockets of one session, underneath the client library.
type gate struct {
	generator *Generator
	ctx       context.Context // of the session
	// readInterval is the time that one message adds to nextReadTime, or 0 without a read limit.
	readInterval time.Duration
	nextReadTime atomic.Int64 // on the host's clock
	isFrozen     atomic.Bool
}

func (g *gate) chargeMessage() {
	g.nextReadTime.Store(max(g.nextReadTime.Load(), int64(host.ReadClock()-slowReadCredit)) + int64(g.readInterval))
}

// waitIfFrozen blocks until the session ends, and then returns true, if the gate is frozen.
func (g *gate) waitIfFrozen() bool {
	if !g.isFrozen.Load() {
		return false
	}
	<-g.ctx.Done()
	return true
}

type gatedSocket struct {
	net.Conn
	gate *gate
}

func (s *gatedSocket) Read(buffer []byte) (int, error) {
	g := s.gate
	if drainTime := g.generator.getOrigin() + g.generator.plan.End; g.readInterval > 0 && host.ReadClock() < drainTime {
		if host.SleepUntil(g.ctx, min(time.Duration(g.nextReadTime.Load()), drainTime)) != nil {
			return 0, net.ErrClosed
		}
		buffer = buffer[:min(len(buffer), slowReadBytes)]
	}
	count, err := s.Conn.Read(buffer)
	if g.waitIfFrozen() {
		return 0, net.ErrClosed
	}
	return count, err
}

func (s *gatedSocket) Write(buffer []byte) (int, error) {
	if s.gate.waitIfFrozen() {
		return 0, net.ErrClosed
	}
	return s.Conn.Write(buffer)
}

// Close keeps a frozen socket open until the session ends, even if the library gives up on it.
func (s *gatedSocket) Close() error {
	if s.gate.isFrozen.Load() {
		context.AfterFunc(s.gate.ctx, func() { s.Conn.Close() })
		return nil
	}
	return s.Conn.Close()
}

// Package linktest simulates hosts whose nodes send numbered frames on all sessions, for the tests of transports.
package linktest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
	"github.com/hivelane/hivelane/internal/wire"
)

// Transport is the code under test. Poll runs before a node sends its frames, and Flush afterwards.
type Transport interface {
	Poll()
	Flush()
}

// Node checks the order and the content of the frames that it receives.
type Node[T Transport] struct {
	*simnet.Process
	Fleet     *Fleet[T]
	Info      wire.NodeInfo
	Links     *link.Manager
	Transport T
	// sentCounts and receivedCounts number the frames of each session.
	sentCounts, receivedCounts map[link.Session]uint64
	nextSendAt                 time.Duration
}

// Fleet is a world of Nodes.
type Fleet[T Transport] struct {
	*simnet.World
	Test   testing.TB
	Random *rand.Rand
	Logger *slog.Logger
	Nodes  []*Node[T]
	// SendInterval is 0 while the nodes send only heartbeats.
	SendInterval time.Duration
	// IsFaulty holds the nodes whose sessions may end or be slow.
	IsFaulty map[wire.NodeID]bool
	// LongestDelay and LostSessionCount cover the sessions between other nodes.
	LongestDelay     time.Duration
	LostSessionCount int

	startNode func(*Node[T])
}

// Shape is BrokerHostCount hosts with brokers and then one with gateways, all with NodesPerHost nodes.
type Shape struct {
	BrokerHostCount, NodesPerHost int
	// Version, unless 0, is the only peer protocol version that the nodes speak.
	Version int
}

// Start returns a fleet that has run long enough to be linked.
func Start[T Transport](test testing.TB, seed uint64, shape Shape, newTransport func(*Node[T]) T) *Fleet[T] {
	random := rand.New(rand.NewPCG(seed, 1))
	f := &Fleet[T]{
		World: simnet.NewWorld(random), Test: test, Random: random, Logger: slog.New(slog.DiscardHandler), IsFaulty: map[wire.NodeID]bool{},
	}
	directory := wire.Directory{Version: 1}
	for index := range (shape.BrokerHostCount + 1) * shape.NodesPerHost {
		name, hostIndex := fmt.Sprintf("node-%d", index), index/shape.NodesPerHost
		info := wire.NodeInfo{ID: wire.NodeID(random.Uint64()), Name: name, Address: name, Machine: fmt.Sprintf("host-%d", hostIndex), Roles: wire.RoleEgress}
		if hostIndex < shape.BrokerHostCount {
			info.Roles = wire.RoleBroker
			directory.Brokers = append(directory.Brokers, info)
		}
		f.SetHost(info.Address, info.Machine)
		f.Nodes = append(f.Nodes, &Node[T]{Fleet: f, Info: info, sentCounts: map[link.Session]uint64{}, receivedCounts: map[link.Session]uint64{}})
	}
	f.startNode = func(n *Node[T]) {
		n.Process = f.StartProcess(n.Info.Address)
		n.Links = link.New(link.Config{
			Self: n.Info, Directory: directory, MaxVersion: shape.Version, FinalizedVersion: shape.Version,
			Clock: &n.Clock, Network: n.Process, Random: random, Logger: f.Logger,
		})
		n.Machine, n.AcceptPeer = n, n.Links.Accept
		n.Transport = newTransport(n)
		n.Links.Observe(n)
		n.Links.Handle(wire.TypePropose, n.checkFrame)
	}
	for _, n := range f.Nodes {
		f.startNode(n)
	}
	f.Run(6 * time.Second)
	f.LostSessionCount = 0 // Two gateways may have dialed each other.
	return f
}

// RestartNode starts a killed node with a new ID. No directory gets that ID, as while the catalog has no leader.
func (f *Fleet[T]) RestartNode(n *Node[T]) {
	n.Info.ID = wire.NodeID(f.Random.Uint64())
	f.startNode(n)
}

// Run advances the time.
func (f *Fleet[T]) Run(duration time.Duration) { f.RunUntil(duration, func() bool { return false }) }

// FindNode returns the node with id.
func (f *Fleet[T]) FindNode(id wire.NodeID) *Node[T] {
	return f.Nodes[slices.IndexFunc(f.Nodes, func(n *Node[T]) bool { return n.Info.ID == id })]
}

// ExpectAllDelivered stops the load, and checks that each running node is linked with each running broker and that
// each session has delivered what was sent.
func (f *Fleet[T]) ExpectAllDelivered() {
	f.Test.Helper()
	f.SendInterval = 0
	f.Run(2 * time.Second)
	for _, sender := range f.Nodes {
		for _, receiver := range f.Nodes {
			outbound, inbound := sender.Links.GetPeer(receiver.Info.ID), receiver.Links.GetPeer(sender.Info.ID)
			switch sentCount, receivedCount := sender.sentCounts[outbound], receiver.receivedCounts[inbound]; {
			case !sender.IsRunning() || !receiver.IsRunning():
			case outbound == nil && receiver.Info.Roles.Has(wire.RoleBroker):
				f.Test.Errorf("%s has no session with %s", sender.Address, receiver.Address)
			case sentCount != receivedCount:
				f.Test.Errorf("%s sent %d frames, and %s received %d", sender.Address, sentCount, receiver.Address, receivedCount)
			}
		}
	}
}

// Poll implements stream.Machine.
func (n *Node[T]) Poll() time.Duration {
	deadline := n.Links.Poll()
	n.Transport.Poll()
	if interval, random := n.Fleet.SendInterval, n.Fleet.Random; interval > 0 {
		if n.Clock.Now >= n.nextSendAt {
			n.nextSendAt = n.Clock.Now + interval
			for peer := range n.Links.ListPeers() {
				n.SendFrame(peer, random.IntN(1<<random.IntN(10)))
			}
		}
		deadline = min(deadline, n.nextSendAt)
	}
	n.Transport.Flush()
	return min(deadline, n.Links.FlushDueFrames())
}

// SendFrame sends the session's next numbered frame.
func (n *Node[T]) SendFrame(peer link.Session, paddingBytes int) {
	number := n.sentCounts[peer]
	n.sentCounts[peer]++
	buffer, start := wire.BeginFrame(peer.Buffer(paddingBytes), wire.TypePropose)
	buffer = wire.AppendUint64(wire.AppendUint64(buffer, number), uint64(n.Fleet.Now()))
	peer.Commit(wire.EndFrame(append(buffer, bytes.Repeat([]byte{byte(number)}, paddingBytes)...), start), stream.Immediate)
}

func (n *Node[T]) checkFrame(peer link.Session, body []byte) error {
	number, padding := binary.LittleEndian.Uint64(body), body[16:]
	if expected := n.receivedCounts[peer]; number != expected || bytes.Count(padding, []byte{byte(number)}) != len(padding) {
		n.Fleet.Test.Fatalf("%s received frame %d from %s, expected an intact frame %d", n.Address, number, peer.GetInfo().Name, expected)
	}
	n.receivedCounts[peer]++
	if !n.isFaulty(peer) {
		n.Fleet.LongestDelay = max(n.Fleet.LongestDelay, n.Fleet.Now()-time.Duration(binary.LittleEndian.Uint64(body[8:])))
	}
	return nil
}

func (n *Node[T]) isFaulty(peer link.Session) bool {
	return n.Fleet.IsFaulty[n.Info.ID] || n.Fleet.IsFaulty[peer.GetInfo().ID]
}

// HandlePeerUp implements link.Observer.
func (n *Node[T]) HandlePeerUp(link.Session) {}

// HandlePeerDown implements link.Observer.
func (n *Node[T]) HandlePeerDown(peer link.Session) {
	if !n.isFaulty(peer) {
		n.Fleet.LostSessionCount++
	}
}

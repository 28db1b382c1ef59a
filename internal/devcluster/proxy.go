package devcluster

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
)

const proxyBufferBytes = 64 << 10

// BlockTraffic stalls everything that from sends to to, on existing and new connections, until Heal.
// Neither node sees an error, as when a network drops packets. It requires Options.PeerProxy.
func (c *Cluster) BlockTraffic(from, to *Node) {
	c.blockTraffic(direction{from, to}, from)
}

func (c *Cluster) blockTraffic(path direction, cause *Node) {
	if c.proxy == nil {
		panic("devcluster: blocking traffic requires Options.PeerProxy")
	}
	c.proxy.block(path, cause)
}

// Isolate blocks both directions between nodes and all other nodes. Clients still reach every node.
func (c *Cluster) Isolate(nodes ...*Node) {
	for _, other := range c.Nodes {
		if slices.Contains(nodes, other) {
			continue
		}
		for _, node := range nodes {
			c.blockTraffic(direction{node, other}, node)
			c.blockTraffic(direction{other, node}, node)
		}
	}
}

// Heal ends every block. Stalled bytes are delivered late, as TCP retransmission would deliver them.
func (c *Cluster) Heal() {
	c.Rejoin(c.Nodes...)
}

// Rejoin ends the Isolate of nodes. Nodes that another call has isolated stay isolated.
func (c *Cluster) Rejoin(nodes ...*Node) {
	if c.proxy != nil {
		c.proxy.unblock(nodes)
	}
}

type direction struct{ from, to *Node }

// block stalls one direction.
type block struct {
	// causes are the isolated nodes for which the block exists.
	causes []*Node
	ended  chan struct{}
}

// peerProxy listens on each node's advertised address. It recognizes the dialing node by its source
// address, which is a distinct address in 127.0.0.0/8.
type peerProxy struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex        sync.Mutex // Guards the fields below.
	nodeBySource map[netip.Addr]*Node
	blocks       map[direction]*block
}

func newPeerProxy() *peerProxy {
	ctx, cancel := context.WithCancel(context.Background())
	return &peerProxy{ctx: ctx, cancel: cancel, nodeBySource: map[netip.Addr]*Node{}, blocks: map[direction]*block{}}
}

// addNode returns the address that forwards to listenAddress, and the source that node must dial from.
func (p *peerProxy) addNode(node *Node, listenAddress string) (proxyAddress string, source netip.Addr, err error) {
	listener, err := net.Listen("tcp", loopbackHost+":0")
	if err != nil {
		return "", source, err
	}
	p.mutex.Lock()
	number := len(p.nodeBySource) + 1
	source = netip.AddrFrom4([4]byte{127, 1, byte(number >> 8), byte(number)})
	p.nodeBySource[source] = node
	p.mutex.Unlock()

	context.AfterFunc(p.ctx, func() { listener.Close() })
	p.goroutines.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			p.goroutines.Go(func() { p.forwardConnection(conn, node, listenAddress) })
		}
	})
	return listener.Addr().String(), source, nil
}

func (p *peerProxy) forwardConnection(inbound net.Conn, to *Node, listenAddress string) {
	defer inbound.Close()
	p.mutex.Lock()
	from := p.nodeBySource[inbound.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()]
	p.mutex.Unlock()

	p.waitUntilUnblocked(direction{from, to})
	outbound, err := new(net.Dialer).DialContext(p.ctx, "tcp", listenAddress)
	if err != nil {
		p.waitUntilUnblocked(direction{to, from})
		return
	}
	defer outbound.Close()
	defer context.AfterFunc(p.ctx, func() { inbound.Close(); outbound.Close() })()

	var copies sync.WaitGroup
	copies.Go(func() { p.copyBytes(outbound, inbound, direction{from, to}) })
	p.copyBytes(inbound, outbound, direction{to, from})
	copies.Wait()
}

// copyBytes forwards one direction and then its end, so a block also hides a closed connection.
func (p *peerProxy) copyBytes(destination, source net.Conn, path direction) {
	buffer := make([]byte, proxyBufferBytes)
	for {
		count, err := source.Read(buffer)
		p.waitUntilUnblocked(path)
		if err != nil {
			destination.Close()
			return
		}
		// After a write error, the opposite direction reads the same failure and reports it.
		if _, err := destination.Write(buffer[:count]); err != nil {
			return
		}
	}
}

func (p *peerProxy) waitUntilUnblocked(path direction) {
	p.mutex.Lock()
	current := p.blocks[path]
	p.mutex.Unlock()
	if current != nil {
		select {
		case <-current.ended:
		case <-p.ctx.Done():
		}
	}
}

func (p *peerProxy) block(path direction, cause *Node) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.blocks[path] == nil {
		p.blocks[path] = &block{ended: make(chan struct{})}
	}
	p.blocks[path].causes = append(p.blocks[path].causes, cause)
}

func (p *peerProxy) unblock(causes []*Node) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for path, current := range p.blocks {
		current.causes = slices.DeleteFunc(current.causes, func(cause *Node) bool { return slices.Contains(causes, cause) })
		if len(current.causes) == 0 {
			close(current.ended)
			delete(p.blocks, path)
		}
	}
}

func (p *peerProxy) close() {
	p.cancel()
	p.goroutines.Wait()
}

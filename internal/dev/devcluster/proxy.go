package devcluster

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hivelane/hivelane/internal/driver/tcpstate"
)

const (
	proxyBufferBytes = 64 << 10
	// One direction of a connection holds up to maxHeldBytes in up to maxHeldChunkCount reads, as a slow
	// network does. On overflow, the proxy stops reading.
	maxHeldBytes      = 8 << 20
	maxHeldChunkCount = 1 << 14
)

// BlockTraffic stalls everything that from sends to to, on existing and new connections, until Heal.
// Neither node sees an error, as when a network drops packets. It requires Options.PeerProxy.
func (c *Cluster) BlockTraffic(from, to *Node) {
	proxy := c.requireProxy()
	proxy.mutex.Lock()
	defer proxy.mutex.Unlock()
	proxy.block(direction{from, to}, from)
}

func (c *Cluster) requireProxy() *peerProxy {
	if c.proxy == nil {
		panic("devcluster: blocking traffic requires Options.PeerProxy")
	}
	return c.proxy
}

// Isolate blocks both directions between nodes and all other nodes. Clients still reach every node.
func (c *Cluster) Isolate(nodes ...*Node) { c.requireProxy().blockNodes(nodes, true, true) }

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
	logFile    *os.File
	logger     *slog.Logger

	mutex        sync.Mutex // Guards the fields below.
	nodeBySource map[netip.Addr]*Node
	blocks       map[direction]*block
	slowdowns    []*slowdown
}

// newPeerProxy returns a proxy that logs to proxy.log in directory.
func newPeerProxy(directory string) (*peerProxy, error) {
	logFile, err := os.OpenFile(filepath.Join(directory, "proxy.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	return &peerProxy{
		ctx: ctx, cancel: cancel, logFile: logFile, logger: slog.New(slog.NewTextHandler(logFile, nil)),
		nodeBySource: map[netip.Addr]*Node{}, blocks: map[direction]*block{},
	}, nil
}

// addNode returns the address that forwards to listenPort, and the source that node must dial from.
// For a host, both are the first of one port per core.
func (p *peerProxy) addNode(node *Node, listenPort int) (proxyAddress string, source netip.Addr, err error) {
	proxyPort, listeners, err := openPortRange(max(node.CoreCount, 1), func(port int) (int, net.Listener, error) {
		listener, err := net.Listen("tcp", formatLoopbackAddress(port))
		if err != nil {
			return 0, nil, err
		}
		return listener.Addr().(*net.TCPAddr).Port, listener, nil
	})
	if err != nil {
		return "", source, err
	}
	p.mutex.Lock()
	number := len(p.nodeBySource) + 1
	source = netip.AddrFrom4([4]byte{127, 1, byte(number >> 8), byte(number)})
	p.nodeBySource[source], node.proxy = node, p
	p.mutex.Unlock()

	for index, listener := range listeners {
		context.AfterFunc(p.ctx, func() { listener.Close() })
		p.goroutines.Go(func() { p.acceptConnections(listener, node, formatLoopbackAddress(listenPort+index)) })
	}
	return formatLoopbackAddress(proxyPort), source, nil
}

func (p *peerProxy) acceptConnections(listener net.Listener, node *Node, listenAddress string) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		p.goroutines.Go(func() { p.forwardConnection(conn, node, listenAddress) })
	}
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

// chunk is the result of one read.
type chunk struct {
	data   []byte
	readAt time.Time
}

// copyBytes forwards one direction and then its end, so a block also hides a closed connection.
func (p *peerProxy) copyBytes(destination, source net.Conn, path direction) {
	chunks, heldBytes := make(chan chunk, maxHeldChunkCount), semaphore.NewWeighted(maxHeldBytes)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, proxyBufferBytes); ; {
			count, err := source.Read(buffer)
			if err != nil {
				p.logConnectionEnd(destination, source, path, err)
			}
			p.waitUntilUnblocked(path)
			if err != nil || heldBytes.Acquire(p.ctx, int64(count)) != nil {
				return
			}
			chunks <- chunk{data: bytes.Clone(buffer[:count]), readAt: time.Now()}
		}
	}()
	// After a write error, the opposite direction reads the same failure and reports it.
	var writeError error
	for next := range chunks {
		if writeError == nil {
			writeError = p.writeChunk(destination, next, path)
		}
		heldBytes.Release(int64(len(next.data)))
	}
	destination.Close()
}

func (p *peerProxy) writeChunk(destination net.Conn, next chunk, path direction) error {
	for data := next.data; len(data) > 0; {
		count := len(data)
		if slowdown := p.findSlowdown(path); slowdown != nil {
			count = slowdown.waitForDelivery(next.readAt, count)
		}
		if _, err := destination.Write(data[:count]); err != nil {
			return err
		}
		data = data[count:]
	}
	return nil
}

// logConnectionEnd records both sockets when a node closes its end. With the nodes' own "peer lost" records,
// the byte counts show at which hop a silent link's bytes were.
func (p *peerProxy) logConnectionEnd(destination, source net.Conn, path direction, cause error) {
	if errors.Is(cause, net.ErrClosed) || path.from == nil || path.to == nil {
		return
	}
	p.mutex.Lock()
	isBlocked := p.blocks[path] != nil || p.blocks[direction{path.to, path.from}] != nil
	p.mutex.Unlock()
	p.logger.Info("connection closed", "by", path.from.Name, "peer", path.to.Name, "cause", cause, "is_blocked", isBlocked,
		"socket", tcpstate.DescribeConn(source.(*net.TCPConn)), "peer_socket", tcpstate.DescribeConn(destination.(*net.TCPConn)))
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

// blockNodes blocks the selected directions between nodes and all other nodes.
func (p *peerProxy) blockNodes(nodes []*Node, blocksInbound, blocksOutbound bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, other := range p.nodeBySource {
		if slices.Contains(nodes, other) {
			continue
		}
		for _, node := range nodes {
			if blocksInbound {
				p.block(direction{other, node}, node)
			}
			if blocksOutbound {
				p.block(direction{node, other}, node)
			}
		}
	}
}

// block requires mutex.
func (p *peerProxy) block(path direction, cause *Node) {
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
	p.logFile.Close()
}

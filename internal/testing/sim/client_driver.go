package sim

import (
	"slices"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
)

// clientDriver implements clientcore.Driver on simulated streams.
type clientDriver struct {
	process *simnet.Process
	sockets []*clientSocket
	// readPauseCount is positive while the application blocks in a handler.
	readPauseCount int
	dialCount      int
	closedCount    int
	// delayOpen, if set, stands for a slow TLS handshake.
	delayOpen func(open func())
}

// clientSocket is the stream.Handler of one clientcore.Connection.
type clientSocket struct {
	driver     *clientDriver
	connection *clientcore.Connection
	// conn is nil during the dial.
	conn     stream.Conn
	isClosed bool
}

func (d *clientDriver) Dial(connection *clientcore.Connection) {
	d.dialCount++
	socket := &clientSocket{driver: d, connection: connection}
	connection.DriverState, d.sockets = socket, append(d.sockets, socket)
	d.process.DialClient(connection.Address, func(conn stream.Conn) stream.Handler {
		socket.conn = conn
		if socket.isClosed {
			conn.Close()
		}
		conn.SetReadPaused(d.readPauseCount > 0)
		if d.delayOpen != nil {
			d.delayOpen(func() { d.process.Call(connection.HandleOpen) })
		} else {
			connection.HandleOpen()
		}
		return socket
	}, socket.HandleClose)
}

func (d *clientDriver) Close(connection *clientcore.Connection) {
	socket := connection.DriverState.(*clientSocket)
	d.sockets = slices.DeleteFunc(d.sockets, func(other *clientSocket) bool { return other == socket })
	socket.isClosed = true
	if socket.conn != nil {
		socket.conn.Close()
		d.closedCount++
	}
}

func (d *clientDriver) IsReadPaused(*clientcore.Connection) bool { return d.readPauseCount > 0 }

// addReadPause adds delta, 1 or -1, to readPauseCount.
func (d *clientDriver) addReadPause(delta int) {
	d.process.Call(func() {
		d.readPauseCount += delta
		for _, socket := range d.sockets {
			if socket.conn != nil {
				socket.conn.SetReadPaused(d.readPauseCount > 0)
			}
		}
	})
}

// writeOutput takes output only while a stream is writable, as the SDK's blocking writer does.
func (d *clientDriver) writeOutput(core *clientcore.Core) {
	for _, connection := range core.GetConnections() {
		conn := connection.DriverState.(*clientSocket).conn
		if conn == nil || !connection.HasOutput() {
			continue
		}
		if conn.CountQueuedBytes() == 0 {
			conn.Commit(connection.AppendOutput(d.process.Clock.Now, conn.Buffer(0)), stream.Immediate)
		}
		if connection.HasOutput() {
			conn.NotifyWhenDrained()
		}
	}
}

func (s *clientSocket) HandleData(data []byte) int {
	return s.connection.HandleData(s.driver.process.Clock.Now, data)
}

func (s *clientSocket) HandleDrain() {}

func (s *clientSocket) HandleClose(err error) {
	s.connection.HandleClose(s.driver.process.Clock.Now, err)
}

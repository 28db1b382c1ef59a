package eventloop

import (
	"fmt"

	"github.com/hivelane/hivelane/internal/driver/tcpstate"
)

// DescribeSocket implements stream.SocketDescriber.
func (c *conn) DescribeSocket() string {
	if c.closed {
		return ""
	}
	var state string
	if c.ring != nil {
		state = c.ring.Describe()
	} else {
		state = tcpstate.Describe(c.descriptor, c.CountQueuedBytes())
	}
	return fmt.Sprintf("queued_bytes=%d blocked=%t readable=%t in_read_queue=%t in_write_queue=%t since_write=%s %s",
		c.CountQueuedBytes(), c.flow.IsBlocked, c.readable, c.inReadQueue, c.flow.IsQueued(), c.loop.clock.Now-c.flow.WrittenAt, state)
}

// closeAfterReadError adds a link's state to err, because the other end closes a link that times out and
// the descriptor is released before HandleClose.
func (c *conn) closeAfterReadError(err error) {
	if c.isPeer {
		err = fmt.Errorf("%w [%s]", err, c.DescribeSocket())
	}
	c.closeWithError(err)
}

package gateway

import (
	"container/heap"
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// Deadlines are rounded up to deadlineGranularity, so that the checks share wake-ups.
	deadlineGranularity = 50 * time.Millisecond
	// maxHeartbeatInterval is below the time after which an SDK client with an unanswered request suspects
	// a silent gateway, whatever its keepalive.
	maxHeartbeatInterval = failover.ClientHeartbeatInterval
)

// deadlineHeap orders the clients by their next check. Receiving data does not touch it: the check
// finds the later deadline and schedules itself again, so a live client costs one update per timeout.
type deadlineHeap []*Client

func (h deadlineHeap) Len() int           { return len(h) }
func (h deadlineHeap) Less(i, j int) bool { return h[i].checkAt < h[j].checkAt }

func (h deadlineHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = int32(i), int32(j)
}

func (h *deadlineHeap) Push(value any) {
	c := value.(*Client)
	c.heapIndex = int32(len(*h))
	*h = append(*h, c)
}

func (h *deadlineHeap) Pop() any {
	last := len(*h) - 1
	c := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	return c
}

func (h deadlineHeap) getDeadline() time.Duration {
	if len(h) == 0 {
		return stream.Never
	}
	return h[0].checkAt
}

func roundDeadline(deadline time.Duration) time.Duration {
	if deadline == stream.Never {
		return deadline
	}
	return (deadline + deadlineGranularity - 1).Truncate(deadlineGranularity)
}

// getIdleDeadline does not count the time for which the gateway chooses not to read.
func (c *Client) getIdleDeadline() time.Duration {
	if c.idleTimeout == 0 {
		return stream.Never
	}
	if c.pauseReasons&^pausedForSendQueue != 0 {
		return c.gateway.Clock.Now + c.idleTimeout
	}
	return c.lastReceivedAt + c.gateway.Clock.PausedTime + c.idleTimeout
}

func (c *Client) needsHeartbeat() bool {
	return c.pauseReasons&(pausedForIngress|pausedForToken|pausedForTurn) != 0 && c.heartbeatInterval > 0
}

func (c *Client) computeCheckTime() time.Duration {
	checkAt := min(c.closeAt, c.expiresAt, c.getIdleDeadline(), c.getTurnDeadline())
	if c.needsHeartbeat() {
		checkAt = min(checkAt, c.gateway.Clock.Now+c.GetHeartbeatInterval())
	}
	return roundDeadline(checkAt)
}

// scheduleCheck only moves the check earlier; one that comes too early does no harm.
func (c *Client) scheduleCheck() {
	if checkAt := c.computeCheckTime(); checkAt < c.checkAt && !c.isClosed {
		c.checkAt = checkAt
		heap.Fix(&c.gateway.clients, int(c.heapIndex))
	}
}

func (g *Gateway) checkDeadlines() {
	now := g.Clock.Now
	for budget := clientsPerPoll; budget > 0 && g.clients.getDeadline() <= now; budget-- {
		c := g.clients[0]
		switch {
		case now >= c.closeAt && c.isMoving:
			c.rejectConnection()
		case now >= c.closeAt:
			g.statistics.TimeoutCount++
			c.Disconnect(wire.StatusTooOld, fmt.Sprintf("the handshake did not finish within %s", g.config.HandshakeTimeout))
		case c.identity.IsRevoked():
			c.Disconnect(wire.StatusForbidden, errKeyRemoved.Error())
		case now >= c.expiresAt && g.checkBan(c.identity.Subject) != nil:
			c.Disconnect(wire.StatusForbidden, g.checkBan(c.identity.Subject).Error())
		case now >= c.expiresAt:
			c.expireToken()
		case now >= c.getIdleDeadline():
			g.statistics.TimeoutCount++
			c.reportTimeout()
			c.Disconnect(wire.StatusTooOld, fmt.Sprintf("nothing was received for %s", c.idleTimeout))
		default:
			if c.needsHeartbeat() {
				c.protocol.SendHeartbeat()
			}
			if now >= c.getTurnDeadline() {
				c.endTurnWait()
			}
			c.checkAt = c.computeCheckTime()
			heap.Fix(&g.clients, 0)
		}
	}
}

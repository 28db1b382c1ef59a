package mqtt

import (
	"math"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/invariant"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxReceiptCount is above the Receive Maximum, of which an MQTT 3.1.1 client does not learn.
const maxReceiptCount = 4 * maxPendingAckCount

// receipt ties the packet identifier of a QoS 2 publish to its counter. A persistent session saves it
// before the first attempt, so that another gateway repeats the publish with the same counter and the
// shard recognizes the duplicate.
type receipt struct {
	packetID uint16
	// counter is 0 if the client supplies its own.
	counter uint64
	// unixMicro is the time of the first attempt.
	unixMicro   int64
	isPublished bool
	// isUnresolved means that this connection's producer has the publish.
	isUnresolved bool
}

func (c *connection) findReceipt(packetID uint16) *receipt {
	for _, candidate := range c.inbox.receipts {
		if candidate.packetID == packetID {
			return candidate
		}
	}
	return nil
}

func (c *connection) removeReceipt(removed *receipt) {
	if index := slices.Index(c.inbox.receipts, removed); index >= 0 {
		c.inbox.receipts = slices.Delete(c.inbox.receipts, index, index+1)
	}
}

// getLowestReceiptCounter returns the lowest counter that the client may still repeat.
func (c *connection) getLowestReceiptCounter() uint64 {
	for _, candidate := range c.inbox.receipts {
		if candidate.counter != 0 {
			return candidate.counter
		}
	}
	return math.MaxUint64
}

// answerRepetition reports whether a QoS 2 publish is known to be published, or is being published.
func (c *connection) answerRepetition(packetID uint16) bool {
	known := c.findReceipt(packetID)
	if known != nil && known.isPublished {
		c.inbox.acks.Push(&pendingAck{packetID: packetID, qos: 2, isDue: true})
		c.sendDueAcks()
	}
	return known != nil && (known.isPublished || known.isUnresolved)
}

// reuseEarlierCounter makes message a retry if an earlier connection left its outcome open.
//
// After wire.MaxRetryAge the counter must no longer be stored, but its shard may still have it, because log time stands
// still in an outage. The attempts are then lookups. If one finds nothing, the next repetition gets a new counter.
func (c *connection) reuseEarlierCounter(packetID uint16, message *producer.Request) {
	earlier := c.findReceipt(packetID)
	if earlier == nil || earlier.counter == 0 {
		return
	}
	message.Counter = earlier.counter
	message.RetryAge = time.Duration(max(c.server.clock.UnixMicro-earlier.unixMicro, 0))*time.Microsecond + maxClockOffset
	if message.RetryAge >= wire.MaxRetryAge-proposalTimeout {
		c.inbox.lastLookupCounter = max(c.inbox.lastLookupCounter, earlier.counter)
		// A lookup has no age limit, so its producer only needs to know that there was an earlier attempt.
		message.RetryAge = time.Millisecond
	}
}

func (c *connection) addReceipt(packetID uint16, message *producer.Request, hasOwnCounter bool) *receipt {
	inbox, added := &c.inbox, c.findReceipt(packetID)
	if message.RetryAge > 0 {
		added.isUnresolved = true
		return added
	}
	c.removeReceipt(added)
	added = &receipt{packetID: packetID, unixMicro: c.server.clock.UnixMicro, isUnresolved: true}
	inbox.receipts = append(inbox.receipts, added)
	if !hasOwnCounter {
		return added
	}
	added.counter = message.Counter
	if c.isPersistent() && !inbox.isAwaitingSave {
		inbox.isAwaitingSave, inbox.isSaveBatchOpen = true, true
		c.requireSavedSession(func() {
			inbox.isAwaitingSave = false
			c.sendAttempts()
		})
	}
	return added
}

// resolveReceipt keeps a receipt whose publish a retry can still resolve. StatusUnknown for a counter
// that the shard had to remember means that it was never accepted, so the repetition needs a new one.
func (c *connection) resolveReceipt(resolved *receipt, outcome *producer.Outcome) {
	if !resolved.isUnresolved {
		invariant.Panicf("the publish with packetID=%d and counter=%d has a second outcome", resolved.packetID, resolved.counter)
	}
	resolved.isUnresolved, resolved.isPublished = false, outcome.Kind == producer.Acknowledged
	// A shard that answers with a refusal of its own has also found no duplicate.
	isNeverAccepted := outcome.Status == wire.StatusUnknown || outcome.Status == wire.StatusTopicQuota
	if outcome.Kind == producer.Refused || outcome.Kind == producer.Unknown && isNeverAccepted {
		c.removeReceipt(resolved)
	}
}

// handlePubrel saves before it answers: the client then reuses the packet identifier, and a saved
// receipt would make the new message look like a duplicate.
func (c *connection) handlePubrel(body []byte) (isHandled bool, err *packet.Error) {
	if c.inbox.pendingReleaseCount >= maxPendingAckCount {
		return false, nil
	}
	answer := packet.Answer{Type: packet.TypePubcomp}
	if answer.PacketID, _, err = packet.DecodeAcknowledgment(body, c.version); err != nil {
		return true, err
	}
	// A repeated PUBREL has no receipt, and succeeds too: MQTT.js takes Packet Identifier not found for a failed publish.
	c.removeReceipt(c.findReceipt(answer.PacketID))
	c.inbox.pendingReleaseCount++
	c.requireSavedSession(func() {
		c.inbox.pendingReleaseCount--
		if c.inbox.pendingReleaseCount < 0 {
			invariant.Panicf("the PUBREL with packetID=%d is answered twice", answer.PacketID)
		}
		c.sendAnswer(&answer, "", stream.Deferred)
		c.sendDueAcks()
		c.ResumeProposals()
	})
	return true, nil
}

package mqtt

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// A delivery gets one PUBREL for each PUBLISH. libmosquitto 2.0 stores every repetition, and would deliver such a copy
// in place of a later message with its identifier, even in another session. It delivers one copy at each PUBREL, and
// the gateway cannot know how many it has.
//
// Invariants:
//   - A topic's first PUBRELs keep the order of their deliveries, so every client first gets its messages in order.
//   - A further PUBREL follows the previous one's PUBCOMP, because Paho Java delivers its copy at each one until then.
//   - A topic's last queued delivery waits for all PUBRELs of its earlier ones, so libmosquitto ends with the newest.
//
// Releasing one delivery at a time keeps the copies of each one together, and takes a round trip for each. So once that
// has lasted for maxSerialDuration, the deliveries share their round trips. libmosquitto can then deliver 1, 2, 1, 2,
// 3, as it could at QoS 1.

const (
	maxSerialDuration = time.Second
	// The last serialCount deliveries are always released one at a time. That is libmosquitto's window in MQTT 5.
	serialCount = maxRepetitionCount / exactlyOnceWindowDivisor
)

// queuedPubrel has the order and the key of its sentDelivery.
type queuedPubrel struct {
	packetID uint16
	order    uint64
	topic    deliveryKey
}

// pubrelQueue has the released deliveries that have yet to get their last PUBREL.
type pubrelQueue struct {
	// savingCount counts those that will enter waiting after their save.
	savingCount int
	// waiting has those without a PUBREL, in order. repeating has the others, which await a PUBCOMP.
	waiting   []queuedPubrel
	repeating map[uint16]struct{}
	// byTopic counts both. The maps are nil until a delivery has a repetition.
	byTopic map[deliveryKey]pubrelCounts
	// startedAt is the last time at which the queue was empty.
	startedAt time.Duration
}

type pubrelCounts struct{ waiting, repeating int }

func (q *pubrelQueue) countQueued() int { return len(q.waiting) + len(q.repeating) }

// countDelayedPubrels returns the released deliveries whose last PUBREL a new PUBLISH would overtake. It accepts a nil
// receiver.
func (q *exactlyOnceQueue) countDelayedPubrels() int {
	if q == nil {
		return 0
	}
	return q.pubrels.savingCount + q.pubrels.countQueued()
}

func (q *pubrelQueue) addCounts(topic deliveryKey, waiting, repeating int) {
	counts := q.byTopic[topic]
	if counts = (pubrelCounts{counts.waiting + waiting, counts.repeating + repeating}); counts == (pubrelCounts{}) {
		delete(q.byTopic, topic)
	} else {
		q.byTopic[topic] = counts
	}
}

func (w *window) queuePubrel(next queuedPubrel) {
	q := &w.ensureExactlyOnceQueue().pubrels
	if q.countQueued() == 0 {
		if w.inFlight[next.packetID].repetitionCount == 0 {
			w.sendPubrel(next)
			return
		}
		q.repeating, q.byTopic = make(map[uint16]struct{}), make(map[deliveryKey]pubrelCounts)
		q.startedAt = w.client.server.clock.Now
	}
	q.waiting = append(q.waiting, next)
	q.addCounts(next.topic, 1, 0)
	w.sendWaitingPubrels()
}

func (w *window) sendWaitingPubrels() {
	q := &w.exactlyOnce.pubrels
	isSerial := w.client.server.clock.Now-q.startedAt < maxSerialDuration || q.countQueued() <= serialCount
	for index := 0; index < len(q.waiting) && (!isSerial || len(q.repeating) == 0); {
		next := q.waiting[index]
		if counts := q.byTopic[next.topic]; counts.waiting == 1 && counts.repeating > 0 {
			index++
			continue
		}
		q.waiting = slices.Delete(q.waiting, index, index+1)
		if q.addCounts(next.topic, -1, 0); !w.sendPubrel(next) {
			q.repeating[next.packetID] = struct{}{}
			q.addCounts(next.topic, 0, 1)
		}
	}
}

func (w *window) sendPubrel(next queuedPubrel) (isLast bool) {
	sent := w.inFlight[next.packetID]
	if sent.order != next.order {
		return true // The PUBCOMP of a previous connection's PUBREL has completed it.
	}
	w.client.sendAnswer(&packet.Answer{Type: packet.TypePubrel, PacketID: next.packetID}, "", stream.Normal)
	return sent.repetitionCount == 0
}

// repeatPubrel handles the PUBCOMP of a delivery that has a repetition left.
func (w *window) repeatPubrel(packetID uint16, sent *sentDelivery) {
	q := &w.ensureExactlyOnceQueue().pubrels
	if _, isRepeating := q.repeating[packetID]; !isRepeating {
		return // It answers a previous connection's PUBREL.
	}
	sent.repetitionCount--
	w.inFlight[packetID] = *sent
	if w.sendPubrel(queuedPubrel{packetID, sent.order, sent.key}) {
		delete(q.repeating, packetID)
		q.addCounts(sent.key, 0, -1)
		w.sendWaitingPubrels()
	}
}

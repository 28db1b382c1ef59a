package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/fifo"
)

const (
	// The socket is asked for its progress once minTransitCheckCount more deliveries are in transit.
	minTransitCheckCount = 16
	// At maxTransitCount, messages wait behind their cursors, and the socket is asked every transitPollInterval.
	maxTransitCount     = 8192
	transitPollInterval = 20 * time.Millisecond
)

// transit holds the QoS 0 deliveries of a persistent session until TCP has acknowledged them, since MQTT
// never does. A phone that loses its network would otherwise miss all that is written until the keepalive ends.
type transit struct {
	deliveries fifo.Queue[transitDelivery]
	// checkAtCount is the length at which the socket is asked next.
	checkAtCount int
	hasTimer     bool
}

type transitDelivery struct {
	origin
	// endBytes is client.writtenBytes after the delivery.
	endBytes uint64
}

// hasDeliveries accepts a nil receiver.
func (t *transit) hasDeliveries() bool { return t != nil && t.deliveries.Len() > 0 }

// addInTransit follows the write of a QoS 0 delivery.
func (w *window) addInTransit(sent *origin) {
	if !w.session.isPersistent() {
		w.sink.completeDelivery(*sent)
		return
	}
	if w.transit == nil {
		w.transit = &transit{checkAtCount: minTransitCheckCount}
	}
	w.transit.deliveries.Push(transitDelivery{*sent, w.client.writtenBytes})
	if w.transit.deliveries.Len() >= w.transit.checkAtCount {
		w.confirmTransit()
	}
}

// confirmTransit completes the deliveries whose last byte has been acknowledged.
func (w *window) confirmTransit() {
	if writtenBytes := w.client.writtenBytes; w.transit != nil {
		w.completeTransit(writtenBytes - min(uint64(w.client.Conn.CountUnacknowledgedBytes()), writtenBytes))
	}
}

// completeTransit completes the deliveries within the connection's first receivedBytes.
func (w *window) completeTransit(receivedBytes uint64) {
	t := w.transit
	if t == nil {
		return
	}
	for t.deliveries.Len() > 0 && t.deliveries.Get(0).endBytes <= receivedBytes {
		confirmed := t.deliveries.Pop()
		w.sink.completeDelivery(confirmed.origin)
	}
	t.checkAtCount = max(2*t.deliveries.Len(), minTransitCheckCount)
}

// hasTransitCapacity starts a timer that resumes the deliveries if it returns false.
func (w *window) hasTransitCapacity() bool {
	t := w.transit
	if t == nil || t.deliveries.Len() < maxTransitCount {
		return true
	}
	if !t.hasTimer {
		t.hasTimer = true
		w.client.server.schedule(transitPollInterval, func() {
			t.hasTimer = false
			w.confirmTransit()
			w.sink.resumeDeliveries()
		})
	}
	return false
}

// settleTransit precedes a save, and asks for another one if deliveries are still in transit.
func (w *window) settleTransit() {
	w.confirmTransit()
	if w.transit.hasDeliveries() {
		w.session.changeCount++
	} else {
		w.transit = nil
	}
}

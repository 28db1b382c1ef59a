package mqtt

import (
	"time"

	"github.com/hivelane/hivelane/internal/gateway/latest"
)

// The latest-only subscriptions of a connection share one latest.Budget. Otherwise a message for each of many would
// queue on a slow link, ahead of the ordinary topics. A source that finds no room waits, and gets a grant for one
// message in its turn.
//
// Invariant: while a source waits, the budget has no room, or a call of resumeDeliveries is scheduled.

const (
	// grantTimeout passes the room to the next sources. A topic uses its grant in a later round of the driver, or never
	// if its message has expired meanwhile.
	grantTimeout = 10 * time.Millisecond
	// minGrantBytes is the estimate for a source's first message.
	minGrantBytes = 256
)

type budgetState uint8

const (
	budgetIdle budgetState = iota
	// budgetWaiting is that of the sources in latestSet.waiting.
	budgetWaiting
	budgetGranted
)

// chargedReceipt releases a message's part of the budget with its acknowledgment.
type chargedReceipt struct {
	source  *latestSource
	receipt latest.Receipt
	charge  latest.Charge
}

// Acknowledge implements latest.Receipt.
func (r *chargedReceipt) Acknowledge() {
	if l := r.source; !l.isClosed {
		l.inFlightBytes -= r.charge.ByteCount
		l.outbox.latest.budget.ReleaseCharge(r.charge)
	}
	r.receipt.Acknowledge()
}

// checkBudget reports whether the source may send. If not, it is resumed in its turn.
func (l *latestSource) checkBudget() bool {
	set := l.outbox.latest
	if l.budgetState == budgetIdle && (set.waiting.Len() > 0 || set.budget.CountFreeBytes() <= 0) {
		l.budgetState, l.waitingEntry = budgetWaiting, set.waiting.PushBack(l)
	}
	return l.budgetState != budgetWaiting
}

// chargeBudget returns the receipt that replaces that of message.
func (l *latestSource) chargeBudget(message *latest.Message, receipt latest.Receipt) latest.Receipt {
	charge := l.outbox.latest.budget.ChargeMessage(message)
	l.inFlightBytes, l.lastSentBytes = l.inFlightBytes+charge.ByteCount, charge.ByteCount
	if l.budgetState == budgetGranted {
		l.budgetState = budgetIdle
	}
	return &chargedReceipt{l, receipt, charge}
}

// leaveBudget is part of the close of the source.
func (l *latestSource) leaveBudget() {
	set := l.outbox.latest
	if l.budgetState == budgetWaiting {
		set.waiting.Remove(l.waitingEntry)
	}
	set.budget.CancelBytes(l.inFlightBytes)
	l.outbox.scheduleGrants()
}

// grantBudget resumes as many waiting sources as the budget has room for.
func (o *outbox) grantBudget() {
	set := o.latest
	for grantedBytes := 0; set.waiting.Len() > 0 && set.budget.CountFreeBytes() > grantedBytes; {
		source := set.waiting.Remove(set.waiting.Front()).(*latestSource)
		source.budgetState = budgetGranted
		if o.resumeInTurn(source); source.budgetState == budgetGranted {
			grantedBytes += max(source.lastSentBytes, minGrantBytes)
		}
	}
	o.scheduleGrants()
}

func (o *outbox) scheduleGrants() {
	if set := o.latest; set.waiting.Len() > 0 && set.budget.CountFreeBytes() > 0 && !set.hasGrantTimer {
		set.hasGrantTimer = true
		o.client.server.schedule(grantTimeout, func() {
			set.hasGrantTimer = false
			o.resumeDeliveries()
		})
	}
}

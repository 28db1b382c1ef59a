package broker

import "github.com/hivelane/hivelane/internal/peer/health"

// HandleHealthChange makes a preempted broker give up its leaderships and its positions in the chains.
// One that is slower than that is replaced by its followers instead, since its transfers would be slow too.
func (b *Broker) HandleHealthChange(status health.Status) {
	b.groups.SetYielding(status.Reason == health.ReasonPreempted)
}

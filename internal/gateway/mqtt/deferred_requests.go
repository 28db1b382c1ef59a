package mqtt

import (
	"slices"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// entryState is the progress of an entry.
type entryState uint8

const (
	entryPending entryState = iota
	// entryUnavailable is a topic whose lookup met an outage.
	entryUnavailable
	// entryDone has been applied, refused, or replaced by a later entry with the same filter.
	entryDone
)

// deferredRequests holds the SUBSCRIBE packets that wait for an unavailable shard, so that the connection's
// other packets do not. Their other entries already deliver, which MQTT permits before the SUBACK.
type deferredRequests struct {
	// waiting are not in the requestQueue at the moment.
	waiting []*request
	// byFilter has the entries that are not done, in the order of their arrival.
	byFilter   map[string][]*entry
	entryCount int
}

func (r *request) hasEntry(state entryState) bool {
	return slices.ContainsFunc(r.entries, func(next *entry) bool { return next.state == state })
}

func (r *request) isDone() bool { return !r.hasEntry(entryPending) && !r.hasEntry(entryUnavailable) }

// countEntries accepts a nil receiver.
func (d *deferredRequests) countEntries() int {
	if d == nil {
		return 0
	}
	return d.entryCount
}

func (q *requestQueue) ensureDeferredRequests() *deferredRequests {
	if q.deferred == nil {
		q.deferred = &deferredRequests{byFilter: make(map[string][]*entry)}
		q.set.client.server.schedule(maxRetryDelay, q.retryDeferredRequests)
	}
	return q.deferred
}

func (d *deferredRequests) addEntry(added *entry) {
	if !added.isDeferred {
		added.isDeferred = true
		d.byFilter[added.Text] = append(d.byFilter[added.Text], added)
		d.entryCount++
	}
}

// completeEntry ends an entry. If that has taken effect, the earlier ones with its filter no longer may,
// so they end too. It accepts a nil receiver.
func (d *deferredRequests) completeEntry(completed *entry) {
	completed.state = entryDone
	if d == nil {
		return
	}
	entries := d.byFilter[completed.Text]
	for _, earlier := range entries {
		if earlier == completed || completed.reason.IsFailure() {
			break
		}
		earlier.state = entryDone
	}
	remaining := slices.DeleteFunc(entries, func(next *entry) bool { return next.state == entryDone })
	d.entryCount -= len(entries) - len(remaining)
	d.byFilter[completed.Text] = remaining
	if len(remaining) == 0 {
		delete(d.byFilter, completed.Text)
	}
}

func (q *requestQueue) deferRequest(deferred *request) {
	if deferred.deadline == 0 {
		deferred.deadline = q.set.client.server.clock.Now + outageTimeout
	}
	set := q.ensureDeferredRequests()
	set.waiting = append(set.waiting, deferred)
}

// retryDeferredRequests runs periodically while the connection has any.
func (q *requestQueue) retryDeferredRequests() {
	s, set := q.set.client.server, q.deferred
	if q.set.client.IsClosed() || len(set.waiting)+set.entryCount == 0 {
		q.deferred = nil
		return
	}
	s.schedule(maxRetryDelay, q.retryDeferredRequests)
	hasLeader := func(next *entry) bool {
		return next.state == entryUnavailable &&
			s.gateway.Routes.GetLeader(s.gateway.Ingress.FindShard([]byte(next.Text))) != nil
	}
	set.waiting = slices.DeleteFunc(set.waiting, func(next *request) bool {
		switch {
		case next.hasEntry(entryUnavailable) && s.clock.Now >= next.deadline:
			q.set.client.disconnect(packet.NewError(packet.ReasonServerUnavailable,
				"a SUBSCRIBE waited %s for an unavailable shard", outageTimeout))
		case !next.hasEntry(entryUnavailable) || slices.ContainsFunc(next.entries, hasLeader):
			q.queueRequest(next)
			return true
		}
		return false
	})
}

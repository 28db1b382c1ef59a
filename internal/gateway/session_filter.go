package gateway

import (
	"fmt"
	"maps"
	"slices"

	"github.com/hivelane/hivelane/internal/fifo"
	"github.com/hivelane/hivelane/internal/filter"
	"github.com/hivelane/hivelane/internal/filterfeed"
	"github.com/hivelane/hivelane/internal/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// MaxFilterCount limits a connection's filter subscriptions, each of which has a cursor per shard.
	MaxFilterCount = 10_000
	// maxCheckpointSaveCount limits a connection's unanswered saves; further ones are answered StatusBusy.
	maxCheckpointSaveCount = 16
	// filterQueueShareCount gives a connection's filters the send queue of this many topic subscriptions.
	filterQueueShareCount = 768
)

// CheckFilter returns nil if a client that has filterCount filters among subscriptionCount
// subscriptions may add one to pattern.
func (c *Client) CheckFilter(pattern []byte, filterCount, subscriptionCount int) *Refusal {
	switch err := filter.Validate(string(pattern)); {
	case err != nil:
		return c.gateway.refuse(wire.StatusInvalid, "%v", err)
	case !c.identity.CanFilter(pattern):
		return c.gateway.refuse(wire.StatusForbidden, "the token of subject %q does not permit the filter %q", c.identity.Subject, string(pattern))
	case filterCount >= MaxFilterCount:
		return c.gateway.refuse(wire.StatusRateLimit, "the connection is at its limit of %d filters", MaxFilterCount)
	}
	return c.CheckSubscriptionLimit(subscriptionCount)
}

// sessionFilters exists once a session has used a filter.
type sessionFilters struct {
	byID map[uint32]*filterSink
	// blocked wait for the send queue to drain.
	blocked   fifo.Queue[*filterSink]
	saveCount int
}

func (s *session) getFilters() *sessionFilters {
	if s.filters == nil {
		s.filters = &sessionFilters{byID: make(map[uint32]*filterSink)}
	}
	return s.filters
}

func (s *session) handleSubscribeFilter(body []byte) error {
	var request wire.SubscribeFilter
	if err := request.Decode(body); err != nil {
		return err
	}
	// The request costs work for every shard.
	s.Yield()
	filters := s.getFilters()
	if filters.byID[request.ID] != nil || s.subscriber.FindSubscription(request.ID) != nil {
		return fmt.Errorf("subscription ID %d is in use", request.ID)
	}
	if refusal := s.CheckFilter(request.Filter, len(filters.byID), len(filters.byID)+s.subscriber.CountSubscriptions()); refusal != nil {
		s.sendSubscribeFailure(request.ID, refusal.Status, refusal.Detail)
		return nil
	}
	sink := &filterSink{session: s, id: request.ID, pattern: string(request.Filter)}
	subscription, failure := s.gateway.Filters.Subscribe(sink, string(s.publisher), &request)
	if failure != nil {
		s.sendSubscribeFailure(request.ID, failure.Status, failure.Detail)
	} else {
		sink.subscription, filters.byID[request.ID] = subscription, sink
	}
	return nil
}

func (s *session) handleSaveCheckpoint(body []byte) error {
	var request wire.SaveCheckpoint
	if err := request.Decode(body); err != nil {
		return err
	}
	s.Yield()
	filters, requestID := s.getFilters(), request.Request
	answer := func(status wire.Status, detail string) {
		filters.saveCount--
		result := wire.CheckpointResult{Request: requestID, Status: status, Detail: detail}
		s.Conn.Commit(result.Append(s.Conn.Buffer(len(detail))), stream.Deferred)
	}
	filters.saveCount++
	if refusal := s.CheckFilter(request.Filter, 0, 0); refusal != nil {
		answer(refusal.Status, refusal.Detail)
	} else if filters.saveCount > maxCheckpointSaveCount {
		answer(wire.StatusBusy, "")
	} else if failure := s.gateway.Filters.SaveCheckpoint(string(s.publisher), &request, func(status wire.Status) { answer(status, "") }); failure != nil {
		answer(failure.Status, failure.Detail)
	}
	return nil
}

// The methods of sessionFilters accept a nil receiver.

func (f *sessionFilters) unsubscribe(id uint32) {
	if f != nil && f.byID[id] != nil {
		f.byID[id].subscription.Close()
		delete(f.byID, id)
	}
}

func (f *sessionFilters) listIDs() []uint32 {
	if f == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(f.byID))
}

func (f *sessionFilters) unsubscribeAll() {
	for _, id := range f.listIDs() {
		f.unsubscribe(id)
	}
}

func (f *sessionFilters) revoke(isPermitted func(pattern []byte) bool) {
	for _, id := range f.listIDs() {
		if sink := f.byID[id]; !isPermitted([]byte(sink.pattern)) {
			sink.HandleFilterFailure(&filterfeed.RequestError{Status: wire.StatusForbidden, Detail: "the new token does not permit the filter"})
		}
	}
}

func (f *sessionFilters) resume() {
	for f != nil && f.blocked.Len() > 0 {
		f.blocked.Pop().subscription.Resume()
	}
}

// filterSink writes the frames of one filter subscription.
type filterSink struct {
	session      *session
	subscription *filterfeed.Subscription
	id           uint32
	pattern      string
}

func (k *filterSink) checkCapacity() bool {
	s := k.session
	hasCapacity := s.CanDeliver(s.subscriber.CountSubscriptions() + filterQueueShareCount)
	if !hasCapacity {
		s.filters.blocked.Push(k)
	}
	return hasCapacity
}

// HandleFilterMessage implements filterfeed.Sink.
func (k *filterSink) HandleFilterMessage(message wire.FilterMessage) bool {
	if !k.checkCapacity() {
		return false
	}
	conn := k.session.Conn
	message.ID = k.id
	conn.Commit(message.Append(conn.Buffer(len(message.Topic)+len(message.Content))), stream.Normal)
	return true
}

// HandleFilterProgress implements filterfeed.Sink.
func (k *filterSink) HandleFilterProgress(progress wire.FilterProgress) bool {
	if progress.Kind != wire.ProgressConfirmation && !k.checkCapacity() {
		return false
	}
	conn := k.session.Conn
	progress.ID = k.id
	conn.Commit(progress.Append(conn.Buffer(len(progress.Spans))), stream.Normal)
	return true
}

// HandleFilterFailure implements filterfeed.Sink.
func (k *filterSink) HandleFilterFailure(err *filterfeed.RequestError) {
	k.session.filters.unsubscribe(k.id)
	k.session.sendSubscribeFailure(k.id, err.Status, err.Detail)
}

package generator

import (
	"context"
	"fmt"
	"time"

	"github.com/hivelane/hivelane/bench/internal/audit"
	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
	"github.com/hivelane/hivelane/internal/base/prefetch"
)

// subscriber is one client of a group. The generator's mutex guards it, its subscription and its attachment.
type subscriber struct {
	// group differs from that of connection if it has phones_of.
	group         *group
	connection    *subscriberConnection
	topic         int
	generation    int
	generationEnd time.Duration
	isStarted     bool
	// scheduled is the time at which the workload asked for the latest subscribe or resume.
	scheduled time.Duration
	// subscription is nil until the first confirmation on the current topic.
	subscription *subscription
	// attachment is nil unless the connection is established.
	attachment *attachment
}

// subscription lasts from a confirmation to churn, the end of the topic's lifetime or the end of the run.
type subscription struct {
	log     audit.SubscriptionLog
	highest target.Position
	// confirmTime is that of the subscribe or the latest resume. Earlier messages have no latency sample.
	confirmTime time.Duration
	// resumeTime is the scheduled time of the latest resume, and resumeLatency its latency so far, or 0.
	resumeTime    time.Duration
	resumeLatency time.Duration
}

// attachment is one Subscribe call and its target.Handler. It ignores events once the subscriber has another.
type attachment struct {
	subscriber *subscriber
	// group, connection and subscription repeat the subscriber's pointers, so that the cache misses of a
	// message overlap. subscription is nil until the confirmation.
	group        *group
	connection   *subscriberConnection
	subscription *subscription
	session      *session
	// isRetry is true if the product, not the workload, made this call necessary.
	isRetry     bool
	isConfirmed bool
	unsubscribe func()
}

func (s *subscriber) isConfirmed() bool {
	return s.attachment != nil && s.attachment.isConfirmed
}

func (s *subscriber) isOnline() bool {
	return s.isConfirmed() && !s.connection.phone.isOffline()
}

func (s *subscriber) start(scheduled time.Duration) {
	s.isStarted = true
	s.group.generator.startedSubscriberCount++
	s.moveToTopic(scheduled)
	if !s.connection.isStarted {
		s.connection.isStarted = true
		s.connection.openSession(scheduled)
	}
}

// moveToTopic replaces the subscription with one to the current generation of s.topic.
func (s *subscriber) moveToTopic(scheduled time.Duration) {
	gr := s.group
	g := gr.generator
	unsubscribe := s.detach()
	s.endSubscription(g.readTime(), true)
	s.scheduled = scheduled
	generation, end := gr.Class.GetGeneration(s.topic, max(scheduled, g.plan.Begin))
	s.generation, s.generationEnd = generation, end
	if end != workload.Never {
		g.scheduleAction(end, func() {
			if s.generationEnd == end {
				s.moveToTopic(end)
			}
		})
	}
	s.attach(unsubscribe)
}

// detach returns the function that unsubscribes, or nil if the attachment's goroutine will do it.
func (s *subscriber) detach() (unsubscribe func()) {
	if s.isConfirmed() {
		s.group.onlineCount--
	}
	if s.attachment != nil {
		unsubscribe, s.attachment = s.attachment.unsubscribe, nil
	}
	return unsubscribe
}

func (s *subscriber) endSubscription(now time.Duration, isEarly bool) {
	if s.subscription != nil {
		s.recordResumeLatency()
		s.subscription.log.EndTime, s.subscription.log.EndedEarly = now, isEarly
		s.subscription = nil
	}
}

func (s *subscriber) recordResumeLatency() {
	gr := s.group
	if s.subscription.resumeLatency > 0 && gr.generator.plan.IsMeasured(s.subscription.resumeTime) {
		gr.statistics.ResumeLatency.Record(s.subscription.resumeLatency)
	}
	s.subscription.resumeLatency = 0
}

// suspend starts an offline time. Closing the connection unsubscribes.
func (s *subscriber) suspend() {
	g := s.group.generator
	s.detach()
	if !g.guarantees.CanResume {
		s.endSubscription(g.readTime(), true)
	}
	s.recordOffline()
}

func (s *subscriber) recordOffline() {
	if s.subscription != nil {
		s.recordResumeLatency()
		s.subscription.log.AppendOffline(s.group.generator.readTime())
	}
}

func (s *subscriber) scheduleResume(scheduled time.Duration) {
	s.scheduled = scheduled
	if s.subscription != nil {
		s.subscription.resumeTime = scheduled
		s.subscription.log.AppendOnline(scheduled)
	}
}

// attach subscribes or resumes if the connection is established, after calling unsubscribe unless that is nil.
func (s *subscriber) attach(unsubscribe func()) {
	gr, current := s.group, s.connection.session
	if !s.isStarted || current == nil || current.client == nil {
		return
	}
	if s.connection.phone.isOffline() {
		// The session outlasts the connection, so the client unsubscribes when it returns.
		if unsubscribe != nil {
			gr.generator.goroutines.Go(unsubscribe)
		}
		return
	}
	a := &attachment{subscriber: s, group: gr, connection: s.connection, session: current}
	s.attachment = a
	var after *target.Position
	if s.subscription != nil && gr.generator.guarantees.CanResume {
		after = new(s.subscription.highest)
	}
	topic, generation, scheduled := s.topic, s.generation, s.scheduled
	gr.generator.goroutines.Go(func() {
		if unsubscribe != nil {
			unsubscribe()
		}
		defer gr.generator.acquireSetupSlot(scheduled, gr.generator.subscribeSlots)()
		a.subscribe(gr.Class.FormatTopic(topic, generation), gr.FormatFilter(topic), after)
	})
}

func (a *attachment) subscribe(topic, filter string, after *target.Position) {
	s := a.subscriber
	g := s.group.generator
	ctx, cancel := context.WithTimeout(a.session.ctx, g.plan.ResponseTimeout)
	var confirmed target.Subscription
	var err error
	if filter == "" {
		confirmed, err = a.session.client.Subscribe(ctx, topic, after, a)
	} else {
		confirmed, err = a.session.client.(target.PhoneConnection).SubscribeToFilter(ctx, filter, topic, a)
	}
	cancel()
	if err != nil {
		a.retry(fmt.Errorf("subscribe to topic %q: %w", topic, err))
		return
	}
	now := g.readTime()
	g.mutex.Lock()
	isCurrent := s.attachment == a
	if isCurrent {
		a.unsubscribe = confirmed.Close
		a.confirm(now)
		if after == nil {
			s.subscription.log.Start = g.filterPosition(confirmed.Start)
			s.subscription.advance(s.subscription.log.Start)
		}
	}
	g.mutex.Unlock()
	if !isCurrent {
		confirmed.Close()
	}
}

// retry counts a failure and subscribes again, unless the workload has moved on.
func (a *attachment) retry(err error) {
	s := a.subscriber
	g := s.group.generator
	g.mutex.Lock()
	isCurrent := s.attachment == a
	g.mutex.Unlock()
	if !isCurrent {
		return
	}
	s.group.recordFailure(err)
	if host.SleepUntil(a.session.ctx, host.ReadClock()+retryInterval) != nil {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if s.attachment != a {
		return
	}
	s.attach(s.detach())
	if s.attachment != nil {
		s.attachment.isRetry = a.isRetry || a.isConfirmed
	}
}

// confirm takes effect once: when Subscribe returns or at the first event, whichever the library runs first.
func (a *attachment) confirm(now time.Duration) {
	if a.isConfirmed {
		return
	}
	a.isConfirmed = true
	s := a.subscriber
	gr := s.group
	g := gr.generator
	gr.onlineCount++
	a.subscription = s.subscription
	if a.isRetry {
		return
	}
	if g.plan.IsMeasured(now) {
		g.statistics.SubscribeCount++
	}
	if s.subscription == nil {
		if g.plan.IsMeasured(s.scheduled) {
			gr.statistics.SubscribeLatency.Record(now - s.scheduled)
		}
		s.subscription = &subscription{
			log:        audit.SubscriptionLog{Group: gr.Index, Topic: s.topic, Generation: s.generation, ConfirmTime: now, Records: s.allocateLog(now)},
			resumeTime: workload.Never,
		}
		g.subscriptionLogs = append(g.subscriptionLogs, &s.subscription.log)
	}
	a.subscription, s.subscription.confirmTime = s.subscription, now
}

func (s *subscriber) allocateLog(now time.Duration) []byte {
	gr := s.group
	plan := gr.generator.plan
	seconds := max(min(s.generationEnd, plan.End)-max(now, plan.Begin), 0).Seconds()
	if gr.ChurnRate > 0 {
		seconds = min(seconds, float64(gr.ClientCount)/gr.ChurnRate)
	}
	return allocateLog(gr.Class.GetTopicRate(s.topic)*seconds, audit.BytesPerDelivery)
}

// advance reports whether position is new.
func (s *subscription) advance(position target.Position) bool {
	if position.Compare(s.highest) <= 0 {
		return position == target.Position{}
	}
	s.highest = position
	return true
}

// Prefetch implements target.Prefetcher. It takes no lock: a stale pointer only loads memory needlessly.
//
//go:norace
func (a *attachment) Prefetch(depth int) {
	switch {
	case depth == 0:
		prefetch.Value(a)
	case depth == 1:
		prefetch.Value(a.subscriber)
		prefetch.Value(a.connection)
		prefetch.Value(a.subscription)
	case a.subscription != nil:
		prefetchTail(a.subscription.log.Records)
	}
}

// HandleMessage implements target.Handler.
func (a *attachment) HandleMessage(position target.Position, payload []byte) {
	s, gr := a.subscriber, a.group
	g := gr.generator
	now, position := g.readTime(), g.filterPosition(position)
	message, isIntact := decodePayload(payload)
	if gr.ReadLimit > 0 {
		a.session.gate.chargeMessage()
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if s.attachment != a {
		return
	}
	a.confirm(now)
	if !isIntact {
		gr.statistics.CorruptCount++
		return
	}
	gr.recordDelivery(a.subscription, &delivery{message, position, now, a.connection.lastArrival, a.session.client})
}

// delivery is the receipt of an intact message.
type delivery struct {
	header
	position target.Position
	// arrival is subscriberConnection.lastArrival.
	time, arrival time.Duration
	client        target.Connection // nil if unknown
}

func (gr *group) recordDelivery(current *subscription, message *delivery) {
	g, now, position := gr.generator, message.time, message.position
	topic, generation := current.log.Topic, current.log.Generation
	publisherCount := uint32(gr.Class.PublishersPerTopic)
	publisher := message.publisher - uint32(topic)*publisherCount
	if int(message.class) != gr.Class.Index || publisher >= publisherCount || int(message.generation) != generation {
		gr.statistics.CorruptCount++
		return
	}
	current.log.AppendMessage(now, position, publisher, message.counter)
	if !current.advance(position) {
		return
	}
	// Duplicates are no progress: they could prolong the drain without end.
	g.progress.DeliveredCount++
	if g.plan.IsMeasured(now) {
		g.statistics.DeliveryCount++
	}
	switch {
	case message.scheduled < current.confirmTime:
		current.resumeLatency = now - current.resumeTime
	case g.plan.IsMeasured(message.scheduled):
		latency := now - message.scheduled
		gr.statistics.SecondLatencies[message.scheduled/time.Second].Record(latency)
		if latency >= minLongDelay && gr.ReadLimit == 0 {
			g.longestLatency = max(g.longestLatency, latency)
			topicName := gr.Class.FormatTopic(topic, generation)
			keepLongestDelay(&gr.statistics.LongDelays, topicName, message.scheduled, latency, message.client)
		}
		if g.plan.IsSteady(message.scheduled) {
			gr.statistics.SteadyLatency.Record(latency)
			if arrival := message.arrival; arrival >= message.scheduled && arrival <= now {
				gr.statistics.ArrivalLatency.Record(arrival - message.scheduled)
			}
		}
	}
}

// HandleNotice implements target.Handler.
func (a *attachment) HandleNotice(after, next target.Position) {
	s := a.subscriber
	g := s.group.generator
	now := g.readTime()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if s.attachment == a {
		a.confirm(now)
		s.subscription.log.AppendNotice(now, after, next)
		s.subscription.advance(g.filterPosition(target.Position{Epoch: next.Epoch, Sequence: max(next.Sequence, 1) - 1}))
	}
}

// HandleFailure implements target.Handler.
func (a *attachment) HandleFailure(err error) {
	go a.retry(fmt.Errorf("subscription ended: %w", err))
}

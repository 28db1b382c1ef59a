package generator

import (
	"time"
	"unsafe"

	"github.com/hivelane/hivelane/bench/internal/audit"
	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
	"github.com/hivelane/hivelane/internal/base/prefetch"
)

type publisherConnection struct {
	// client is nil until the connection is established and the backlog is sent.
	client target.Connection
	// backlog holds the publishes that were due before then. Those older than ResponseTimeout are dropped and count as unknown.
	backlog []queuedPublish
}

type queuedPublish struct {
	topic   string
	payload []byte
	pending *pendingPublish
}

type publisher struct {
	generator  *Generator
	class      *workload.Class
	connection *publisherConnection
	log        audit.PublisherLog
	// head is the highest acknowledged position, in generation headGeneration.
	head           target.Position
	headGeneration int

	// The pacer's goroutine owns the remaining fields.
	schedule      workload.Schedule
	random        workload.Random
	topicName     string
	generation    int
	generationEnd time.Duration
}

// pendingPublish is the target.Completion of one publish. The generator recycles it.
type pendingPublish struct {
	publisher  *publisher
	scheduled  time.Duration
	counter    uint32
	generation int
	nextFree   *pendingPublish
}

func (g *Generator) addPublishers(class *workload.Class, owned share) {
	for local := range owned.count {
		index := owned.first + local*owned.stride
		connection := &publisherConnection{}
		for client := index; client < class.ClientCount; client += class.ConnectionCount {
			p := &publisher{
				generator: g, class: class, connection: connection, schedule: class.NewSchedule(client),
				random: g.plan.NewRandom(workload.PurposePayload, class.Index, client),
				log:    audit.PublisherLog{Class: class.Index, Publisher: client},
			}
			p.log.Records = allocateLog(p.getRate()*(g.plan.End-g.plan.Begin).Seconds(), audit.BytesPerPublish)
			p.selectTopic(g.plan.Begin)
			g.publishers = append(g.publishers, p)
			g.events.push(p.schedule.Time, p)
		}
		dialer := g.newDialer(g.config.Addresses.Publish, owned, index, class.ArePhones)
		g.addPhone(dialer, nil)
		g.scheduleStart(class.GetStartTime(index), func(scheduled time.Duration) {
			g.connectingCount++
			g.goroutines.Go(func() { g.connectPublishers(connection, dialer, scheduled) })
		})
	}
}

func (g *Generator) connectPublishers(connection *publisherConnection, dialer *dialer, scheduled time.Duration) {
	client := dialer.connect(g.ctx, scheduled, g.recordError)
	if client == nil {
		return
	}
	for {
		g.mutex.Lock()
		backlog := connection.backlog
		connection.backlog = nil
		if len(backlog) == 0 {
			connection.client = client
			g.connectingCount--
			g.mutex.Unlock()
			return
		}
		for _, queued := range backlog {
			g.recordSendLag(queued.pending.scheduled, g.readTime())
		}
		g.mutex.Unlock()
		for _, queued := range backlog {
			client.Publish(g.ctx, queued.topic, queued.payload, queued.pending)
		}
	}
}

func (g *Generator) recordSendLag(scheduled, now time.Duration) {
	if scheduled >= 0 && !g.isFinished {
		g.statistics.SendLag.Record(now - scheduled)
	}
}

func (p *publisher) getTopic() int {
	return p.log.Publisher / p.class.PublishersPerTopic
}

func (p *publisher) getRate() float64 {
	return p.class.GetTopicRate(p.getTopic()) / float64(p.class.PublishersPerTopic)
}

func (p *publisher) selectTopic(t time.Duration) {
	p.generation, p.generationEnd = p.class.GetGeneration(p.getTopic(), t)
	p.topicName = p.class.FormatTopic(p.getTopic(), p.generation)
}

func (p *publisher) prefetchFields() {
	prefetch.Value(p)
}

func (p *publisher) prefetchTopicName() {
	prefetch.Value(unsafe.StringData(p.topicName))
}

func (p *publisher) fire(scheduled, now time.Duration) time.Duration {
	if scheduled >= p.generationEnd {
		p.selectTopic(scheduled)
	}
	g := p.generator
	counter := p.schedule.Counter
	p.schedule.Advance()
	payload := g.encoder.encodePayload(
		header{uint32(p.class.Index), uint32(p.log.Publisher), counter, uint32(p.generation), scheduled},
		p.class.PayloadBytes.DrawInteger(&p.random), &p.random)

	g.mutex.Lock()
	client := p.connection.client
	if client == nil && len(p.connection.backlog) > 0 && now-p.connection.backlog[0].pending.scheduled > g.plan.ResponseTimeout {
		p.connection.backlog = p.connection.backlog[1:]
		g.progress.PendingCount--
	}
	pending := g.freePublishes
	if pending == nil {
		pending = &pendingPublish{}
	}
	g.freePublishes = pending.nextFree
	prefetch.Value(g.freePublishes)
	*pending = pendingPublish{publisher: p, scheduled: scheduled, counter: counter, generation: p.generation}
	g.progress.PendingCount++
	if client == nil {
		p.connection.backlog = append(p.connection.backlog, queuedPublish{p.topicName, append([]byte(nil), payload...), pending})
	} else {
		g.recordSendLag(scheduled, now)
	}
	g.mutex.Unlock()

	if client != nil {
		client.Publish(g.ctx, p.topicName, payload, pending)
	}
	return p.schedule.Time
}

// Prefetch implements target.Prefetcher. It takes no lock: a stale pointer only loads memory needlessly.
//
//go:norace
func (pending *pendingPublish) Prefetch(depth int) {
	switch {
	case depth == 0:
		prefetch.Value(pending)
	case pending.publisher == nil:
	case depth == 1:
		prefetch.Value(pending.publisher)
	default:
		prefetchTail(pending.publisher.log.Records)
	}
}

// Complete implements target.Completion.
func (pending *pendingPublish) Complete(outcome target.Outcome, position target.Position) {
	p := pending.publisher
	g := p.generator
	now, position := g.readTime(), g.filterPosition(position)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isFinished {
		return
	}
	g.progress.PendingCount--
	switch outcome {
	case target.Acknowledged:
		latency := now - pending.scheduled
		p.log.AppendAcknowledgment(pending.counter, position, latency > g.plan.ResponseTimeout)
		if pending.generation > p.headGeneration || pending.generation == p.headGeneration && position.Compare(p.head) > 0 {
			p.head, p.headGeneration = position, pending.generation
		}
		g.progress.AcknowledgedCount++
		if g.plan.IsMeasured(now) {
			g.statistics.PublishCount++
		}
		if pending.scheduled >= 0 {
			g.statistics.AckLatencies[p.class.Index].Record(latency)
			if latency >= minLongDelay {
				topic := p.class.FormatTopic(p.getTopic(), pending.generation)
				keepLongestDelay(&g.statistics.LongAckDelays[p.class.Index], topic, pending.scheduled, latency, p.connection.client)
			}
		}
	case target.Refused:
		p.log.AppendRefusal(pending.counter)
		g.progress.FailedCount++
	case target.Unknown:
		g.progress.FailedCount++
	}
	pending.nextFree, g.freePublishes = g.freePublishes, pending
}

package producer

import (
	"math/bits"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// Request is one publish. The caller has validated its topic, headers and sizes.
type Request struct {
	Topic   []byte
	Headers wire.Headers
	Payload []byte
	Flags   wire.PublishFlags
	// Context is returned in the Outcome.
	Context any
	// Counter is 0 for the next counter. Another value repeats a publish whose outcome was Unknown, or
	// is a counter that the application chose.
	Counter uint64
	// RetryAge is the time since the first attempt if an earlier copy may have reached a log, else 0.
	RetryAge time.Duration
	// InputAge is the time for which the publish has waited before Add.
	InputAge time.Duration
}

// OutcomeKind is one of the three outcomes of a publish.
type OutcomeKind uint8

const (
	// Acknowledged means that the message is committed at Outcome.Position.
	Acknowledged OutcomeKind = iota
	// Refused means that no attempt had an effect: the message will never be delivered.
	Refused
	// Unknown means that the message may be delivered, but not after an acknowledged message of the
	// same topic with a higher counter.
	Unknown
)

// Outcome resolves a publish. Its byte slices are valid only during the HandleOutcome call.
type Outcome struct {
	// Request has Counter and RetryAge set, so that Add repeats an Unknown publish without duplicating it.
	Request Request
	Kind    OutcomeKind
	// Position is that of the retained message if Status is wire.StatusConditionFailed.
	Position wire.Position
	// Status is the last answer to an attempt, or StatusAcknowledged if no attempt failed.
	Status wire.Status
	Detail []byte
	// Err is ErrTimeout or the argument of Abandon, and nil if Status ended the publish.
	Err error
}

// publish is an unresolved publish.
type publish struct {
	byCounter  tableLink[publish] // The key is the counter.
	inProducer listLink[publish]
	inTopic    listLink[publish]
	topic      *topicQueue
	context    any
	// data is the topic, the headers and the payload.
	data         []byte
	topicBytes   uint16
	headersBytes uint16
	addedAt      time.Duration
	// createdAt is the start of the message's expiry interval.
	createdAt   time.Duration
	deadline    time.Duration
	firstSentAt time.Duration
	// windowOffset is attemptWindow.sentCost after the latest attempt.
	windowOffset int64
	// attempt numbers the latest attempt; unansweredCount also covers superseded attempts.
	attempt         uint16
	unansweredCount uint16
	status          wire.Status
	flags           wire.PublishFlags
	// isInFlight is true for the publishes before topicQueue.nextUnsent.
	isInFlight bool
	// isAmbiguous is set once an attempt that will get no further answer may have reached a log.
	isAmbiguous bool
}

func (p *publish) getCounter() uint64 { return p.byCounter.key }

func (p *publish) getCost() int64 { return 1 + int64(len(p.data))/bytesPerCost }

func (p *publish) countBytes() int { return len(p.data) + overheadBytes }

func (p *publish) mayHaveEffect() bool { return p.isAmbiguous || p.unansweredCount > 0 }

func (p *publish) splitData() (topic []byte, headers wire.Headers, payload []byte) {
	payloadOffset := int(p.topicBytes) + int(p.headersBytes)
	return p.data[:p.topicBytes], p.data[p.topicBytes:payloadOffset], p.data[payloadOffset:]
}

// publishPools recycles publishes by size class. The pools are shared, so that an idle producer
// holds no buffer.
var publishPools [64]sync.Pool

// findSizeClass rounds size up to a power of two or to the midpoint between two.
func findSizeClass(size int) (class, capacity int) {
	exponent := bits.Len(uint(max(size, 64) - 1))
	if midpoint := 3 << (exponent - 2); size <= midpoint {
		return 2*exponent - 1, midpoint
	}
	return 2 * exponent, 1 << exponent
}

func newPublish(request *Request, counter uint64) *publish {
	class, capacity := findSizeClass(request.getSize())
	p, found := publishPools[class].Get().(*publish)
	if !found {
		p = &publish{data: make([]byte, 0, capacity)}
	}
	p.byCounter.key, p.byCounter.owner, p.inProducer.owner, p.inTopic.owner = counter, p, p, p
	p.data = append(append(append(p.data, request.Topic...), request.Headers...), request.Payload...)
	p.topicBytes, p.headersBytes = uint16(len(request.Topic)), uint16(len(request.Headers))
	p.context, p.flags = request.Context, request.Flags
	return p
}

func releasePublish(p *publish) {
	class, _ := findSizeClass(len(p.data))
	*p = publish{data: p.data[:0]}
	publishPools[class].Put(p)
}

func (r *Request) getSize() int { return len(r.Topic) + len(r.Headers) + len(r.Payload) }

package clientcore

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// A *PublishError matches exactly one of these.
var (
	ErrRefused = errors.New("refused")
	ErrUnknown = errors.New("outcome unknown")
)

// StatusError is a server's refusal of a connection, a publish or a subscription.
type StatusError struct {
	Status wire.Status
	Detail string
}

func (e *StatusError) Error() string {
	if e.Detail == "" {
		return e.Status.String()
	}
	return e.Status.String() + ": " + e.Detail
}

// Is reports whether target is a StatusError with the same status.
func (e *StatusError) Is(target error) bool {
	other, isStatus := target.(*StatusError)
	return isStatus && other.Status == e.Status
}

// ConflictError is the cause of a publish that was refused with wire.StatusConditionFailed.
type ConflictError struct {
	// Current is the position of the topic's retained message, or zero if there is none.
	Current wire.Position
}

func (e *ConflictError) Error() string { return wire.DescribeConflict(e.Current) }

// PublishError is the outcome of a publish that was not acknowledged.
type PublishError struct {
	Topic string
	Cause error
	// retry is nil if the publish was refused.
	retry *retryState
}

type retryState struct {
	producerID  uint64
	request     producer.Request
	firstSentAt time.Duration
}

func (e *PublishError) getOutcome() error {
	if e.retry == nil {
		return ErrRefused
	}
	return ErrUnknown
}

func (e *PublishError) Error() string {
	return fmt.Sprintf("publish to topic %.200q: %v: %v", e.Topic, e.getOutcome(), e.Cause)
}

// Unwrap returns ErrRefused or ErrUnknown, and the cause.
func (e *PublishError) Unwrap() []error { return []error{e.getOutcome(), e.Cause} }

// RejectPublish returns the *PublishError of a request that ends with cause: Unknown if an earlier
// copy may have reached a log, else Refused.
func (c *Core) RejectPublish(now time.Duration, request *producer.Request, cause error) error {
	failure := &PublishError{Topic: string(request.Topic), Cause: cause}
	if request.RetryAge > 0 {
		failure.retry = &retryState{producerID: c.producerID, firstSentAt: now - request.RetryAge, request: producer.Request{
			Topic: bytes.Clone(request.Topic), Headers: bytes.Clone(request.Headers), Payload: bytes.Clone(request.Payload),
			Flags: request.Flags, Counter: request.Counter,
		}}
	}
	return failure
}

// BuildRetry returns the request that repeats, with its counter, the publish that ended with failure.
func (c *Core) BuildRetry(now time.Duration, failure error) (producer.Request, error) {
	publishErr, found := errors.AsType[*PublishError](failure)
	if !found || publishErr.retry == nil || publishErr.retry.producerID != c.producerID {
		return producer.Request{}, fmt.Errorf("retry a publish: expected an unknown outcome from the same client, got: %w", failure)
	}
	request := publishErr.retry.request
	request.RetryAge = max(now-publishErr.retry.firstSentAt, 1)
	return request, nil
}

// describeFailure adds to a timeout or a cancellation what the publish was waiting for.
func (c *Core) describeFailure(outcome producer.Outcome) error {
	statusErr := &StatusError{Status: outcome.Status, Detail: string(outcome.Detail)}
	switch {
	case outcome.Status == wire.StatusConditionFailed:
		return &ConflictError{Current: outcome.Position}
	case outcome.Err == nil:
		return statusErr
	case c.closeErr == nil && c.ingress == nil && c.selector.lastErr != nil:
		return fmt.Errorf("%w; not connected: %s", outcome.Err, c.selector.lastErr.Error())
	case outcome.Status != wire.StatusAcknowledged:
		return fmt.Errorf("%w; last answer: %w", outcome.Err, statusErr)
	}
	return outcome.Err
}

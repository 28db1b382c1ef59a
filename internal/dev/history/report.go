package history

import (
	"fmt"
	"time"
)

// Check names one rule of the Checker, prefixed by the promise that it enforces.
type Check string

// The checks.
const (
	CheckLoss                Check = "P1 loss"
	CheckPositionReuse       Check = "P2 two messages at one position"
	CheckDuplicate           Check = "P2 one publish at two positions"
	CheckSequence            Check = "P2 gap-free sequence"
	CheckPublisherOrder      Check = "P2 publisher order"
	CheckRealTimeOrder       Check = "P2 real-time order"
	CheckIntegrity           Check = "P2 integrity"
	CheckSubscribeCursor     Check = "P3 subscribe cursor"
	CheckCompleteness        Check = "P3 completeness"
	CheckResumeCursor        Check = "P4 resume cursor"
	CheckEarlyExpiry         Check = "P4 early expiry"
	CheckRefusedDelivered    Check = "P5 refused but delivered"
	CheckFalseAcknowledgment Check = "P5 acknowledged without a majority"
	CheckPause               Check = "P5 pause"
	CheckOutcome             Check = "P5 one outcome per publish"
	CheckWill                Check = "will not delivered"
	CheckOverlap             Check = "group overlap"
	CheckDeadLetter          Check = "needless dead letter"
	CheckLinearizability     Check = "retained message not linearizable"
	// CheckRecord reports a record that the workload cannot have produced.
	CheckRecord Check = "malformed record"
)

// maxListedViolations bounds a Report; further violations are only counted.
const maxListedViolations = 20

// Violation is one broken promise.
type Violation struct {
	// Time is when the Checker detected the violation, which can be long after its cause.
	Time   time.Duration `json:"time_ns"`
	Check  Check         `json:"check"`
	Detail string        `json:"detail"`
}

func (v Violation) String() string {
	return fmt.Sprintf("%s: %s (detected at %s)", v.Check, v.Detail, v.Time)
}

// FaultReport is the effect of one Fault event, up to the next.
type FaultReport struct {
	Time     time.Duration `json:"time_ns"`
	Detail   string        `json:"detail"`
	MaxPause time.Duration `json:"max_pause_ns"`
}

// Report summarizes a record.
type Report struct {
	PublishedCount    int `json:"published_count"`
	AcknowledgedCount int `json:"acknowledged_count"`
	RefusedCount      int `json:"refused_count"`
	UnknownCount      int `json:"unknown_count"`
	SubscriptionCount int `json:"subscription_count"`
	ResumeCount       int `json:"resume_count"`
	DeliveredCount    int `json:"delivered_count"`
	GapCount          int `json:"gap_count"`
	// WillCount counts the wills that had to be delivered.
	WillCount int `json:"will_count"`
	// These count the operations of registers that succeeded, had a conflict, or were reads.
	ConditionalWriteCount int `json:"conditional_write_count"`
	ConflictCount         int `json:"conflict_count"`
	RetainedReadCount     int `json:"retained_read_count"`
	// UncheckedCount counts deliveries of messages so old that the Checker had forgotten them.
	UncheckedCount int `json:"unchecked_count"`
	// Latency runs from the start of a publish to its delivery on a subscription confirmed before it.
	LatencyP50 time.Duration `json:"latency_p50_ns"`
	LatencyP99 time.Duration `json:"latency_p99_ns"`
	// MaxPause is the longest time for which a subscription received nothing while a message was due,
	// or for which every publish on a topic failed.
	MaxPause       time.Duration `json:"max_pause_ns"`
	Faults         []FaultReport `json:"faults"`
	ViolationCount int           `json:"violation_count"`
	Violations     []Violation   `json:"violations"`
}

// Err returns nil if every promise held, and otherwise the first violation.
func (r *Report) Err() error {
	if r.ViolationCount == 0 {
		return nil
	}
	return fmt.Errorf("%s (violation 1 of %d)", r.Violations[0], r.ViolationCount)
}

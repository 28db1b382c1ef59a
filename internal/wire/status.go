package wire

import "strconv"

// Status is the answer to one attempt of a publish or another proposal. Only the producer knows the
// outcome of the publish, since that depends on all of its attempts.
type Status uint8

const (
	// StatusAcknowledged means committed, by this attempt or an earlier one.
	StatusAcknowledged Status = 0
	// StatusRetry means that the attempt may or may not have reached a log. Send it again.
	StatusRetry Status = 1
	// StatusUnknown means that the cluster can no longer tell whether an earlier attempt was accepted.
	StatusUnknown Status = 2
	// StatusUnlogged is a leader's own answer to a command that enters no log. No client receives it.
	StatusUnlogged Status = 3
)

// With these statuses the attempt had no effect, and the producer sends it again.
const (
	// StatusNotLeader answers a proposal that reached a broker that does not lead the shard.
	StatusNotLeader Status = 16 + iota
	// StatusPredecessorMissing means that the publish named by PreviousCounter was not accepted yet.
	StatusPredecessorMissing
	// StatusTooOld means that the copy was in transit for longer than MaxTransitAge.
	StatusTooOld
	// StatusBusy is backpressure from a leader or an ingress node. Send again after a delay.
	StatusBusy
)

// With these statuses the attempt had no effect, and the producer gives up.
const (
	StatusUnavailable Status = 32 + iota
	StatusMemoryLimit
	StatusTopicQuota
	StatusInvalid
	StatusForbidden
	StatusRateLimit
	StatusWrongRole
	// StatusConflict means that the precondition of a record operation did not hold.
	StatusConflict
	// StatusSubjectQuota refuses a principal that has its share of a limit, while others are served.
	StatusSubjectQuota
	// StatusConditionFailed refuses a conditional publish, with the position of the retained message. The shard
	// records it, so no other attempt of that publish has an effect either.
	StatusConditionFailed
)

// IsTransient reports whether the attempt had no effect and should be repeated.
func (s Status) IsTransient() bool { return s >= StatusNotLeader && s < StatusUnavailable }

// IsRefusal reports whether the attempt had no effect and should not be repeated.
func (s Status) IsRefusal() bool { return s >= StatusUnavailable }

var statusDescriptions = map[Status]string{
	StatusAcknowledged:       "acknowledged",
	StatusRetry:              "the attempt was interrupted",
	StatusUnknown:            "the cluster no longer knows whether an earlier attempt was accepted",
	StatusUnlogged:           "answered without a log entry",
	StatusNotLeader:          "the shard's leader changed",
	StatusPredecessorMissing: "an earlier publish on the topic is missing",
	StatusTooOld:             "the attempt was in transit for too long",
	StatusBusy:               "the cluster is overloaded",
	StatusUnavailable:        "the topic's shard has no majority of its replicas",
	StatusMemoryLimit:        "a broker of the topic's shard is at its memory limit",
	StatusTopicQuota:         "the topic is at its quota, or its shard at the quota of retained messages",
	StatusInvalid:            "the request is invalid",
	StatusForbidden:          "the token does not permit the request",
	StatusRateLimit:          "the connection is above its rate limit",
	StatusWrongRole:          "the node lacks the role for the request",
	StatusConflict:           "the record was changed by another writer",
	StatusSubjectQuota:       "the token's subject, or the connection, is at its share of a limit",
	StatusConditionFailed:    "the topic's retained message is not the expected one",
}

func (s Status) String() string {
	if description, found := statusDescriptions[s]; found {
		return description
	}
	return "status " + strconv.Itoa(int(s))
}

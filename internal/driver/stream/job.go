package stream

// MaxInlineFanOut is the number of subscriptions to which a tier delivers a message in the handler that
// received it. Their writes delay other topics by at most about 1 ms. A larger fan-out is a Job.
const MaxInlineFanOut = 64

// Class is a kind of traffic with its own queue and share of the driver's time, most urgent first.
type Class uint8

const (
	// Peer has the bytes of Immediate urgency.
	Peer Class = iota
	// SparseDelivery is Delivery for a connection that is rarely written, such as a phone's. It would wait
	// for a whole pass over the busy connections, and gain no larger write by that.
	SparseDelivery
	// Delivery has the bytes of Normal urgency that no Job committed.
	Delivery
	// Handshake has the jobs that connect clients and maintain their sessions.
	Handshake
	// FanOut has the jobs that deliver live messages to more than MaxInlineFanOut subscriptions.
	FanOut
	// CatchUp has the jobs that serve subscriptions that are behind.
	CatchUp
	// Acknowledgment has the bytes of Deferred urgency.
	Acknowledgment
)

// Job is work that grows with the number of clients, divided into steps. The steps' time, and the writes
// of the Normal bytes that they commit, count against the share of Class.
type Job struct {
	// Class is Handshake, FanOut or CatchUp. The jobs of one class take turns by step.
	Class Class
	// RunStep serves one client or subscription. It runs outside of Machine.Poll, and a Poll follows.
	RunStep func() (hasMoreWork bool)
	// IsScheduled belongs to the driver.
	IsScheduled bool
}

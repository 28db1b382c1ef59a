package stream

import "time"

// RequestAgeReporter is an accepted Conn whose transport knows of delays that its Handler cannot see: on the
// network, in the accept queue, and in a pause of this process. Each method costs a system call.
type RequestAgeReporter interface {
	// GetRequestAge returns an upper bound of the time since the client sent its first request, or 0 if that is
	// unknown. It is valid until the first write.
	GetRequestAge() time.Duration
	// HasPeerClosed reports whether the end of the stream has arrived, even behind unread bytes.
	HasPeerClosed() bool
}

// GetRequestAge calls the method of that name if conn has it.
func GetRequestAge(conn Conn) time.Duration {
	if reporter, canReport := conn.(RequestAgeReporter); canReport {
		return reporter.GetRequestAge()
	}
	return 0
}

// HasPeerClosed calls the method of that name if conn has it.
func HasPeerClosed(conn Conn) bool {
	reporter, canReport := conn.(RequestAgeReporter)
	return canReport && reporter.HasPeerClosed()
}

// IsHandshakeAgeUnknown reports whether GetRequestAge omits the duration of the transport's handshake, as after
// a SYN cookie without TCP timestamps. It is valid until the first write.
func IsHandshakeAgeUnknown(conn Conn) bool {
	reporter, canReport := conn.(interface{ IsHandshakeAgeUnknown() bool })
	return canReport && reporter.IsHandshakeAgeUnknown()
}

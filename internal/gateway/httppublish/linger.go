package httppublish

import (
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// lingerTimeout is how long a client may continue to upload a body that was refused.
const lingerTimeout = 5 * time.Second

// lingeringConn delays Close until the request in progress has arrived (RFC 9112 section 9.6). Many clients
// write the whole body before they read, and would get a reset instead of the refusal.
type lingeringConn struct {
	stream.Conn
	post func(task func())
	// unreadBytes is the part of the request that the handler has not consumed, or math.MaxInt64 if that is unknown.
	unreadBytes int64
	// timer is set by Close if it is delayed.
	timer *time.Timer
}

// Close implements stream.Conn.
func (l *lingeringConn) Close() {
	if l.unreadBytes == 0 {
		l.Conn.Close()
	} else if !l.isLingering() {
		l.timer = time.AfterFunc(lingerTimeout, func() { l.post(l.Conn.Close) })
		// The end of a pause makes the driver offer the bytes that it has buffered.
		l.SetReadPaused(true)
		l.SetReadPaused(false)
	}
}

func (l *lingeringConn) isLingering() bool { return l.timer != nil }

func (l *lingeringConn) discardInput(data []byte) (consumedBytes int) {
	l.unreadBytes = max(l.unreadBytes-int64(len(data)), 0)
	l.Close()
	return len(data)
}

func (l *lingeringConn) stopTimer() {
	if l.isLingering() {
		l.timer.Stop()
	}
}

// SetAnonymous implements stream.SetAnonymous.
func (l *lingeringConn) SetAnonymous(isAnonymous bool) { stream.SetAnonymous(l.Conn, isAnonymous) }

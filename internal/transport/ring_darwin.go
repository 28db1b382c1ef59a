package transport

import (
	"time"

	"github.com/hivelane/hivelane/internal/stream"
)

// ring is never created, because macOS has no io_uring.
type ring struct{}

func newRing() *ring                                    { return nil }
func (*ring) readBatch(*Loop, int) int                  { panic("io_uring needs Linux") }
func (*ring) writeBatch(*Loop, stream.Urgency, int) int { panic("io_uring needs Linux") }
func sleepDirectly(duration int64)                      { time.Sleep(time.Duration(duration)) }
func yieldCore()                                        {}
func setCongestionControl(int)                          {}

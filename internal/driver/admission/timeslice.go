package admission

import (
	"io"
	"runtime"
	"time"
)

// A node's event loop shares one processor with the goroutines of the catalog and of the peers' TLS handshakes, and
// resumes only after all that are runnable have run. One event can wake hundreds of them, so the loop would pause for
// longer than its links' timeout. Each therefore calls WaitForTimeSlice before it works for its connection.
// They share one queue, so that handshakes cannot take requests in faster than the catalog answers them.

// timeSliceDuration leaves the callers a tenth of the processor even if the loop's iterations take 40 ms.
const timeSliceDuration = 4 * time.Millisecond

// timeSlice belongs to the process, as the processor does.
var timeSlice = struct {
	// semaphore guards startedAt. It is held during a yield, which takes the other callers off the run queue.
	// A contended sync.Mutex would run the next waiter within Unlock, so all would pass before any has worked.
	semaphore chan struct{}
	startedAt time.Time
}{semaphore: make(chan struct{}, 1)}

// WaitForTimeSlice lets the event loop run first if the callers have had the processor for timeSliceDuration.
func WaitForTimeSlice() {
	timeSlice.semaphore <- struct{}{}
	defer func() { <-timeSlice.semaphore }()
	if time.Since(timeSlice.startedAt) >= timeSliceDuration {
		runtime.Gosched()
		timeSlice.startedAt = time.Now()
	}
}

// TimeSlicedReader calls WaitForTimeSlice between a read and the decoding of its bytes.
type TimeSlicedReader struct{ Reader io.Reader }

func (r TimeSlicedReader) Read(buffer []byte) (int, error) {
	defer WaitForTimeSlice()
	return r.Reader.Read(buffer)
}

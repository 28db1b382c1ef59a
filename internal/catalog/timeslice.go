package catalog

import (
	"io"
	"runtime"
	"time"
)

// A broker's event loop shares one processor with the catalog's goroutines, and resumes only after all that are
// runnable have run. The leader has some for every node, and one event can wake them all, so the loop would pause
// for longer than its links' timeout. Each therefore calls waitForTimeSlice before it works for its connection.

// timeSliceDuration leaves the catalog a tenth of the processor even if the loop's iterations take 40 ms.
const timeSliceDuration = 4 * time.Millisecond

// timeSlice belongs to the process, as the processor does.
var timeSlice = struct {
	// semaphore guards startedAt. It is held during a yield, which takes the other callers off the run queue.
	// A contended sync.Mutex would run the next waiter within Unlock, so all would pass before any has worked.
	semaphore chan struct{}
	startedAt time.Time
}{semaphore: make(chan struct{}, 1)}

// waitForTimeSlice lets the event loop run first if the callers have had the processor for timeSliceDuration.
func waitForTimeSlice() {
	timeSlice.semaphore <- struct{}{}
	defer func() { <-timeSlice.semaphore }()
	if time.Since(timeSlice.startedAt) >= timeSliceDuration {
		runtime.Gosched()
		timeSlice.startedAt = time.Now()
	}
}

// timeSlicedReader calls waitForTimeSlice between a read and the decoding of its bytes.
type timeSlicedReader struct{ reader io.Reader }

func (r timeSlicedReader) Read(buffer []byte) (int, error) {
	defer waitForTimeSlice()
	return r.reader.Read(buffer)
}

package transport

import (
	"os"
	"time"
)

// Switches for the measurements of journal/flush-policy.md and journal/socket-write-cost.md.
var (
	spinLimit           = readDuration("HIVELANE_X_SPIN", 0)
	flushInterval       = readDuration("HIVELANE_X_INTERVAL", 0)
	peerFlushInterval   = readDuration("HIVELANE_X_PEER_INTERVAL", 0)
	clientFlushInterval = readDuration("HIVELANE_X_CLIENT_INTERVAL", 0)
	readSlice           = readDuration("HIVELANE_X_READ_SLICE", 250*time.Microsecond)
	writeSlice          = readDuration("HIVELANE_X_WRITE_SLICE", 250*time.Microsecond)
	deferredDelay       = readDuration("HIVELANE_X_DEFERRED", 2*time.Millisecond)
	congestionControl   = os.Getenv("HIVELANE_X_CONGESTION")
	useRing             = os.Getenv("HIVELANE_X_RING") != ""
	spinDivisor         = readDuration("HIVELANE_X_SPIN_DIVISOR", 10)
	maxDeferral         = readDuration("HIVELANE_X_MAX_DEFERRAL", 0)
	writeBeforeRead     = os.Getenv("HIVELANE_X_PIGGYBACK") != ""
	rememberSize        = os.Getenv("HIVELANE_X_SIZE") != ""
)

func readDuration(variable string, defaultValue time.Duration) time.Duration {
	if value, err := time.ParseDuration(os.Getenv(variable)); err == nil {
		return value
	}
	return defaultValue
}

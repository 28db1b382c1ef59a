package catalog

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/hashicorp/go-hclog"
)

// raftWarningInterval spaces the warnings with one message. The library reports every failed heartbeat.
const raftWarningInterval = time.Minute

// raftLogSink passes the Raft library's errors to a logger as warnings, and its other records at debug level.
type raftLogSink struct {
	// ctx ends when the node's connections are cut, which the library reports as errors.
	ctx context.Context
	// mutex guards the fields below, and is held during a call of logger.
	mutex sync.Mutex
	// logger is nil after close.
	logger *slog.Logger
	// warnedAt has the time of the last warning, by message.
	warnedAt map[string]time.Time
}

func newRaftLogger(ctx context.Context, logger *slog.Logger) (hclog.Logger, *raftLogSink) {
	sink := &raftLogSink{ctx: ctx, logger: logger, warnedAt: map[string]time.Time{}}
	intercepted := hclog.NewInterceptLogger(&hclog.LoggerOptions{Level: hclog.Off, Output: io.Discard})
	intercepted.RegisterSink(sink)
	return intercepted, sink
}

// Accept implements hclog.SinkAdapter.
func (s *raftLogSink) Accept(_ string, level hclog.Level, message string, arguments ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.logger == nil || s.ctx.Err() != nil || level < hclog.Info {
		return
	}
	outputLevel := slog.LevelDebug
	if level == hclog.Error && time.Since(s.warnedAt[message]) > raftWarningInterval {
		outputLevel = slog.LevelWarn
		s.warnedAt[message] = time.Now()
	}
	if !s.logger.Enabled(s.ctx, outputLevel) {
		return
	}
	attributes := []any{"record", message}
	for _, argument := range arguments {
		attributes = append(attributes, fmt.Sprint(argument))
	}
	s.logger.Log(s.ctx, outputLevel, "catalog Raft", attributes...)
}

// close waits for a record in progress. The library's connection goroutines outlive its shutdown.
func (s *raftLogSink) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.logger = nil
}

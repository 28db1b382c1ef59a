package broker

import (
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// An endHistory is local, so it is no part of a shard's state. It precedes the state in a snapshot instead, with ages in
// place of times. The time in transit makes each sample later than it was, which only gives an earlier start.

const (
	// endHistoryTag is no format of a state. The number of samples follows it in one byte.
	endHistoryTag         = 0
	endHistoryHeaderBytes = 2
	encodedEndSampleBytes = 16
)

// encode includes latest as the last sample.
func (h *endHistory) encode(now time.Duration) []byte {
	buffer := []byte{endHistoryTag, byte(len(h.samples) + 1)}
	for _, sample := range append(slices.Clip(h.samples), h.latest) {
		buffer = wire.AppendUint64(wire.AppendUint64(buffer, uint64(now-sample.appliedAt)), sample.endOffset)
	}
	return buffer
}

// snapshotWriter puts prefix before the state.
type snapshotWriter struct {
	state  *topic.SnapshotWriter
	prefix []byte
}

// AppendPart implements replica.SnapshotWriter.
func (w *snapshotWriter) AppendPart(buffer []byte, limitBytes int) (extended []byte, isDone bool) {
	buffer, w.prefix = append(buffer, w.prefix...), nil
	return w.state.AppendPart(buffer, limitBytes)
}

// endHistoryReader takes the history from the start of a snapshot.
type endHistoryReader struct {
	pending []byte
	isDone  bool
	// history is nil if the snapshot has none.
	history *endHistory
}

// cutHistory returns the bytes of part that belong to the state.
func (r *endHistoryReader) cutHistory(part []byte, now time.Duration) (rest []byte, err error) {
	if r.isDone = r.isDone || len(r.pending) == 0 && len(part) > 0 && part[0] != endHistoryTag; r.isDone {
		return part, nil
	}
	r.pending = append(r.pending, part...)
	if len(r.pending) < endHistoryHeaderBytes || len(r.pending) < endHistoryHeaderBytes+int(r.pending[1])*encodedEndSampleBytes {
		return nil, nil
	}
	samples, reader := make([]endSample, r.pending[1]), wire.NewReader(r.pending[endHistoryHeaderBytes:])
	if len(samples) == 0 || len(samples) > maxEndSampleCount+1 {
		return nil, fmt.Errorf("%w snapshot: its end history has %d samples, expected 1 to %d", wire.ErrMalformed, len(samples), maxEndSampleCount+1)
	}
	for index := range samples {
		samples[index] = endSample{appliedAt: now - time.Duration(reader.ReadUint64()), endOffset: reader.ReadUint64()}
	}
	*r = endHistoryReader{isDone: true, history: &endHistory{samples: samples[:len(samples)-1], latest: samples[len(samples)-1]}}
	return reader.ReadRest(), nil
}

package replica

import (
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// maxGroupBatchBytes is what a session prefetches at once.
const maxGroupBatchBytes = 4 << 10

// batchingLink collects the compact frames of all groups in one wire.TypeGroupBatch, until the next Poll.
type batchingLink struct {
	Link
	// batch starts with its frame header.
	batch   []byte
	urgency stream.Urgency
	// overlap saves the end of batch, which the first half of the next frame's header overwrites.
	overlap   [2]byte
	isEnabled bool
}

func newBatchingLink(link Link) *batchingLink {
	return &batchingLink{Link: link, batch: wire.AppendEmptyFrame(nil, wire.TypeGroupBatch), isEnabled: acceptsCompactFrames(link)}
}

func (l *batchingLink) Buffer(sizeHint int) []byte {
	if !l.isEnabled {
		return l.Link.Buffer(sizeHint)
	}
	start := len(l.batch) - len(l.overlap)
	l.overlap = [2]byte(l.batch[start:])
	return l.batch[:start]
}

func (l *batchingLink) Commit(buffer []byte, urgency stream.Urgency) {
	if !l.isEnabled {
		l.Link.Commit(buffer, urgency)
		return
	}
	end := len(l.batch)
	frame := buffer[end-len(l.overlap):]
	frameType := wire.Type(frame[0])
	if frameType < wire.TypeCompactAppend || len(frame)-wire.HeaderBytes > wire.MaxRecordBodyBytes {
		frame = append([]byte(nil), frame...)
		copy(l.batch[end-len(l.overlap):], l.overlap[:])
		l.flush()
		l.Link.Commit(append(l.Link.Buffer(len(frame)), frame...), urgency)
		return
	}
	copy(frame, l.overlap[:])
	wire.PutRecordHeader(buffer[end:], frameType)
	l.batch, l.urgency = buffer, max(l.urgency, urgency)
	if len(l.batch) >= maxGroupBatchBytes {
		l.flush()
	}
}

func (l *batchingLink) flush() {
	if len(l.batch) > wire.HeaderBytes {
		l.Link.Commit(append(l.Link.Buffer(len(l.batch)), wire.EndFrame(l.batch, 0)...), l.urgency)
		l.batch, l.urgency = l.batch[:wire.HeaderBytes], stream.Deferred
	}
}

func (s *Set) handleBatch(sender wire.NodeID, batch []byte) error {
	for len(batch) > 0 {
		frameType, body, rest := wire.SplitRecord(batch)
		if err := s.HandleFrame(sender, frameType, body); err != nil {
			return err
		}
		batch = rest
	}
	return nil
}

// expandBatches returns scratch space in which the records replace each batch.
func (s *Set) expandBatches(frames []wire.RawFrame) []wire.RawFrame {
	expanded := s.expandedFrames[:0]
	for _, frame := range frames {
		if frame.Type != wire.TypeGroupBatch {
			expanded = append(expanded, frame)
			continue
		}
		for batch := frame.Body; len(batch) > 0; {
			expanded = append(expanded, wire.RawFrame{})
			record := &expanded[len(expanded)-1]
			record.Type, record.Body, batch = wire.SplitRecord(batch)
		}
	}
	s.expandedFrames = expanded
	return expanded
}

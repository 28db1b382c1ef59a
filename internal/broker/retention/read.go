package retention

import "github.com/hivelane/hivelane/internal/wire"

// location is a message whose bytes are all present.
type location struct {
	header
	offset, contentOffset uint64
}

func (l *location) getEndOffset() uint64 { return l.contentOffset + l.contentBytes }

// locateMessage returns false if a byte of the message at offset is absent.
func (s *Store) locateMessage(offset uint64) (message location, found bool) {
	presentBytes := s.countPresentBytes(offset)
	var scratch [maxHeaderBytes]byte
	encoded, _ := s.messages.viewRange(scratch[:0], offset, int(min(presentBytes, maxHeaderBytes)))
	headerBytes := uint64(message.decode(encoded))
	message.offset, message.contentOffset = offset, offset+headerBytes
	return message, headerBytes > 0 && message.contentBytes <= presentBytes-headerBytes
}

// findMessages returns, newest first, the messages from sequence to lastSequence, the end of its span.
// If the back links end early, it returns the newer part and the reason.
func (s *Store) findMessages(chain *Chain, sequence, purgedOffset uint64) (messages []location, lastSequence uint64, gap wire.GapReason) {
	lastSequence, offset := chain.Sequence, chain.headOffset
	if entry, found := s.findIndexEntry(chain, sequence, purgedOffset); found && entry.sequence < lastSequence {
		lastSequence, offset = entry.sequence, entry.messageOffset
	}
	pool := s.messages.pool
	pool.locations = pool.locations[:0]
	for expected := lastSequence; expected >= sequence; expected-- {
		if offset < s.messages.start {
			return pool.locations, lastSequence, wire.GapExpired
		}
		if offset < purgedOffset {
			return pool.locations, lastSequence, wire.GapPurged
		}
		message, found := s.locateMessage(offset)
		if !found || message.sequence != expected {
			return pool.locations, lastSequence, wire.GapLost
		}
		pool.locations = append(pool.locations, message)
		offset -= message.backDistance
	}
	return pool.locations, lastSequence, wire.GapNone
}

// ReadResult is the answer of Read.
type ReadResult struct {
	// IsMissing means that the next message is in a missing range. The other fields are then unset.
	IsMissing bool
	// Gap says why Cursor is past the requested sequence.
	Gap wire.GapReason
	// Contents are the consecutive messages after the sequence Cursor.
	Cursor   uint64
	Contents [][]byte
}

// Read returns a topic's messages after the sequence after, up to maxBytes but at least one, in the
// storage of contents. With acceptLoss, it skips missing messages, and with them the older ones of
// their span, which only their back links lead to. Contents are valid until the next call on any
// store of the pool. The messages before purgedOffset are a gap.
func (s *Store) Read(chain *Chain, after, purgedOffset uint64, maxBytes int, acceptLoss bool, contents [][]byte) ReadResult {
	result := ReadResult{Cursor: after, Contents: contents[:0]}
	pool := s.messages.pool
	pool.scratch = pool.scratch[:0]
	for after < chain.Sequence {
		messages, lastSequence, gap := s.findMessages(chain, after+1, purgedOffset)
		switch {
		case gap == wire.GapNone:
		case len(result.Contents) > 0:
			return result
		case gap == wire.GapLost && !acceptLoss:
			return ReadResult{IsMissing: true, Contents: result.Contents}
		default:
			result.Gap, result.Cursor = result.Gap.Merge(gap), lastSequence-uint64(len(messages))
		}
		for index := len(messages) - 1; index >= 0; index-- {
			maxBytes -= int(messages[index].contentBytes)
			if maxBytes < 0 && len(result.Contents) > 0 {
				return result
			}
			result.Contents = append(result.Contents, s.viewContent(&messages[index]))
		}
		after = lastSequence
	}
	return result
}

func (s *Store) viewContent(message *location) (content []byte) {
	pool := s.messages.pool
	content, pool.scratch = s.messages.viewRange(pool.scratch, message.contentOffset, int(message.contentBytes))
	return content
}

// Message is one stored message.
type Message struct {
	TopicSlot, Sequence              uint64
	offset, contentOffset, EndOffset uint64
}

// ReadContent returns bytes that are valid until the next call on any store of the pool.
func (s *Store) ReadContent(message *Message) (content []byte) {
	return s.messages.viewPart(message.contentOffset, message.EndOffset)
}

// ReadMessage returns the message that starts at offset, or false if one of its bytes is absent.
func (s *Store) ReadMessage(offset uint64) (Message, bool) {
	message, found := s.locateMessage(offset)
	if !found {
		return Message{}, false
	}
	return Message{message.topicSlot, message.sequence, offset, message.contentOffset, message.getEndOffset()}, true
}

// FindOffset returns the offset of a topic's message, or why the back links do not reach it. sequence
// is between 1 and chain.Sequence. It reads no message before purgedOffset.
func (s *Store) FindOffset(chain *Chain, sequence, purgedOffset uint64) (offset uint64, gap wire.GapReason) {
	if entry, found := s.findIndexEntry(chain, sequence, 0); found && entry.sequence-sequence >= maxSpanCount {
		// The entry of the message's span is erased.
		return 0, wire.GapPurged
	}
	messages, _, gap := s.findMessages(chain, sequence, purgedOffset)
	if gap != wire.GapNone {
		return 0, gap
	}
	return messages[len(messages)-1].offset, wire.GapNone
}

// LastMessage is the result of FindLastBefore.
type LastMessage struct {
	Offset, Sequence uint64
	// NextOffset is that of the topic's next message, or EndOffset.
	NextOffset uint64
}

// FindLastBefore locates a topic's last message before end. It reads no message before end, so those may be erased or
// expired. gap is wire.GapExpired if there is none, and wire.GapLost if its link is in a missing range.
func (s *Store) FindLastBefore(chain *Chain, end uint64) (last LastMessage, gap wire.GapReason) {
	switch messages, _, gap := s.findMessages(chain, 1, end); {
	case gap == wire.GapLost:
		return LastMessage{NextOffset: end}, gap
	case len(messages) == 0:
		return LastMessage{chain.headOffset, chain.Sequence, s.GetEndOffset()}, wire.GapNone
	case gap == wire.GapNone:
		return LastMessage{NextOffset: messages[len(messages)-1].offset}, wire.GapExpired
	default:
		oldest := messages[len(messages)-1]
		return LastMessage{oldest.offset - oldest.backDistance, oldest.sequence - 1, oldest.offset}, wire.GapNone
	}
}

// FindNextBoundary returns the first offset after offset at which a message is known to start
// without reading the stream, or EndOffset.
func (s *Store) FindNextBoundary(offset uint64) uint64 {
	boundary := s.messages.end
	for _, mark := range s.marks {
		if mark.messageOffset > offset {
			boundary = min(boundary, mark.messageOffset)
		}
	}
	for _, end := range s.restoredEnds {
		if end > offset {
			boundary = min(boundary, end)
		}
	}
	return boundary
}

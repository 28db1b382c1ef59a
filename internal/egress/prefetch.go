package egress

import (
	"encoding/binary"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	prefetchBatchSize = 32
	// minPrefetchBlockCount skips the prefetch while all topics fit the processor's second-level cache.
	minPrefetchBlockCount = 8
)

// prefetchTopics loads the topics of the feed messages in frames before they are dispatched. The
// loads do not depend on each other, so the processor overlaps their cache misses, which otherwise
// take most of a delivery's time. Go has no prefetch instruction; the sum keeps the loads alive.
func (e *Egress) prefetchTopics(frames []byte) {
	blocks := e.topics.blocks
	if len(blocks) < minPrefetchBlockCount {
		return
	}
	var batch [prefetchBatchSize]*topic
	for len(frames) > 0 {
		count := 0
		for count < len(batch) && len(frames) > 0 {
			frameType, body, frameBytes, _ := wire.SplitFrame(frames, wire.MaxPeerBodyBytes)
			if frameBytes == 0 {
				frameBytes = len(frames)
			}
			frames = frames[frameBytes:]
			if frameType == wire.TypeFeedMessage && len(body) >= 4 {
				if slot := binary.LittleEndian.Uint32(body); int(slot/topicsPerBlock) < len(blocks) {
					batch[count] = &blocks[slot/topicsPerBlock][slot%topicsPerBlock]
					count++
				}
			}
		}
		for _, t := range batch[:count] {
			e.prefetchSum += t.feed + t.announcedSequence + t.inlineSubscriptions[0].cursor.Epoch + t.inlineSubscriptions[1].cursor.Epoch
		}
	}
}

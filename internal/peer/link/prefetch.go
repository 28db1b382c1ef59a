package link

import (
	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/wire"
)

// prefetchBatchBytes keeps what a Prefetcher loads within the processor's cache until it is used.
const prefetchBatchBytes = 8 << 10

// minTunnelPrefetchBytes is the smallest chunk that its own session prefetches.
const minTunnelPrefetchBytes = 4 << 10

// Prefetcher loads the memory that the handlers of frames will need, so that their cache misses
// overlap (journal/broker-cache-misses.md). Each stage, from 0 on, follows the pointers that the previous
// one loaded, until it returns false. The bodies are unchecked. A Prefetcher changes no result.
type Prefetcher func(stage int, frames []wire.RawFrame) (hasNextStage bool)

// prefetchState holds the Prefetchers, and scratch space for one batch.
type prefetchState struct {
	prefetchers, unfinished []Prefetcher
	frames                  []wire.RawFrame
}

// AddPrefetcher registers a Prefetcher for the frames of all sessions.
func (m *Manager) AddPrefetcher(prefetcher Prefetcher) {
	m.prefetch.prefetchers = append(m.prefetch.prefetchers, prefetcher)
}

// appendTunneledFrames lets the small chunks in one read of a ring share a batch, since most have a single frame.
// A chunk that starts within a frame yields meaningless frames, which only waste loads.
func appendTunneledFrames(frames []wire.RawFrame, trunkInput []byte) []wire.RawFrame {
	var input wire.TrunkInput
	var chunk wire.Chunk
	_ = input.Decode(trunkInput) // After an error, the fields are empty.
	_, _ = chunk.DecodePrefix(input.Chunk)
	for data := chunk.Data; len(data) < minTunnelPrefetchBytes; {
		frameType, body, frameBytes, _ := wire.SplitFrame(data, wire.MaxPeerBodyBytes)
		if frameBytes == 0 {
			break
		}
		frames, data = append(frames, wire.RawFrame{Type: frameType, Body: body}), data[frameBytes:]
	}
	return frames
}

// prefetchFrames covers the batch at the start of data, and returns the number of bytes after it.
func (m *Manager) prefetchFrames(data []byte) (remainingBytes int) {
	p := &m.prefetch
	frames, offset := p.frames[:0], 0
	for offset < prefetchBatchBytes {
		frameType, body, frameBytes, _ := wire.SplitFrame(data[offset:], wire.MaxPeerBodyBytes)
		if frameBytes == 0 {
			offset = len(data)
			break
		}
		offset += frameBytes
		if frameType == wire.TypeTrunkInput {
			frames = appendTunneledFrames(frames, body)
		} else {
			frames = append(frames, wire.RawFrame{Type: frameType, Body: body})
		}
	}
	// The next walk reads one header after another, so it would wait for each.
	if rest := data[offset:]; len(rest) > 0 {
		prefetch.Slice(rest[:min(len(rest), prefetchBatchBytes)])
	}
	// The tiers take turns, so that the loads of one arrive during the work of the others.
	p.unfinished = append(p.unfinished, p.prefetchers...)
	for stage := 0; len(p.unfinished) > 0; stage++ {
		unfinished := p.unfinished[:0]
		for _, prefetcher := range p.unfinished {
			if prefetcher(stage, frames) {
				unfinished = append(unfinished, prefetcher)
			}
		}
		p.unfinished = unfinished
	}
	clear(frames)
	p.frames = frames
	return len(data) - offset
}

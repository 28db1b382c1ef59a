package link

// prefetchWindowBytes keeps what a Prefetcher loads within the processor's cache until it is used.
const prefetchWindowBytes = 16 << 10

// Prefetcher loads the memory that the handlers of frames will need, so that their cache misses
// overlap. frames starts at a frame, may end inside one, and is unchecked. A Prefetcher changes nothing.
type Prefetcher func(frames []byte)

// AddPrefetcher registers a Prefetcher for the frames of all sessions.
func (m *Manager) AddPrefetcher(prefetcher Prefetcher) {
	m.prefetchers = append(m.prefetchers, prefetcher)
}

// prefetchFrames covers the window at the start of frames, and returns the number of bytes after it.
func (m *Manager) prefetchFrames(frames []byte) (remainingBytes int) {
	window := frames[:min(len(frames), prefetchWindowBytes)]
	for _, prefetch := range m.prefetchers {
		prefetch(window)
	}
	return len(frames) - len(window)
}

package producer

// Prefetch loads what the results of some counters will change, so that their cache misses overlap.
func (p *Producer) Prefetch(counters []uint64) {
	var entries [32]*publish
	for index, counter := range counters {
		entries[index] = p.byCounter.find(counter)
	}
	for _, entry := range entries[:len(counters)] {
		if entry != nil {
			p.prefetchSum += entry.topic.byHash.key + uint64(entry.topic.window) + uint64(entry.status)
			if n := entry.inProducer.next; n != nil && n.next != nil {
				p.prefetchSum++
			}
			if n := entry.inProducer.previous; n != nil && n.next != nil {
				p.prefetchSum++
			}
			if n := entry.inTopic.next; n != nil && n.next != nil {
				p.prefetchSum++
			}
		}
	}
}

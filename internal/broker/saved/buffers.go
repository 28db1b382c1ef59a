package saved

// maxSpareBytes holds the buffers of the two batches that a Store can have.
const maxSpareBytes = 2 * batchBytes

// bufferPool keeps the data of written records for the next ones. A broker encodes its whole state once per interval,
// and that garbage would start a collection every few seconds (journal/real-phones.md).
type bufferPool struct {
	buffers [][]byte
	// byteCount is the sum of their capacities.
	byteCount int
}

// addRecords drops the buffers that exceed maxSpareBytes.
func (p *bufferPool) addRecords(written []record) {
	for _, next := range written {
		for _, buffer := range next.data {
			if cap(buffer) > 0 && p.byteCount+cap(buffer) <= maxSpareBytes {
				p.buffers, p.byteCount = append(p.buffers, buffer[:0]), p.byteCount+cap(buffer)
			}
		}
	}
}

// TakeBuffer returns an empty buffer, which may be nil, for the data of AppendState or AppendMessages.
func (s *Store) TakeBuffer() (buffer []byte) {
	p := &s.spareBuffers
	if last := len(p.buffers) - 1; last >= 0 {
		buffer, p.buffers[last] = p.buffers[last], nil
		p.buffers, p.byteCount = p.buffers[:last], p.byteCount-cap(buffer)
	}
	return buffer
}

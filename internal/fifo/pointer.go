package fifo

// GetPointer is Get for a value that the caller modifies. The pointer is valid until the next Push.
func (q *Queue[T]) GetPointer(index int) *T { return &q.values[(q.start+index)&(len(q.values)-1)] }

// Package fifo has a queue that allocates only when it grows. It is not safe for concurrent use.
package fifo

// Queue is a first-in, first-out ring buffer. The zero Queue is empty. It has no limit: its user
// checks Len and states the overflow policy.
type Queue[T any] struct {
	// The length of values is zero or a power of two.
	values       []T
	start, count int
}

// Len returns the number of values.
func (q *Queue[T]) Len() int { return q.count }

// Get returns the value that has index values before it. index must be below Len.
func (q *Queue[T]) Get(index int) T { return q.values[(q.start+index)&(len(q.values)-1)] }

// Push adds value at the back.
func (q *Queue[T]) Push(value T) {
	if q.count == len(q.values) {
		values := make([]T, max(4, 2*q.count))
		copy(values[copy(values, q.values[q.start:]):], q.values[:q.start])
		q.values, q.start = values, 0
	}
	q.values[(q.start+q.count)&(len(q.values)-1)] = value
	q.count++
}

// Pop removes and returns the front value. The queue must not be empty.
func (q *Queue[T]) Pop() T {
	var zero T
	value := q.values[q.start]
	q.values[q.start] = zero
	q.start = (q.start + 1) & (len(q.values) - 1)
	q.count--
	return value
}

// PopBack removes and returns the back value. The queue must not be empty.
func (q *Queue[T]) PopBack() T {
	var zero T
	q.count--
	back := q.GetPointer(q.count)
	value := *back
	*back = zero
	return value
}

// GetPointer is Get for a value that the caller modifies. The pointer is valid until the next Push.
func (q *Queue[T]) GetPointer(index int) *T { return &q.values[(q.start+index)&(len(q.values)-1)] }

// All is an iterator over the values from the front. The queue must not change meanwhile.
func (q *Queue[T]) All(yield func(T) bool) {
	for index := 0; index < q.count && yield(q.Get(index)); index++ {
	}
}

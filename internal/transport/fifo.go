package transport

// fifo is a queue in a ring buffer that grows as needed. The zero value is empty.
type fifo[T any] struct {
	items  []T // The length is zero or a power of two.
	head   int
	length int
}

func (q *fifo[T]) push(item T) {
	if q.length == len(q.items) {
		items := make([]T, max(16, 2*q.length))
		copy(items[copy(items, q.items[q.head:]):], q.items[:q.head])
		q.items, q.head = items, 0
	}
	q.items[(q.head+q.length)&(len(q.items)-1)] = item
	q.length++
}

func (q *fifo[T]) peek() T { return q.items[q.head] }

func (q *fifo[T]) pop() T {
	var zero T
	item := q.items[q.head]
	q.items[q.head] = zero
	q.head = (q.head + 1) & (len(q.items) - 1)
	q.length--
	return item
}

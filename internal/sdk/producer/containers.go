package producer

// The containers are intrusive, so that a publish joins and leaves them without an allocation.

type listLink[T any] struct {
	previous, next *listLink[T]
	owner          *T
}

// getOwner returns nil for a nil link, which ends an iteration.
func (l *listLink[T]) getOwner() *T {
	if l == nil {
		return nil
	}
	return l.owner
}

type list[T any] struct {
	head, tail *listLink[T]
}

// insertAfter inserts link after previous, or at the head if previous is nil.
func (l *list[T]) insertAfter(previous, link *listLink[T]) {
	link.previous = previous
	if previous == nil {
		link.next, l.head = l.head, link
	} else {
		link.next, previous.next = previous.next, link
	}
	if link.next == nil {
		l.tail = link
	} else {
		link.next.previous = link
	}
}

func (l *list[T]) remove(link *listLink[T]) {
	if link.previous == nil {
		l.head = link.next
	} else {
		link.previous.next = link.next
	}
	if link.next == nil {
		l.tail = link.previous
	} else {
		link.next.previous = link.previous
	}
	link.previous, link.next = nil, nil
}

type tableLink[T any] struct {
	key   uint64
	next  *tableLink[T]
	owner *T
}

// table is a chained hash table for keys whose low bits are already well distributed.
type table[T any] struct {
	buckets []*tableLink[T]
	count   int
}

func (t *table[T]) getBucket(key uint64) **tableLink[T] {
	return &t.buckets[key&uint64(len(t.buckets)-1)]
}

func (t *table[T]) find(key uint64) *T {
	if t.count == 0 {
		return nil
	}
	for link := *t.getBucket(key); link != nil; link = link.next {
		if link.key == key {
			return link.owner
		}
	}
	return nil
}

func (t *table[T]) insert(link *tableLink[T]) {
	if 2*t.count >= len(t.buckets) {
		previousBuckets := t.buckets
		*t = table[T]{buckets: make([]*tableLink[T], max(2, 2*len(t.buckets)))}
		for _, moved := range previousBuckets {
			for moved != nil {
				next := moved.next
				t.insert(moved)
				moved = next
			}
		}
	}
	bucket := t.getBucket(link.key)
	link.next, *bucket = *bucket, link
	t.count++
}

func (t *table[T]) remove(link *tableLink[T]) {
	pointer := t.getBucket(link.key)
	for *pointer != link {
		pointer = &(*pointer).next
	}
	*pointer, link.next = link.next, nil
	t.count--
}

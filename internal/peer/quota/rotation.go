package quota

import "github.com/hivelane/hivelane/internal/base/fifo"

// rotation checks the subjects in passes, of which each Poll does a part. It has every subject once, and may have
// removed ones. The caller pushes a checked subject again unless it is removed.
type rotation[T any] struct {
	fifo.Queue[T]
	uncheckedCount int
}

func (r *rotation[T]) startPass() { r.uncheckedCount = r.Len() }

// startPassIfSparse bounds the removed subjects by the number of live ones.
func (r *rotation[T]) startPassIfSparse(liveCount int) {
	if !r.hasUnchecked() && r.Len() > 2*liveCount {
		r.startPass()
	}
}

func (r *rotation[T]) hasUnchecked() bool { return r.uncheckedCount > 0 }

func (r *rotation[T]) takeUnchecked() T {
	r.uncheckedCount--
	return r.Pop()
}

package topic

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/wire"
)

// maxRedeliveredGroupCount limits the groups that a redeliveryEnds tells apart.
const maxRedeliveredGroupCount = 32

// redeliveryEnds has, for each consumer group, a cursor from which it has no redelivery of a dead letter in some set of
// topics. No pin tracks those, since they concern one group and not every reader of its filter.
type redeliveryEnds struct {
	// latest is ascending, and has the groups with the latest ends. otherEnd stands for all others.
	latest   []redeliveryEnd
	otherEnd wire.ShardCursor
}

type redeliveryEnd struct {
	groupHash uint64
	cursor    wire.ShardCursor
}

func (e *redeliveryEnds) findIndex(groupHash uint64) int {
	return slices.IndexFunc(e.latest, func(end redeliveryEnd) bool { return end.groupHash == groupHash })
}

func (e *redeliveryEnds) findEnd(groupID []byte) wire.ShardCursor {
	if index := e.findIndex(xxhash.Sum64(groupID)); index >= 0 {
		return e.latest[index].cursor
	}
	return e.otherEnd
}

// getLastEnd returns an end for every group.
func (e *redeliveryEnds) getLastEnd() wire.ShardCursor {
	if len(e.latest) == 0 {
		return e.otherEnd
	}
	return e.latest[len(e.latest)-1].cursor
}

func (e *redeliveryEnds) raiseEnd(groupID []byte, cursor wire.ShardCursor) {
	e.addEnd(redeliveryEnd{xxhash.Sum64(groupID), cursor})
}

// addEnd has a result that does not depend on the order of the calls.
func (e *redeliveryEnds) addEnd(added redeliveryEnd) {
	if index := e.findIndex(added.groupHash); index >= 0 {
		e.latest[index].cursor = selectLater(e.latest[index].cursor, added.cursor)
	} else {
		e.latest = append(e.latest, added)
	}
	slices.SortFunc(e.latest, func(a, b redeliveryEnd) int {
		return cmp.Or(a.cursor.Compare(b.cursor), cmp.Compare(a.groupHash, b.groupHash))
	})
	if len(e.latest) > maxRedeliveredGroupCount {
		e.otherEnd = selectLater(e.otherEnd, e.latest[0].cursor)
	}
	e.latest = slices.DeleteFunc(e.latest, func(end redeliveryEnd) bool { return end.cursor.Compare(e.otherEnd) <= 0 })
}

// mergeEnds returns the later of each group's ends in e and other.
func (e *redeliveryEnds) mergeEnds(other *redeliveryEnds) redeliveryEnds {
	merged := redeliveryEnds{otherEnd: selectLater(e.otherEnd, other.otherEnd)}
	for _, end := range slices.Concat(e.latest, other.latest) {
		merged.addEnd(end)
	}
	return merged
}

func (e *redeliveryEnds) append(buffer []byte) []byte {
	buffer = append(appendCursor(buffer, e.otherEnd), byte(len(e.latest)))
	for _, end := range e.latest {
		buffer = appendCursor(wire.AppendUint64(buffer, end.groupHash), end.cursor)
	}
	return buffer
}

func readRedeliveryEnds(r *wire.Reader) redeliveryEnds {
	ends := redeliveryEnds{otherEnd: readCursor(r)}
	for range r.ReadUint8() {
		ends.addEnd(redeliveryEnd{r.ReadUint64(), readCursor(r)})
	}
	return ends
}

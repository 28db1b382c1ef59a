package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/peer/link"
)

// sessionTable lets a structure without pointers refer to a session by an index. The zero value is empty.
type sessionTable struct {
	entries []countedSession
	indexes map[link.Session]uint32
}

type countedSession struct {
	session        link.Session
	referenceCount int
}

func (t *sessionTable) get(index uint32) link.Session { return t.entries[index].session }

// acquire returns an index that names session until the matching call of release.
func (t *sessionTable) acquire(session link.Session) uint32 {
	index, found := t.indexes[session]
	if !found {
		freeIndex := slices.Index(t.entries, countedSession{})
		if freeIndex < 0 {
			freeIndex, t.entries = len(t.entries), append(t.entries, countedSession{})
		}
		if t.indexes == nil {
			t.indexes = make(map[link.Session]uint32)
		}
		index = uint32(freeIndex)
		t.entries[index].session, t.indexes[session] = session, index
	}
	t.entries[index].referenceCount++
	return index
}

func (t *sessionTable) release(index uint32) {
	entry := &t.entries[index]
	if entry.referenceCount--; entry.referenceCount == 0 {
		delete(t.indexes, entry.session)
		entry.session = nil
	}
}

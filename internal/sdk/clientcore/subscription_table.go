package clientcore

import (
	"cmp"
	"slices"
)

// subscriptionTable finds a subscription with one memory access, where a map needs three. It assigns only
// IDs whose low bits name a free slot, so no two collide. IDs are not reused before they wrap.
type subscriptionTable struct {
	// slots has a length of 0 or a power of two, and is at most half full.
	slots  []*Subscription
	count  uint32
	lastID uint32
}

func (t *subscriptionTable) getSlot(id uint32) **Subscription {
	return &t.slots[id&uint32(len(t.slots)-1)]
}

// find returns nil if no subscription has id.
func (t *subscriptionTable) find(id uint32) *Subscription {
	if t.count == 0 {
		return nil
	}
	if s := *t.getSlot(id); s != nil && s.id == id {
		return s
	}
	return nil
}

// add gives s a new ID, which is never 0.
func (t *subscriptionTable) add(s *Subscription) {
	if 2*int(t.count) >= len(t.slots) {
		t.grow()
	}
	t.lastID++
	for t.lastID == 0 || *t.getSlot(t.lastID) != nil {
		t.lastID++
	}
	s.id = t.lastID
	*t.getSlot(s.id) = s
	t.count++
}

// grow causes no collision, since IDs that differ in their low bits also differ in one more.
func (t *subscriptionTable) grow() {
	previous := t.slots
	t.slots = make([]*Subscription, max(2, 2*len(previous)))
	for _, s := range previous {
		if s != nil {
			*t.getSlot(s.id) = s
		}
	}
}

// remove sets the ID of s to 0. It does nothing if that is its ID already.
func (t *subscriptionTable) remove(s *Subscription) {
	if s.id == 0 {
		return
	}
	*t.getSlot(s.id) = nil
	s.id = 0
	t.count--
	if t.count == 0 {
		t.slots = nil
	}
}

// list returns the subscriptions in order of ID.
func (t *subscriptionTable) list() []*Subscription {
	listed := slices.DeleteFunc(slices.Clone(t.slots), func(s *Subscription) bool { return s == nil })
	slices.SortFunc(listed, func(a, b *Subscription) int { return cmp.Compare(a.id, b.id) })
	return listed
}

package topic

import (
	"bytes"
	"iter"
	"unsafe"

	"github.com/hivelane/hivelane/internal/wire"
)

// A prefix is the first levels of a topic's name: "phone/7/in" has "phone" and "phone/7". Topics with the same prefix
// form a doubly linked list of slots, and a hash index has the first slot of each list. So the creation and the
// expiry of a topic take constant time per level, and a publish to an existing topic does not touch the index.
//
// The index is local to a replica, which builds it as it adds the records. A collision only joins two lists.

const (
	prefixDepthBits = 3
	// maxPrefixDepth is the number of levels in the longest indexed prefix.
	maxPrefixDepth = 1 << prefixDepthBits
	// linksPerPage makes a linkPage 512 bytes.
	linksPerPage = 63
)

// prefixLink has the neighbors of a slot in one list. Each is a slot plus one, or 0 at an end of the list.
type prefixLink struct{ previous, next uint32 }

// linkPage holds the links of consecutive slots. It is freed once none of them is in a list.
type linkPage struct {
	links     [linksPerPage]prefixLink
	usedCount int
}

// linkTable has the links of the lists of one depth.
type linkTable struct {
	pages     []*linkPage
	pageCount int
}

// get takes a slot that is in a list.
func (t *linkTable) get(slot int) *prefixLink {
	return &t.pages[slot/linksPerPage].links[slot%linksPerPage]
}

func (t *linkTable) add(slot int, link prefixLink) {
	for slot/linksPerPage >= len(t.pages) {
		t.pages = append(t.pages, nil)
	}
	page := &t.pages[slot/linksPerPage]
	if *page == nil {
		*page = new(linkPage)
		t.pageCount++
	}
	(*page).usedCount++
	*t.get(slot) = link
}

func (t *linkTable) remove(slot int) {
	page := &t.pages[slot/linksPerPage]
	if (*page).usedCount--; (*page).usedCount == 0 {
		*page = nil
		t.pageCount--
	}
}

type prefixIndex struct {
	firstSlots hashIndex
	listCount  int
	// links is indexed by a prefix's number of levels minus one.
	links []linkTable
}

// prefixKey identifies a list. Its top bits are the index in prefixIndex.links, so no list has two depths.
type prefixKey uint32

func makePrefixKey(nameHash uint32, depth int) prefixKey {
	return prefixKey(nameHash<<prefixDepthBits>>prefixDepthBits | uint32(depth-1)<<(32-prefixDepthBits))
}

func (k prefixKey) getLinkIndex() int { return int(k >> (32 - prefixDepthBits)) }

// listPrefixKeys yields the keys of the lists that have the topic name. A redelivery is listed by its original topic,
// and under that whole name too, since the topic table does not find it there.
func listPrefixKeys(name []byte) iter.Seq[prefixKey] {
	return func(yield func(prefixKey) bool) {
		groupID, original := wire.SplitRedeliveryTopic(name)
		for depth, start := 1, 0; depth <= maxPrefixDepth; depth++ {
			levelBytes := bytes.IndexByte(original[start:], '/')
			if levelBytes < 0 {
				if groupID != nil {
					yield(makePrefixKey(hashName(original), depth))
				}
				return
			}
			if !yield(makePrefixKey(hashName(original[:start+levelBytes]), depth)) {
				return
			}
			start += levelBytes + 1
		}
	}
}

// findFirstSlot returns noSlot if there is no list with key.
func (x *prefixIndex) findFirstSlot(key prefixKey) int {
	slot, _ := x.firstSlots.probe(uint32(key), uint32(key))
	return slot
}

func (x *prefixIndex) addTopic(slot int, name []byte) {
	added := uint32(slot + 1)
	for key := range listPrefixKeys(name) {
		if key.getLinkIndex() == len(x.links) {
			x.links = append(x.links, linkTable{})
		}
		links, first := &x.links[key.getLinkIndex()], x.findFirstSlot(key)
		if first == noSlot {
			links.add(slot, prefixLink{})
			x.listCount++
			x.firstSlots.addBucket(bucket{uint32(key), added}, x.listCount)
			continue
		}
		// The second position needs no change of the hash index.
		next := links.get(first).next
		links.add(slot, prefixLink{previous: uint32(first + 1), next: next})
		links.get(first).next = added
		if next != 0 {
			links.get(int(next - 1)).previous = added
		}
	}
}

func (x *prefixIndex) removeTopic(slot int, name []byte) {
	for key := range listPrefixKeys(name) {
		links := &x.links[key.getLinkIndex()]
		link, first := *links.get(slot), bucket{uint32(key), uint32(slot + 1)}
		links.remove(slot)
		if link.next != 0 {
			links.get(int(link.next - 1)).previous = link.previous
		}
		switch {
		case link.previous != 0:
			links.get(int(link.previous - 1)).next = link.next
		case link.next != 0:
			x.firstSlots.removeBucket(first)
			x.firstSlots.insertBucket(bucket{uint32(key), link.next})
		default:
			x.listCount--
			x.firstSlots.deleteBucket(first, x.listCount)
		}
	}
	if x.listCount == 0 {
		*x = prefixIndex{}
	}
}

// appendSlots appends the list with key to slots. It returns false if that would exceed the capacity of slots.
func (x *prefixIndex) appendSlots(slots []int, key prefixKey) (_ []int, isComplete bool) {
	for slot := x.findFirstSlot(key); slot != noSlot; slot = int(x.links[key.getLinkIndex()].get(slot).next) - 1 {
		if len(slots) == cap(slots) {
			return slots, false
		}
		slots = append(slots, slot)
	}
	return slots, true
}

func (x *prefixIndex) countMemoryBytes() int64 {
	byteCount := x.firstSlots.countBucketBytes()
	for _, links := range x.links {
		byteCount += int64(links.pageCount)*int64(unsafe.Sizeof(linkPage{})) + int64(cap(links.pages))*8
	}
	return byteCount
}

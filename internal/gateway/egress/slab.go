package egress

const recordsPerBlock = 256

// slot names a record of a slab. Unlike a pointer, it costs the garbage collector nothing. The zero slot names none.
type slot[Record any] uint32

// slab allocates records in blocks, where they never move. The record of the zero slot stays zero.
type slab[Record any] struct {
	// blocks holds slices, since indexing through a pointer to an array reads the array's first line.
	blocks    [][]Record
	freeSlots []slot[Record]
	// count is the number of allocated records.
	count int
}

// get returns the record of a slot that has been allocated at some time. It does not read the record.
func (s *slab[Record]) get(index slot[Record]) *Record {
	return &s.blocks[index/recordsPerBlock][index%recordsPerBlock]
}

// contains reports whether get accepts index, which may be any value.
func (s *slab[Record]) contains(index slot[Record]) bool {
	return int(index/recordsPerBlock) < len(s.blocks)
}

// load returns a copy of a record, or the zero value for the zero slot.
func (s *slab[Record]) load(index slot[Record]) (record Record) {
	if index == 0 {
		return record
	}
	return *s.get(index)
}

func (s *slab[Record]) allocate(record Record) slot[Record] {
	if len(s.freeSlots) == 0 {
		first := len(s.blocks) * recordsPerBlock
		s.blocks = append(s.blocks, make([]Record, recordsPerBlock))
		for index := first + recordsPerBlock - 1; index >= max(first, 1); index-- {
			s.freeSlots = append(s.freeSlots, slot[Record](index))
		}
	}
	index := s.freeSlots[len(s.freeSlots)-1]
	s.freeSlots = s.freeSlots[:len(s.freeSlots)-1]
	*s.get(index) = record
	s.count++
	return index
}

// release frees the record of *index, if there is one, and clears both. *index may be a field of that record.
func (s *slab[Record]) release(index *slot[Record]) {
	released := *index
	if released == 0 {
		return
	}
	var zero Record
	*index, *s.get(released) = 0, zero
	s.freeSlots = append(s.freeSlots, released)
	s.count--
}

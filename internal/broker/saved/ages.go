package saved

// An archive's state is large, and only its age changes. So the caller saves the ages of all archives in one record,
// which has a file of its own and supersedes the previous one.

// ages is a Store's record of kindAges.
type ages struct {
	// loaded is the latest record that Open has found.
	loaded []byte
	// queued awaits the next write, which calls onSaved if it succeeds.
	queued  batch
	onSaved func()
}

// TakeAges returns the last data of SaveAges in an earlier process, or nil.
func (s *Store) TakeAges() (data []byte) {
	data, s.ages.loaded = s.ages.loaded, nil
	return data
}

// SaveAges replaces the record, and calls onSaved once it is durable. A write that fails is not repeated. It needs
// wire.Version7 to be finalized.
func (s *Store) SaveAges(data []byte, onSaved func()) {
	s.ages.queued, s.ages.onSaved = batch{}, onSaved
	s.ages.queued.add(record{kind: kindAges, fields: data})
}

// DropAges supersedes the record.
func (s *Store) DropAges() {
	for _, f := range s.files {
		f.hasLatestAges = false
	}
}

func (s *Store) finishAges(written *ages, err error) {
	if len(written.queued.records) > 0 && err == nil {
		s.DropAges()
		s.addFile(&written.queued).hasLatestAges = true
		written.onSaved()
	}
}

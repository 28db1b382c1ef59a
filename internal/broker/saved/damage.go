package saved

import (
	"fmt"
	"slices"
	"time"
)

// damageReportDuration is how long GetDamage returns a finding.
const damageReportDuration = 10 * time.Minute

// damage is what a Store knows of files that are unusable or missing.
type damage struct {
	// err is the last finding, from foundAt.
	err     error
	foundAt time.Duration
	// listedAt is the start of the last listing, and wasFinishing the value of Store.IsFinishing then.
	listedAt     time.Duration
	wasFinishing bool
}

// ReportDamage records that a part of the files cannot be used, or must not be.
func (s *Store) ReportDamage(reason error) {
	s.damage.err, s.damage.foundAt = reason, s.config.Clock.Now
}

// GetDamage returns the last reason why a part of the files was unusable, or nil if that is not recent.
func (s *Store) GetDamage() error {
	if s.config.Clock.Now-s.damage.foundAt >= damageReportDuration {
		return nil
	}
	return s.damage.err
}

// listing is the content of the directory just before a write.
type listing struct {
	isDue, isValid bool
	names          []string
}

// isListingDue is also true for the first write of a shutdown, which relies on the earlier files.
func (s *Store) isListingDue() bool {
	isIntervalOver := s.config.Clock.Now >= s.damage.listedAt+s.config.ListingInterval
	return len(s.files) > 0 && (isIntervalOver || s.IsFinishing != s.damage.wasFinishing)
}

func (s *Store) startListing() *listing {
	l := &listing{isDue: s.isListingDue()}
	if l.isDue {
		s.damage.listedAt, s.damage.wasFinishing = s.config.Clock.Now, s.IsFinishing
	}
	return l
}

// readNames runs within Disk.Run. It reports no error, since the writes to such a disk do.
func (l *listing) readNames(disk Disk) {
	if l.isDue {
		names, err := disk.ListFiles()
		l.names, l.isValid = names, err == nil
	}
}

// forgetMissingFiles makes the caller save their states again at once, and their messages at a shutdown.
func (s *Store) forgetMissingFiles(l *listing) {
	if !l.isValid {
		return
	}
	missingCount := 0
	s.files = slices.DeleteFunc(s.files, func(f *file) bool {
		// A file that is not needed may be absent after a removal that failed in part. A read reports an unread one.
		if _, isPresent := slices.BinarySearch(l.names, f.name); isPresent || !f.isNeeded() || f.isUnread {
			return false
		}
		for _, state := range f.states {
			if state.entry != nil && state.entry.Saved == state {
				state.entry.setSaved(nil, nil)
			}
		}
		f.giveUpRanges()
		missingCount++
		return true
	})
	if missingCount > 0 {
		s.ReportDamage(fmt.Errorf("%d files have disappeared", missingCount))
	}
}

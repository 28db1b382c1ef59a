package control

import (
	"fmt"
	"slices"
)

// MaxBanCount bounds the list, which every node gets whole at each change.
const MaxBanCount = 10_000

// BanList has the subjects that no gateway admits.
type BanList struct {
	// Version is that of the State in which the list last changed.
	Version uint64 `json:"version"`
	// Subjects is sorted.
	Subjects []string `json:"subjects"`
}

// SetBanned returns the change that bans subject or ends its ban, or nil if that is the case already.
func (s *State) SetBanned(subject string, isBanned bool) (*Change, error) {
	_, wasBanned := slices.BinarySearch(s.Bans.Subjects, subject)
	change := s.newChange()
	switch {
	case wasBanned == isBanned:
		return nil, nil
	case !isBanned:
		change.UnbannedSubject = subject
	case len(s.Bans.Subjects) >= MaxBanCount:
		return nil, fmt.Errorf("%d subjects are banned, which is the limit; unban those whose tokens have expired", MaxBanCount)
	default:
		change.BannedSubject = subject
	}
	return change, nil
}

func (s *State) applyBans(change *Change) {
	if change.BannedSubject == "" && change.UnbannedSubject == "" {
		return
	}
	subjects := slices.DeleteFunc(slices.Clone(s.Bans.Subjects), func(subject string) bool { return subject == change.UnbannedSubject })
	if index, exists := slices.BinarySearch(subjects, change.BannedSubject); !exists && change.BannedSubject != "" {
		subjects = slices.Insert(subjects, index, change.BannedSubject)
	}
	s.Bans = BanList{Version: change.Version, Subjects: subjects}
}

package control

import (
	"fmt"
	"strings"
)

// listZoneProblems names the brokers that lack a zone while others have one. The placement takes them
// for a zone of their own, so a group can have two replicas in one real zone.
func (s *State) listZoneProblems() []string {
	var names []string
	hasZone := false
	for _, broker := range s.Brokers {
		switch {
		case broker.isExcluded():
		case broker.Info.Zone == "":
			names = append(names, broker.Info.Name)
		default:
			hasZone = true
		}
	}
	if !hasZone || len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("other brokers have a zone, but %s have none, "+
		"so one zone may hold two replicas of a shard; set --zone on every broker",
		strings.Join(names, ", "))}
}

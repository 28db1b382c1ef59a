package sim

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// listWindowStartsFromTheStart starts the nodes with slow disks, and asks for a history until their load has ended.
func (s *Simulation) listWindowStartsFromTheStart() (windowStarts []int64) {
	s.limitDiskRates(1 << 20)
	s.startAndWait()
	requestWindowStart := s.makeWindowRequester()
	for range 200 {
		if windowStart := requestWindowStart(); windowStart != 0 {
			windowStarts = append(windowStarts, windowStart)
		}
		s.runFor(25 * time.Millisecond)
	}
	if len(windowStarts) == 0 {
		s.abortf("every request for a history is refused")
	}
	return windowStarts
}

func TestHistoryAtAStartClaimsNoMessageOfDamagedFiles(t *testing.T) {
	testScenario(t, configureDedicatedBrokers, func(s *Simulation) {
		run := s.publishAndShutDown()
		publishedBy := s.world.GetUnixMicro()
		for _, n := range run.holders {
			for name, data := range n.disk.files {
				if strings.HasSuffix(name, ".messages") {
					n.disk.files[name] = flipBit(slices.Clone(data), 0)
				}
			}
		}
		for index, windowStart := range s.listWindowStartsFromTheStart() {
			if windowStart < publishedBy {
				s.abortf("the window of answer %d starts at %d, expected it to follow the lost messages of %d",
					index, windowStart, publishedBy)
			}
		}
		s.runFor(s.config.Retention)
		s.idleTopics = nil
	})
}

func TestHistoryAtAStartClaimsTheMessagesOfIntactFiles(t *testing.T) {
	testScenario(t, configureDedicatedBrokers, func(s *Simulation) {
		publishedAt := s.world.GetUnixMicro()
		s.publishAndShutDown()
		for index, windowStart := range s.listWindowStartsFromTheStart() {
			if windowStart > publishedAt {
				s.abortf("the window of answer %d starts at %d, expected it to include the messages of %d",
					index, windowStart, publishedAt)
			}
		}
	})
}

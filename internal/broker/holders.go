package broker

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// A leader ends the holds of a gateway that no leader has heard for wire.MaxHolderSilence. Keepalives are not logged,
// so from wire.Version7 on it stores the overdue gateways in a record, from which the next leader continues their
// silence. A gateway is overdue until its first keepalive of the term, and again once it has missed one.

const (
	silenceRecordKey = "holder-silence"
	// silenceRecordLifetime outlasts the silences that one write lists.
	silenceRecordLifetime = 2 * wire.MaxHolderSilence
	overdueSilence        = wire.HolderKeepaliveInterval + sweepPeriod
)

// holderWatch is a leader's knowledge of the gateways that hold records on its shard.
type holderWatch struct {
	term     uint64
	silences map[wire.NodeID]holderSilence
}

// holderSilence starts at the log time of a gateway's last keepalive if isHeard, that is if this term has had one.
// Otherwise it starts at the first visit that found the gateway to hold a record, or as the record says.
type holderSilence struct {
	startedAt time.Duration
	isHeard   bool
}

// getSilences returns holderWatch.silences of the current term.
func (s *shard) getSilences() map[wire.NodeID]holderSilence {
	if term := s.group.GetTerm(); s.holders.silences == nil || s.holders.term != term {
		s.holders = holderWatch{term: term, silences: make(map[wire.NodeID]holderSilence)}
	}
	return s.holders.silences
}

// answerHolderKeepalive returns the status and the value of the result.
func (s *shard) answerHolderKeepalive(gateway wire.NodeID) (wire.Status, []byte) {
	s.getSilences()[gateway] = holderSilence{startedAt: s.group.GetLogTime(), isHeard: true}
	return wire.StatusUnlogged, wire.AppendUint64(nil, uint64(s.state.GetHoldDigest(gateway)))
}

// endLostHolds proposes to end the holds of the gateways that have been silent for wire.MaxHolderSilence.
func (s *shard) endLostHolds() {
	if !s.group.IsLeader() || s.state.IsInheriting() || s.state.IsStopped() {
		s.holders = holderWatch{}
		return
	}
	now, silences := s.group.GetLogTime(), s.getSilences()
	s.loadSilences()
	var overdue []wire.NodeID
	for gateway := range s.state.ListHolders() {
		if silence, found := silences[gateway]; !found {
			silences[gateway] = holderSilence{startedAt: now}
		} else if !silence.isHeard || now-silence.startedAt >= overdueSilence {
			overdue = append(overdue, gateway)
		}
	}
	slices.Sort(overdue)
	for _, gateway := range overdue {
		if now-silences[gateway].startedAt >= wire.MaxHolderSilence {
			for _, command := range s.state.BuildHolderLoss(gateway, now) {
				s.proposeControl(0, command)
			}
		}
	}
	s.storeSilences(overdue)
	maps.DeleteFunc(silences, func(gateway wire.NodeID, silence holderSilence) bool {
		return now-silence.startedAt >= wire.MaxHolderSilence && s.state.GetHoldDigest(gateway) == 0
	})
}

// loadSilences runs at each visit, since a new leader may have yet to apply its predecessor's last write. The log times
// in an inherited record are those of another generation.
func (s *shard) loadSilences() {
	r := wire.NewReader(s.state.GetRecordValue(silenceRecordKey))
	if !r.HasMore() || wire.Generation(r.ReadUint32()) != s.generation {
		return
	}
	for silences := s.getSilences(); r.HasMore(); {
		gateway, startedAt := wire.NodeID(r.ReadUint64()), time.Duration(r.ReadUint64())
		if !silences[gateway].isHeard {
			silences[gateway] = holderSilence{startedAt: startedAt}
		}
	}
}

// storeSilences proposes a write unless the record lists exactly the sorted gateways. A leader of the previous release
// would not remove those that it hears.
func (s *shard) storeSilences(gateways []wire.NodeID) {
	var value []byte
	operation := wire.RecordDelete
	if len(gateways) > 0 {
		value, operation = wire.AppendUint32(nil, uint32(s.generation)), wire.RecordPut
	}
	for _, gateway := range gateways {
		value = wire.AppendUint64(wire.AppendUint64(value, uint64(gateway)), uint64(s.getSilences()[gateway].startedAt))
	}
	if s.state.GetVersion() >= wire.Version7 && !bytes.Equal(value, s.state.GetRecordValue(silenceRecordKey)) {
		command := wire.RecordCommand{
			Operation: operation, Key: []byte(silenceRecordKey), Value: value,
			TimeToLiveMillis: uint64(silenceRecordLifetime.Milliseconds()),
		}
		s.proposeControl(0, command.Append(nil))
	}
}

package workload

import (
	"cmp"
	"slices"
	"time"
)

// transientWindow is the time after the start or end of a fault that steady-state figures omit.
const transientWindow = 3 * time.Second

// PlannedFault is a fault with its names resolved and its node durations drawn.
type PlannedFault struct {
	Index  int
	Start  time.Duration
	Action string
	Target string
	// Ends has the end time for each faulted node or machine. It is empty for a disconnect.
	Ends      []time.Duration
	ReplicaOf *Class // nil if targets are drawn at random
	// Group and Fraction select the connections of a disconnect.
	Group    *Group
	Fraction float64

	duration Distribution
	drain    time.Duration
}

func (p *Plan) addFaults(tables []Fault) {
	for index, table := range tables {
		fault := &PlannedFault{
			Index: index, Start: max(p.Begin, ConvertSeconds(*table.AtSeconds)), Action: table.Action, Target: table.Target,
			Fraction: table.Fraction, duration: table.DurationSeconds, drain: p.End,
		}
		if fault.Start >= p.End {
			continue
		}
		if table.ReplicaOf != "" {
			fault.ReplicaOf = p.findClass(table.ReplicaOf)
		}
		p.addTransientWindow(fault.Start, fault.Start)
		if fault.Action == ActionDisconnect {
			fault.Group = p.Groups[slices.IndexFunc(p.Groups, func(group *Group) bool { return group.Name == table.Target })]
			for _, seconds := range fault.duration.listRanges() {
				lastEnd := fault.getEnd(seconds[1])
				p.addTransientWindow(min(fault.Start+ConvertSeconds(seconds[0]), lastEnd), lastEnd)
			}
		} else {
			random := p.NewRandom(PurposeFault, index, 0)
			for range table.TargetCount {
				end := fault.DrawEnd(&random)
				fault.Ends = append(fault.Ends, end)
				p.addTransientWindow(end, end)
			}
		}
		p.Faults = append(p.Faults, fault)
	}
	slices.SortStableFunc(p.Faults, func(a, b *PlannedFault) int { return cmp.Compare(a.Start, b.Start) })
}

func (p *Plan) addTransientWindow(first, last time.Duration) {
	p.transientWindows = append(p.transientWindows, [2]time.Duration{first, last + transientWindow})
}

// DrawEnd returns the time at which the fault ends for one node or connection.
func (f *PlannedFault) DrawEnd(random *Random) time.Duration {
	return f.getEnd(f.duration.DrawReal(random))
}

func (f *PlannedFault) getEnd(seconds float64) time.Duration {
	if seconds == 0 {
		return f.drain
	}
	return min(f.Start+ConvertSeconds(seconds), f.drain)
}

// IsSteady reports whether t is outside the 3 s that follow each start and end of a fault.
func (p *Plan) IsSteady(t time.Duration) bool {
	for _, window := range p.transientWindows {
		if t >= window[0] && t < window[1] {
			return false
		}
	}
	return true
}

// HasServerFault reports whether a fault of a server lasts for any part of the time from first to last.
func (p *Plan) HasServerFault(first, last time.Duration) bool {
	return slices.ContainsFunc(p.Faults, func(fault *PlannedFault) bool {
		return len(fault.Ends) > 0 && fault.Start <= last && slices.Max(fault.Ends) >= first
	})
}

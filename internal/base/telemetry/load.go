package telemetry

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
)

// samplesPerStride is the number of samples after which a LoadSampler halves its sampling rate. A window
// of n messages therefore takes about samplesPerStride * log2(n / samplesPerStride) samples, and the
// count of a name with a tenth of the load is within about 10%.
const samplesPerStride = 1024

// Load is the estimated traffic of one topic or client.
type Load struct {
	Name         string `json:"name"`
	MessageCount int64  `json:"message_count"`
	ByteCount    int64  `json:"byte_count"`
}

// LoadSampler estimates which names cause the most messages during a window. Outside a window, which
// is open only while an operator watches, it costs one comparison per message. Use it as:
//
//	if weight := sampler.Sample(messageCount); weight > 0 {
//		sampler.Add(string(topic), weight, len(payload))
//	}
type LoadSampler struct {
	// stride is the number of messages that one sample stands for, or 0 outside a window.
	stride      int
	sampleCount int
	random      rand.PCG
	loads       map[string]Load
}

// Sample decides whether an event of messageCount messages is recorded. It returns the weight to pass
// to Add, or 0.
func (s *LoadSampler) Sample(messageCount int) (weight int) {
	if s.stride == 0 {
		return 0
	}
	return s.drawWeight(messageCount)
}

func (s *LoadSampler) drawWeight(messageCount int) int {
	if int(s.random.Uint64()&uint64(s.stride-1)) >= messageCount {
		return 0
	}
	weight := max(messageCount, s.stride)
	s.sampleCount++
	if s.sampleCount%samplesPerStride == 0 {
		s.stride *= 2
	}
	return weight
}

// Add records a sample with the weight that Sample has just returned.
func (s *LoadSampler) Add(name string, weight, bytesPerMessage int) {
	addLoad(s.loads, Load{Name: name, MessageCount: int64(weight), ByteCount: int64(weight) * int64(bytesPerMessage)})
}

// StartWindow starts sampling and discards an open window.
func (s *LoadSampler) StartWindow() {
	s.stride, s.sampleCount, s.loads = 1, 0, map[string]Load{}
}

// FinishWindow stops sampling and returns the window's loads, for RankLoads to order off the event loop.
func (s *LoadSampler) FinishWindow() map[string]Load {
	loads := s.loads
	s.stride, s.loads = 0, nil
	return loads
}

// RankLoads returns up to limit loads, the one with the most messages first.
func RankLoads(loads map[string]Load, limit int) []Load {
	// An empty result is not nil, so that its JSON is a list.
	ranked := slices.AppendSeq(make([]Load, 0, len(loads)), maps.Values(loads))
	slices.SortFunc(ranked, func(a, b Load) int {
		return cmp.Or(cmp.Compare(b.MessageCount, a.MessageCount), cmp.Compare(a.Name, b.Name))
	})
	return ranked[:min(limit, len(ranked))]
}

// MergeLoads sums the loads that have the same name and ranks the sums.
func MergeLoads(loads []Load, limit int) []Load {
	sums := map[string]Load{}
	for _, load := range loads {
		addLoad(sums, load)
	}
	return RankLoads(sums, limit)
}

func addLoad(loads map[string]Load, load Load) {
	previous := loads[load.Name]
	load.MessageCount += previous.MessageCount
	load.ByteCount += previous.ByteCount
	loads[load.Name] = load
}

package topic

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/broker/deadletter"
)

// maxUsageSampleCount bounds the entries of each kind that VisitUsage reads, and so its pause.
const maxUsageSampleCount = 1024

// UsageKind is a kind of stored state.
type UsageKind uint8

// The usage kinds. UsageRecords are sessions, wills, checkpoints, pins and dead letters.
const (
	UsageMessages UsageKind = iota
	UsageRetained
	UsageTopics
	UsageDeduplication
	UsageRecords
)

// UsageSample stands for ByteCount stored bytes.
type UsageSample struct {
	Kind      UsageKind
	Principal fairshare.Principal
	// Topic is nil for UsageDeduplication and UsageRecords.
	Topic     []byte
	ByteCount int64
}

// VisitUsage describes the shard's charges by evenly spaced samples. Their slices are valid during the call of visit.
func (s *Shard) VisitUsage(visit func(sample UsageSample)) {
	findPrincipal := s.config.Ledger.FindPrincipal
	// Each reader returns the sample at an index, with a ByteCount of 0 if there is none.
	sampleEntries := func(indexCount int, read func(index int) UsageSample) {
		stride := 1 + indexCount/maxUsageSampleCount
		for index := stride / 2; index < indexCount; index += stride {
			if sample := read(index); sample.ByteCount > 0 {
				sample.ByteCount *= int64(stride)
				visit(sample)
			}
		}
	}
	sampleEntries(len(s.streamCharges), func(index int) UsageSample {
		charge := s.streamCharges[index]
		return UsageSample{UsageMessages, findPrincipal(charge.principal), s.findChargedTopic(charge), int64(charge.byteCount)}
	})
	sampleEntries(len(s.retained.messages), func(index int) UsageSample {
		entry := s.retained.messages[index]
		publisher, used := getRetainedUsage(entry)
		return UsageSample{UsageRetained, fairshare.DecodePrincipal([]byte(publisher)), entry.Topic, used.bytes}
	})
	sampleEntries(s.topics.used.Limit(), func(slot int) UsageSample {
		if !s.topics.used.Contains(slot) {
			return UsageSample{}
		}
		record := s.topics.get(slot)
		return UsageSample{UsageTopics, findPrincipal(record.principal), s.topics.getName(slot, record), countTopicBytes(int(record.nameBytes))}
	})
	sampleEntries(s.producers.used.Limit(), func(slot int) UsageSample {
		if !s.producers.used.Contains(slot) {
			return UsageSample{}
		}
		record := s.producers.get(slot)
		return UsageSample{UsageDeduplication, findPrincipal(record.principal), nil, s.producers.countProducerBytes(record)}
	})
	sampleEntries(s.deadLetters.CountLetters(), func(index int) UsageSample {
		letter := s.deadLetters.GetLetter(index)
		principal := fairshare.DecodePrincipal([]byte(letter.Principal))
		return UsageSample{UsageRecords, principal, nil, deadletter.CountLetterBytes(letter)}
	})
	sampleEntries(len(s.records.queue), func(index int) UsageSample {
		record := s.records.queue[index]
		return UsageSample{UsageRecords, decodeOwner([]byte(record.owner)), nil, record.getUsage().bytes}
	})
	sampleEntries(s.groups.CountGroups(), s.sampleGroup)
	sampleEntries(s.pins.used.Limit(), s.samplePin)
	sampleEntries(s.earlierHeads.used.Limit(), s.sampleInheritedHead)
}

// VisitMemoryUsage is VisitUsage whose samples of UsageTopics share the prefix index, for which nobody is charged.
func (s *Shard) VisitMemoryUsage(visit func(sample UsageSample)) {
	var topicSamples []UsageSample
	s.VisitUsage(func(sample UsageSample) {
		if sample.Kind == UsageTopics {
			sample.Topic = slices.Clone(sample.Topic)
			topicSamples = append(topicSamples, sample)
		} else {
			visit(sample)
		}
	})
	indexBytes := s.topics.prefixes.countMemoryBytes()
	for _, sample := range topicSamples {
		sample.ByteCount += indexBytes / int64(len(topicSamples))
		visit(sample)
	}
}

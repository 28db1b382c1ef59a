package group

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxDigestCount limits a shard's late acknowledgments, and the topics that its report lists beside them. Beyond it
	// they are dropped, so their messages are repeated.
	maxDigestCount = 8192
	maxDigestBytes = maxDigestCount * wire.MessageDigestBytes
	// maxEvictionCount limits the scans of makeRoom between two checks, since a worker chooses the tokens of its reports.
	maxEvictionCount = 16
	// removeEarlierDigests tries maxSearchDistance positions of a topic in vain, and maxSearchCount between two checks.
	maxSearchDistance = 1024
	maxSearchCount    = 16 << 10
	// digestCheckInterval exceeds any lag of an open feed, so an idle shard has then read all acknowledged messages.
	digestCheckInterval = 15 * time.Second
)

// lateDigests names messages that a worker has handled after their cursor was stored. Once one message of a topic has
// been repeated, all that follow it must be too, or the topic would end with an older one. The invariants:
//
//  1. A message is passed only if its digest's fencing token is at least its topic's entry in topicTokens. A delivery
//     raises that entry to the owner's token, and a pass to the digest's. So the last calls of a topic's messages have
//     rising tokens, whichever reports are missing.
//  2. Each stored progress has all unread digests with their topics' entries. So an owner's failure loses no digest.
//  3. A delivery that may precede a digest's message waits until its entry is stored.
//
// A topic has no entry before a report names it. So the SDK omits the successes that another member may have overtaken
// by then. An SDK of peer protocol 5 does not, and sends no keys; addDigests decides for it.
type lateDigests struct {
	unread map[uint64]lateSuccess
	// topicTokens has the topics of the digests. While tracksAllTopics holds, it also gets all others.
	topicTokens map[wire.TopicKey]wire.Position
	// digestCounts counts the unread digests by their keys.
	digestCounts map[wire.TopicKey]int
	// unkeyedDropVersion is the first ownedShard.version without the digests with anyTopicKey, or 0.
	unkeyedDropVersion uint64
	reportCount        uint32
	// evictionCount counts the scans of makeRoom since the last check, and searchCount the misses of
	// removeEarlierDigests.
	evictionCount, searchCount int
	digestBound
}

type lateSuccess struct {
	key   wire.TopicKey
	token wire.Position
	// reportNumber is the reportCount at its arrival.
	reportNumber uint32
}

// These stand for an unknown key. That of a topic is odd.
const (
	// Invariant 2 would need an entry for each busy topic, so a digest with anyTopicKey is stored only while topicTokens
	// has no other, and in an owner's last report.
	anyTopicKey = wire.WholeShardKey
	// A digest with listedTopicKey applies only to the topics in topicTokens.
	listedTopicKey wire.TopicKey = 2
)

func (s lateSuccess) hasKey() bool { return s.key != anyTopicKey && s.key != listedTopicKey }

func (l *lateDigests) tracksAllTopics() bool { return l.digestCounts[anyTopicKey] > 0 }

// removeDigest reports whether it was unread.
func (l *lateDigests) removeDigest(digest uint64) bool {
	success, isReported := l.unread[digest]
	if isReported {
		l.digestCounts[success.key]--
		delete(l.unread, digest)
	}
	return isReported
}

// canPass reports whether a message needs no delivery. It accepts a nil receiver.
func (l *lateDigests) canPass(key wire.TopicKey, digest uint64) bool {
	if l == nil {
		return false
	}
	success, isReported := l.unread[digest]
	topicToken, isListed := l.topicTokens[key]
	return isReported && (isListed || success.key == anyTopicKey) && !success.token.Before(topicToken)
}

// raiseToken reports whether it has changed topicTokens.
func (l *lateDigests) raiseToken(key wire.TopicKey, token wire.Position) bool {
	previous, isListed := l.topicTokens[key]
	if (!isListed && !l.tracksAllTopics()) || !previous.Before(token) {
		return false
	}
	l.topicTokens[key] = token
	return true
}

func (l *lateDigests) addTopic(key wire.TopicKey) {
	if _, isListed := l.topicTokens[key]; !isListed {
		l.topicTokens[key] = wire.Position{}
	}
}

func (l *lateDigests) addDigest(digest uint64, key wire.TopicKey, token wire.Position) {
	previous, isReported := l.unread[digest]
	if !previous.token.Before(token) || (!isReported && len(l.unread) >= maxDigestCount) {
		return
	}
	// A message has one topic. Other keys for its digest would fill topicTokens.
	if previous.hasKey() {
		key = previous.key
	}
	added := lateSuccess{key, token, l.reportCount}
	l.removeDigest(digest)
	l.unread[digest] = added
	l.digestCounts[key]++
	if added.hasKey() {
		l.addTopic(key)
	}
}

// filterDigests returns a copy with the digests for which isKept holds, and the entries of topicTokens that they need.
func (l *lateDigests) filterDigests(isKept func(lateSuccess) bool) lateDigests {
	kept, needsAllEntries := *newLateDigests(), false
	kept.reportCount, kept.unkeyedDropVersion, kept.evictionCount = l.reportCount, l.unkeyedDropVersion, l.evictionCount
	kept.searchCount, kept.digestBound = l.searchCount, l.digestBound
	for digest, success := range l.unread {
		if !isKept(success) {
			continue
		}
		kept.unread[digest] = success
		kept.digestCounts[success.key]++
		if success.hasKey() {
			kept.topicTokens[success.key] = l.topicTokens[success.key]
		} else {
			needsAllEntries = true
		}
	}
	if needsAllEntries {
		kept.topicTokens = l.topicTokens
	}
	return kept
}

// makeRoom drops the digests of the oldest tokens before token, until addedCount more fit. Those are the most likely to
// name messages that the cursor has passed.
func (l *lateDigests) makeRoom(addedCount int, token wire.Position) {
	for len(l.unread)+addedCount > maxDigestCount && l.evictionCount < maxEvictionCount {
		l.evictionCount++
		oldest := token
		for _, success := range l.unread {
			if success.token.Before(oldest) {
				oldest = success.token
			}
		}
		if oldest == token {
			return
		}
		*l = l.filterDigests(func(success lateSuccess) bool { return success.token != oldest })
	}
}

// tokenSection is the part of a wire.ShardProgress.Digests with one token: the digests, each with its key, and the
// keys of topicTokens.
type tokenSection struct {
	digests []uint64
	keys    []wire.TopicKey
}

// encode returns a wire.ShardProgress.Digests.
func (l *lateDigests) encode() (encoded []byte) {
	sections := make(map[wire.Position]tokenSection)
	for digest, success := range l.unread {
		section := sections[success.token]
		section.digests = append(section.digests, digest)
		sections[success.token] = section
	}
	for key, token := range l.topicTokens {
		section := sections[token]
		section.keys = append(section.keys, key)
		sections[token] = section
	}
	compareTokens := func(a, b wire.Position) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Sequence, b.Sequence))
	}
	for _, token := range slices.SortedFunc(maps.Keys(sections), compareTokens) {
		section := sections[token]
		slices.Sort(section.digests)
		slices.Sort(section.keys)
		encoded = wire.AppendUint32(wire.AppendPosition(encoded, token), uint32(len(section.digests)))
		for _, digest := range section.digests {
			encoded = wire.AppendUint64(wire.AppendUint64(encoded, digest), uint64(l.unread[digest].key))
		}
		encoded = wire.AppendUint32(encoded, uint32(len(section.keys)))
		for _, key := range section.keys {
			encoded = wire.AppendUint64(encoded, uint64(key))
		}
	}
	return encoded
}

func newLateDigests() *lateDigests {
	return &lateDigests{
		unread: make(map[uint64]lateSuccess), topicTokens: make(map[wire.TopicKey]wire.Position),
		digestCounts: make(map[wire.TopicKey]int),
	}
}

// restoreDigests takes the wire.ShardProgress.Digests of the shard's grant.
func (o *ownedShard) restoreDigests(encoded []byte) {
	if len(encoded) == 0 {
		return
	}
	o.late = decodeLateDigests(encoded)
	o.scheduleDigestCheck(o.late)
	o.findDigestBound(o.late)
}

// ListStoredDigests returns the digests in a wire.ShardProgress.Digests.
func ListStoredDigests(encoded []byte) []uint64 {
	if len(encoded) == 0 {
		return nil
	}
	return slices.Collect(maps.Keys(decodeLateDigests(encoded).unread))
}

func decodeLateDigests(encoded []byte) *lateDigests {
	late := newLateDigests()
	for r := wire.NewReader(encoded); r.HasMore(); {
		token := r.ReadPosition()
		for count := r.ReadUint32(); count > 0 && r.HasMore(); count-- {
			late.addDigest(r.ReadUint64(), wire.TopicKey(r.ReadUint64()), token)
		}
		for count := r.ReadUint32(); count > 0 && r.HasMore(); count-- {
			late.topicTokens[wire.TopicKey(r.ReadUint64())] = token
		}
	}
	return late
}

// addDigests takes those of one late report, and the strands that still wait for its calls. A report without keys
// counts only where no member can have repeated a message: for those strands, or for a shard that its calls have held.
func (o *ownedShard) addDigests(result *wire.CallResult, interrupted []*strand) {
	mayBeOvertaken := len(result.Keys) == 0 && len(interrupted) == 0 && !result.HasHeldShard
	// No delivery could override a token above the owner's.
	if mayBeOvertaken || o.token.Before(result.Token) {
		return
	}
	if o.late == nil {
		o.late = newLateDigests()
		defer o.scheduleDigestCheck(o.late)
	}
	o.late.reportCount++
	o.late.makeRoom(len(result.Digests)/wire.MessageDigestBytes, result.Token)
	for digests, keys := wire.NewReader(result.Digests), wire.NewReader(result.Keys); digests.HasMore(); {
		key := listedTopicKey
		if keys.HasMore() {
			key = wire.TopicKey(keys.ReadUint64())
		} else if result.HasHeldShard {
			key = anyTopicKey
		}
		o.late.addDigest(digests.ReadUint64(), key, result.Token)
	}
	for _, s := range interrupted {
		o.late.addTopic(s.key)
	}
	o.findDigestBound(o.late)
	o.markDigestsChanged()
}

func (o *ownedShard) markDigestsChanged() {
	o.markChanged()
	o.digestsVersion = o.version
}

// reportDigests sends them only after a change. Those of messages that the cursor had passed stay until the check, and
// would fill each heartbeat meanwhile.
func (o *ownedShard) reportDigests(report *wire.ShardReport, isLastReport bool) {
	l := o.late
	if l == nil {
		return
	}
	// The stored digests may lack those with anyTopicKey.
	if report.KeepsDigests = o.digestsVersion <= o.storedVersion && !l.tracksAllTopics(); report.KeepsDigests {
		return
	}
	hasRoom := !l.tracksAllTopics() || len(l.topicTokens) == 0 || (isLastReport && len(l.topicTokens) <= maxDigestCount)
	reported := l.filterDigests(func(success lateSuccess) bool { return hasRoom || success.hasKey() })
	report.Digests = reported.encode()
}

// scheduleDigestCheck drops the digests of the reports so far, once the cursor has passed their messages.
func (o *ownedShard) scheduleDigestCheck(late *lateDigests) {
	m, reportCount := o.attachment.member, late.reportCount
	head := m.subscription.GetHead(o.id)
	m.tier.schedule(digestCheckInterval, func() {
		if o.late != late || m.state >= memberClosed {
			return
		}
		late.evictionCount, late.searchCount = 0, 0
		hasPassed := head.Generation != 0 && o.findOldestCursor().Compare(head) >= 0
		if hasPassed || len(late.topicTokens) > maxDigestCount {
			*late = late.filterDigests(func(success lateSuccess) bool {
				return success.reportNumber > reportCount || (!hasPassed && success.hasKey())
			})
			o.markDigestsChanged()
		}
		if len(late.unread) == 0 {
			o.late = nil
		} else {
			o.scheduleDigestCheck(late)
		}
	})
}

func (o *ownedShard) passAcknowledgedEntries(s *strand) {
	hasPassed := false
	for o.late != nil && s != o.notice && s.queue != nil && s.head == headUnlisted {
		head := *s.queue.getHead()
		topic, _ := s.queue.getHeadData()
		digest := wire.ComputeMessageDigest(topic, head.position)
		if !o.late.canPass(s.key, digest) || s.inFlightCount > 0 {
			o.prepareDelivery(s, &head, topic)
			break
		}
		if !o.canSend(s, head.end) {
			break
		}
		o.recordPass(s.key, digest)
		// prepareDelivery reaches the digests of earlier messages only through consecutive positions.
		if _, hasPrevious := o.late.unread[computeEarlierDigest(topic, head.position, 1)]; !hasPrevious {
			o.late.removeDigest(digest)
		}
		if len(o.late.unread) == 0 {
			o.late = nil
		}
		s.popEntry()
		s.passEntry(head.end)
		hasPassed = true
	}
	if hasPassed {
		s.continueIfIdle()
	}
}

func computeEarlierDigest(topic []byte, position wire.Position, distance uint64) uint64 {
	position.Sequence -= distance
	return wire.ComputeMessageDigest(topic, position)
}

// removeEarlierDigests drops those of a topic's messages before position. A digest does not tell its position, so this
// tries them in turn. Another member may have handled some in between.
func (l *lateDigests) removeEarlierDigests(key wire.TopicKey, topic []byte, position wire.Position) {
	for distance, missCount := uint64(1), 0; distance < position.Sequence; distance++ {
		if l.removeDigest(computeEarlierDigest(topic, position, distance)) {
			continue
		}
		if l.digestCounts[key] == 0 || missCount == maxSearchDistance || l.searchCount == maxSearchCount {
			return
		}
		missCount, l.searchCount = missCount+1, l.searchCount+1
	}
}

// recordPass takes a message for which canPass holds.
func (o *ownedShard) recordPass(key wire.TopicKey, digest uint64) {
	o.late.raiseToken(key, o.late.unread[digest].token)
	o.markDigestsChanged()
}

// prepareDelivery overrides the topic's digests from earlier owners. Some may name removed messages before head, which
// have needed no notice. So the progress passes those too, or the next owner would find a gap that nothing excuses.
func (o *ownedShard) prepareDelivery(s *strand, head *entry, topic []byte) {
	if !o.canSend(s, head.end) || !o.late.raiseToken(s.key, o.token) {
		return
	}
	if s.inFlightCount == 0 {
		s.cursor = selectLater(s.cursor, wire.ShardCursor{Generation: head.end.Generation, Offset: head.startOffset})
		o.settledEnd = selectLater(o.settledEnd, s.cursor)
	}
	o.markDigestsChanged()
	// After a deploy or a worker's pause, many topics have only digests of messages before head. Those need no write,
	// which would stop the topic while the home has no leader.
	l := o.late
	l.removeEarlierDigests(s.key, topic, head.position)
	switch {
	case len(l.unread) == 0:
		o.late = nil
	case l.followsAllDigests(head.end):
		// Invariant 3 does not apply.
	case l.digestCounts[s.key]+l.digestCounts[listedTopicKey] > 0:
		o.storeBeforeDelivery(s)
	case l.tracksAllTopics() && (l.unkeyedDropVersion == 0 || l.unkeyedDropVersion > o.storedVersion):
		o.storeBeforeDelivery(s)
		l.unkeyedDropVersion = cmp.Or(l.unkeyedDropVersion, o.version)
	}
}

func (o *ownedShard) hasAcknowledgedEntries() bool { return o.late != nil }

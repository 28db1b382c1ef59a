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
	// digestCheckInterval exceeds any lag of an open feed, so an idle shard has then read all acknowledged messages.
	digestCheckInterval = 15 * time.Second
)

// lateDigests names messages that a worker has handled after their cursor was stored. Once one message of a topic has
// been repeated, all that follow it must be too, or the topic would end with an older one. The invariants:
//
//  1. A message is passed only if its digest's fencing token is at least its topic's entry in topicTokens. A delivery
//     raises that entry to the owner's token, and a pass to the digest's. So the last calls of a topic's messages have
//     rising tokens, whichever reports are missing.
//  2. Each stored progress has all unread digests with their topics' entries. So an owner's failure loses no digest,
//     and the next owner reads a message again if the entry that it has raised is lost.
//
// The previous release's SDK reports no topic keys. Invariant 2 would then need an entry for each busy topic, so such
// digests are stored only while topicTokens is empty, and in an owner's last report.
type lateDigests struct {
	unread map[uint64]lateSuccess
	// topicTokens has the key of each lateSuccess. While hasUnkeyed is set, it also gets all other topics.
	topicTokens map[wire.TopicKey]wire.Position
	hasUnkeyed  bool
	reportCount uint32
}

type lateSuccess struct {
	// key is wire.WholeShardKey if the report has none.
	key   wire.TopicKey
	token wire.Position
	// reportNumber is the reportCount at its arrival.
	reportNumber uint32
}

// canPass reports whether a message needs no delivery. It accepts a nil receiver.
func (l *lateDigests) canPass(key wire.TopicKey, digest uint64) bool {
	if l == nil {
		return false
	}
	success, isReported := l.unread[digest]
	return isReported && !success.token.Before(l.topicTokens[key])
}

// raiseToken reports whether it has changed topicTokens.
func (l *lateDigests) raiseToken(key wire.TopicKey, token wire.Position) bool {
	previous, isListed := l.topicTokens[key]
	if (!isListed && !l.hasUnkeyed) || !previous.Before(token) {
		return false
	}
	l.topicTokens[key] = token
	return true
}

func (l *lateDigests) add(digest uint64, key wire.TopicKey, token wire.Position) {
	previous, isReported := l.unread[digest]
	if !previous.token.Before(token) || (!isReported && len(l.unread) >= maxDigestCount) {
		return
	}
	l.unread[digest] = lateSuccess{key, token, l.reportCount}
	if key == wire.WholeShardKey {
		l.hasUnkeyed = true
	} else if _, isListed := l.topicTokens[key]; !isListed {
		l.topicTokens[key] = wire.Position{}
	}
}

// dropDigests also drops the entries of topicTokens that no other digest needs.
func (l *lateDigests) dropDigests(isObsolete func(lateSuccess) bool) {
	maps.DeleteFunc(l.unread, func(_ uint64, success lateSuccess) bool { return isObsolete(success) })
	keyedTokens := l.collectKeyedTokens()
	if _, l.hasUnkeyed = keyedTokens[wire.WholeShardKey]; !l.hasUnkeyed {
		l.topicTokens = keyedTokens
	}
}

// collectKeyedTokens returns the part of topicTokens for the keys of the unread digests.
func (l *lateDigests) collectKeyedTokens() map[wire.TopicKey]wire.Position {
	tokens := make(map[wire.TopicKey]wire.Position)
	for _, success := range l.unread {
		tokens[success.key] = l.topicTokens[success.key]
	}
	return tokens
}

// makeRoom drops the digests of the oldest tokens before token, until addedCount more fit. Those are the most likely to
// name messages that the cursor has passed.
func (l *lateDigests) makeRoom(addedCount int, token wire.Position) {
	for len(l.unread)+addedCount > maxDigestCount {
		oldest := token
		for _, success := range l.unread {
			if success.token.Before(oldest) {
				oldest = success.token
			}
		}
		if oldest == token {
			return
		}
		l.dropDigests(func(success lateSuccess) bool { return success.token == oldest })
	}
}

// tokenSection is the part of a wire.ShardProgress.Digests with one token: the digests, each with its key, and the
// keys of topicTokens.
type tokenSection struct {
	digests []uint64
	keys    []wire.TopicKey
}

// encode returns a wire.ShardProgress.Digests.
func (l *lateDigests) encode(includesUnkeyed bool) (encoded []byte) {
	sections, topicTokens := make(map[wire.Position]tokenSection), l.topicTokens
	for digest, success := range l.unread {
		if includesUnkeyed || success.key != wire.WholeShardKey {
			section := sections[success.token]
			section.digests = append(section.digests, digest)
			sections[success.token] = section
		}
	}
	if !includesUnkeyed {
		topicTokens = l.collectKeyedTokens()
	}
	for key, token := range topicTokens {
		if !token.IsZero() {
			section := sections[token]
			section.keys = append(section.keys, key)
			sections[token] = section
		}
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
	return &lateDigests{unread: make(map[uint64]lateSuccess), topicTokens: make(map[wire.TopicKey]wire.Position)}
}

// restoreDigests takes the wire.ShardProgress.Digests of the shard's grant.
func (o *ownedShard) restoreDigests(encoded []byte) {
	if len(encoded) == 0 {
		return
	}
	late := newLateDigests()
	for r := wire.NewReader(encoded); r.HasMore(); {
		token := r.ReadPosition()
		for count := r.ReadUint32(); count > 0 && r.HasMore(); count-- {
			late.add(r.ReadUint64(), wire.TopicKey(r.ReadUint64()), token)
		}
		for count := r.ReadUint32(); count > 0 && r.HasMore(); count-- {
			late.topicTokens[wire.TopicKey(r.ReadUint64())] = token
		}
	}
	o.late = late
	o.scheduleDigestCheck(late)
}

// addDigests takes those of one late report.
func (o *ownedShard) addDigests(result *wire.CallResult) {
	if o.token.Before(result.Token) {
		return // No owner has had that token, and no delivery could override it.
	}
	if o.late == nil {
		o.late = newLateDigests()
		defer o.scheduleDigestCheck(o.late)
	}
	o.late.reportCount++
	o.late.makeRoom(len(result.Digests)/wire.MessageDigestBytes, result.Token)
	for digests, keys := wire.NewReader(result.Digests), wire.NewReader(result.Keys); digests.HasMore(); {
		key := wire.WholeShardKey
		if keys.HasMore() {
			key = wire.TopicKey(keys.ReadUint64())
		}
		o.late.add(digests.ReadUint64(), key, result.Token)
	}
	o.markDigestsChanged()
}

func (o *ownedShard) markDigestsChanged() {
	o.markChanged()
	o.digestsVersion = o.version
}

// reportDigests sends them only after a change. Those of messages that the cursor had passed stay until the check, and
// would fill each heartbeat meanwhile.
func (o *ownedShard) reportDigests(report *wire.ShardReport, isLastReport bool) {
	switch l := o.late; {
	case l == nil:
	case l.hasUnkeyed && isLastReport:
		report.Digests = l.encode(len(l.topicTokens) <= maxDigestCount)
	case o.digestsVersion <= o.storedVersion:
		report.KeepsDigests = true
	default:
		report.Digests = l.encode(l.hasUnkeyed && len(l.topicTokens) == 0)
	}
}

// scheduleDigestCheck drops the digests of the reports so far, once the cursor has passed their messages.
func (o *ownedShard) scheduleDigestCheck(late *lateDigests) {
	m, reportCount := o.attachment.member, late.reportCount
	head := m.subscription.GetHead(o.id)
	m.tier.schedule(digestCheckInterval, func() {
		if o.late != late || m.state >= memberClosed {
			return
		}
		hasPassed := head.Generation != 0 && o.findOldestCursor().Compare(head) >= 0
		if hasTooManyTopics := late.hasUnkeyed && len(late.topicTokens) > maxDigestCount; hasPassed || hasTooManyTopics {
			late.dropDigests(func(success lateSuccess) bool {
				isUnkeyed := success.key == wire.WholeShardKey
				return success.reportNumber <= reportCount && (hasPassed || isUnkeyed)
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
			o.prepareDelivery(s, &head)
			break
		}
		if !o.canSend(s, head.end) {
			break
		}
		o.recordPass(s.key, digest)
		if delete(o.late.unread, digest); len(o.late.unread) == 0 {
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

// recordPass takes a message for which canPass holds.
func (o *ownedShard) recordPass(key wire.TopicKey, digest uint64) {
	o.late.raiseToken(key, o.late.unread[digest].token)
	o.markDigestsChanged()
}

// prepareDelivery overrides the topic's digests from earlier owners. Some may name removed messages before head, which
// have needed no notice. So the progress passes those too, or the next owner would find a gap that nothing excuses.
func (o *ownedShard) prepareDelivery(s *strand, head *entry) {
	if !o.canSend(s, head.end) || !o.late.raiseToken(s.key, o.token) {
		return
	}
	if s.inFlightCount == 0 {
		s.cursor = selectLater(s.cursor, wire.ShardCursor{Generation: head.end.Generation, Offset: head.startOffset})
		o.settledEnd = selectLater(o.settledEnd, s.cursor)
	}
	o.markDigestsChanged()
}

func (o *ownedShard) hasAcknowledgedEntries() bool { return o.late != nil }

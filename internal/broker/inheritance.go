package broker

import (
	"cmp"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// inheritancePartBytes take well under a millisecond to encode or to apply.
	inheritancePartBytes = 64 << 10
	// inheritanceFragmentBytes is the size of a largest message. A part that one entry takes above it is split.
	inheritanceFragmentBytes = 1 << 20
	// These intervals are below the lifetime that each request gives to a survivor's archive.
	oversizedPartRetryInterval = 10 * time.Second
	archiveRenewalInterval     = 10 * time.Second
	// maxPendingInheritanceBytes bounds the parts that one leader has requested and not yet applied, so
	// that they do not delay the other shards on its links. A part counts as minPendingPartBytes at least.
	maxPendingInheritanceBytes = 2 << 20
	minPendingPartBytes        = 1 << 10
	// A survivor holds a shard twice until its copy ends. So while a leader's unfinished copies exceed 1/copiedShareDivisor
	// of its memory limit, it continues one at a time.
	copiedShareDivisor = 32
	// survivorTimeout is how long a leader waits for an unreachable source before it asks every survivor again, counted
	// from the election or from the last part that it has sent.
	survivorTimeout = 30 * time.Second
	// minUnreplicatedArchiveLifetime covers an election and survivorTimeout, however short the retention.
	minUnreplicatedArchiveLifetime = 2 * survivorTimeout
)

// inheritance is a leader's attempt to copy the retained messages and the records of an earlier generation
// into its log. It asks every survivor what it holds, and then the most advanced one for its state, one part
// at a time. An attempt starts over if that state is no longer available.
type inheritance struct {
	shard *shard
	term  uint64
	// survivors are those of the record when the attempt started. A restarted one has a new ID.
	survivors []wire.NodeID
	// unasked are the survivors that have yet to answer.
	unasked []wire.NodeID
	// timeoutAt ends the wait for an unreachable source, and renewalAt is the time of the next renewArchives.
	timeoutAt, renewalAt time.Duration
	// source is the most advanced survivor so far, and offer its last answer without the entries.
	source wire.NodeID
	offer  wire.InheritanceReply
	// fragmentOffset is the size of the appended fragments of the part that starts at offer.NextEntry.
	fragmentOffset uint32
	// retryAt delays the next request for a part that the shard's version cannot take.
	retryAt time.Duration

	// peer is set while the request with requestID awaits its reply.
	peer      link.Session
	requestID uint64
	// pendingBytes is the size of the part that is requested, or appended at pendingIndex.
	pendingBytes int
	pendingIndex uint64
}

type deferredRequest struct {
	wire.InheritanceRequest
	peer link.Session
}

type inheritances struct {
	attempts      []*inheritance
	lastRequestID uint64
	// heirs are the inheriting replicas of whose shards this broker has an archive.
	heirs []*shard
	// deferred has the requests that await the table which decides on a pending state.
	deferred []deferredRequest
	// splitParts has, for each shard at most, the part that this broker is sending in fragments.
	splitParts []*splitPart
	// lostBrokers is from the table.
	lostBrokers []wire.NodeID
}

// startInheritance starts an attempt if this replica leads a shard that needs one.
func (s *shard) startInheritance() {
	if s.state.IsInheriting() && s.group.IsLeader() && s.inheritanceTerm != s.group.GetTerm() {
		s.inheritanceTerm = s.group.GetTerm()
		attempt := &inheritance{shard: s, term: s.inheritanceTerm, timeoutAt: s.broker.clock.Now + survivorTimeout}
		attempt.restart()
		s.broker.inheritances.attempts = append(s.broker.inheritances.attempts, attempt)
	}
}

func (a *inheritance) restart() {
	survivors := a.shard.group.GetRecord().Survivors
	*a = inheritance{shard: a.shard, term: a.term, timeoutAt: a.timeoutAt, survivors: survivors}
	a.unasked, a.renewalAt = slices.Clone(survivors), a.shard.broker.clock.Now+archiveRenewalInterval
}

func (a *inheritance) isObsolete() bool {
	s := a.shard
	return !s.state.IsInheriting() || !s.group.IsLeader() || s.group.GetTerm() != a.term
}

// continueInheritances asks for no wake-up: the replies, the commits and the link's ticks run Poll.
func (b *Broker) continueInheritances() {
	if len(b.inheritances.heirs) > 0 {
		b.inheritances.heirs = slices.DeleteFunc(b.inheritances.heirs, (*shard).releaseInheritedState)
	}
	if len(b.inheritances.splitParts) > 0 {
		isAbandoned := func(part *splitPart) bool { return part.expiresAt <= b.clock.Now }
		b.inheritances.splitParts = slices.DeleteFunc(b.inheritances.splitParts, isAbandoned)
	}
	if len(b.inheritances.attempts) == 0 {
		return
	}
	b.inheritances.attempts = slices.DeleteFunc(b.inheritances.attempts, (*inheritance).isObsolete)
	pendingBytes, copiedBytes := 0, int64(0)
	for _, attempt := range b.inheritances.attempts {
		if attempt.peer != nil && attempt.peer.IsClosed() {
			attempt.peer = nil // The next session repeats the request.
		}
		if attempt.peer == nil && attempt.shard.group.GetCommitIndex() >= attempt.pendingIndex {
			attempt.pendingBytes = 0
		}
		pendingBytes += attempt.pendingBytes
		copiedBytes += attempt.shard.state.CountChargedTableBytes()
	}
	isSerial, hasEarlierCopy := copiedBytes > b.config.MemoryLimitBytes/copiedShareDivisor, false
	for _, attempt := range b.inheritances.attempts {
		if b.clock.Now >= attempt.renewalAt {
			attempt.renewArchives()
		}
		switch {
		case attempt.pendingBytes > 0 || attempt.shard.state.GetVersion() == wire.InitialShardVersion:
		case pendingBytes >= maxPendingInheritanceBytes || (isSerial && hasEarlierCopy) || b.clock.Now < attempt.retryAt:
			// The survivor is not the cause of this wait.
			attempt.timeoutAt = b.clock.Now + survivorTimeout
		default:
			attempt.advance()
			pendingBytes += attempt.pendingBytes
		}
		hasEarlierCopy = hasEarlierCopy || attempt.pendingBytes > 0
	}
}

// advance takes the next step of an attempt that has no pending part.
func (a *inheritance) advance() {
	s, b := a.shard, a.shard.broker
	if !slices.Equal(a.survivors, s.group.GetRecord().Survivors) {
		a.timeoutAt = b.clock.Now + survivorTimeout
		a.restart()
	}
	for _, survivor := range a.unasked {
		if peer := b.links.GetPeer(survivor); peer != nil {
			a.sendRequest(peer, 0, 0)
			return
		}
	}
	if a.needsUnasked() {
		return
	}
	if len(a.unasked) > 0 && !a.hasFinalOffer() {
		b.logger.Warn("giving up the retained messages, sessions and checkpoints of unreachable survivors", "shard", s.id, "node_ids", a.unasked)
	}
	a.unasked = nil
	switch peer := b.links.GetPeer(a.source); {
	case a.source == 0:
		a.proposePart(&wire.InheritCommand{IsLast: true})
	case peer != nil:
		a.sendRequest(peer, a.offer.NextEntry, inheritancePartBytes)
	case b.clock.Now >= a.timeoutAt || !a.canReturn([]wire.NodeID{a.source}):
		a.restart()
	}
}

// renewArchives repeats a request to each survivor of the previous release, which drops its archive
// minUnreplicatedArchiveLifetime after the last one. The replies have the ID 0, and are ignored.
func (a *inheritance) renewArchives() {
	s, b := a.shard, a.shard.broker
	a.renewalAt = b.clock.Now + archiveRenewalInterval
	for _, survivor := range a.survivors {
		if peer := b.links.GetPeer(survivor); peer != nil && peer.GetVersion() < wire.Version7 {
			peer.Send(&wire.InheritanceRequest{Shard: s.id, Generation: s.generation})
		}
	}
}

// hasFinalOffer reports whether a.offer is the final state of a shutdown. No entry after its stop has an effect, so no
// survivor has a later state.
func (a *inheritance) hasFinalOffer() bool {
	return a.offer.IsStopped && a.offer.Generation == a.shard.group.GetRecord().StoppedGeneration
}

// needsUnasked reports whether a survivor that can return may have a later state than a.offer. A timeout would turn a
// pause or a partition into a loss.
func (a *inheritance) needsUnasked() bool { return !a.hasFinalOffer() && a.canReturn(a.unasked) }

// canReturn reports whether one of survivors is neither removed nor declared lost. A process that is no longer in the
// directory may have been replaced, and the table of that directory names its successor.
func (a *inheritance) canReturn(survivors []wire.NodeID) bool {
	b := a.shard.broker
	directory := b.links.GetDirectory()
	isAwaited := func(broker wire.NodeInfo) bool {
		return slices.Contains(survivors, broker.ID) && !slices.Contains(b.inheritances.lostBrokers, broker.ID)
	}
	awaitsTable := directory.Version > b.tableVersion
	return len(survivors) > 0 && (awaitsTable || slices.ContainsFunc(directory.Brokers, isAwaited))
}

func (a *inheritance) sendRequest(peer link.Session, firstEntry, maxBytes uint32) {
	s := a.shard
	s.broker.inheritances.lastRequestID++
	a.peer, a.requestID, a.pendingBytes = peer, s.broker.inheritances.lastRequestID, max(int(maxBytes), minPendingPartBytes)
	request := wire.InheritanceRequest{
		ID: a.requestID, Shard: s.id, Generation: s.generation, FirstEntry: firstEntry, MaxBytes: maxBytes,
		FragmentOffset: a.fragmentOffset, MaxFragmentBytes: wire.MaxInheritedFragmentBytes,
	}
	if a.acceptsFragments() {
		request.MaxFragmentBytes = inheritanceFragmentBytes
	}
	peer.Send(&request)
}

func (a *inheritance) acceptsFragments() bool { return a.shard.state.GetVersion() >= wire.Version7 }

func (a *inheritance) proposePart(part *wire.InheritCommand) {
	s := a.shard
	if s.propose(s.broker.self, 0, part.Append(nil), true) != wire.StatusAcknowledged {
		a.restart()
		return
	}
	a.pendingBytes, a.pendingIndex = max(len(part.Entries), minPendingPartBytes), s.group.GetLastIndex()
}

func compareOffers(a, b *wire.InheritanceReply) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.CommitIndex, b.CommitIndex))
}

func (b *Broker) handleInheritanceReply(peer link.Session, body []byte) error {
	var reply wire.InheritanceReply
	if err := reply.Decode(body); err != nil {
		return err
	}
	index := slices.IndexFunc(b.inheritances.attempts, func(a *inheritance) bool { return a.peer == peer && a.requestID == reply.ID })
	if index < 0 || b.inheritances.attempts[index].isObsolete() {
		return nil
	}
	a, part := b.inheritances.attempts[index], reply.Part
	a.peer, reply.Part.Entries = nil, nil
	switch order := compareOffers(&reply, &a.offer); {
	case len(a.unasked) > 0:
		a.unasked = slices.DeleteFunc(a.unasked, func(survivor wire.NodeID) bool { return survivor == peer.GetInfo().ID })
		// The previous release truncates an entry above wire.MaxEncodableBodyBytes.
		if order > 0 || (order == 0 && a.source != 0 && peer.GetVersion() >= wire.Version7) {
			a.source, a.offer = peer.GetInfo().ID, reply
		}
	case order != 0:
		// The source's archive has expired.
		a.restart()
	case len(part.Entries) > wire.MaxInheritedFragmentBytes || (part.IsContinued && !a.acceptsFragments()):
		// To skip the entry would lose a group's progress or a producer's positions.
		b.logger.Error("the shard is unavailable until `hivelane upgrade finalize`, since it inherits an oversized entry",
			"shard", a.shard.id, "limit_bytes", wire.MaxInheritedFragmentBytes)
		a.retryAt = b.clock.Now + oversizedPartRetryInterval
	default:
		a.offer, a.timeoutAt = reply, b.clock.Now+survivorTimeout
		if a.fragmentOffset += uint32(len(part.Entries)); !part.IsContinued {
			a.fragmentOffset = 0
		}
		a.proposePart(&part)
	}
	return nil
}

func (b *Broker) handleInheritanceRequest(peer link.Session, body []byte) error {
	var request wire.InheritanceRequest
	if err := request.Decode(body); err != nil {
		return err
	}
	b.answerInheritanceRequest(peer, request)
	return nil
}

func (b *Broker) answerDeferredRequests() {
	requests := b.inheritances.deferred
	b.inheritances.deferred = nil
	for _, request := range requests {
		b.answerInheritanceRequest(request.peer, request.InheritanceRequest)
	}
}

func (b *Broker) answerInheritanceRequest(peer link.Session, request wire.InheritanceRequest) {
	if peer.IsClosed() {
		return
	}
	// A pending state may lack purges, and "nothing" could be false.
	isEarlier := func(pending *archive) bool { return pending.generation < request.Generation }
	if int(request.Shard) < len(b.shards) && slices.ContainsFunc(b.loading.pending[request.Shard], isEarlier) {
		b.inheritances.deferred = append(b.inheritances.deferred, deferredRequest{request, peer})
		return
	}
	reply := wire.InheritanceReply{ID: request.ID}
	if source := b.findInheritanceSource(request.Shard, request.Generation); source != nil {
		// A copy can take longer than the archive's lifetime.
		source.expiresAt = max(source.expiresAt, b.clock.Now+minUnreplicatedArchiveLifetime)
		reply.Generation, reply.CommitIndex = source.generation, source.commitIndex
		reply.IsStopped = source.state.IsStopped() && peer.GetVersion() >= wire.Version7
		reply.Part, reply.NextEntry = b.buildInheritedFragment(source, &request)
	}
	if reply.Part.IsContinued && request.MaxFragmentBytes == 0 {
		// A leader of the previous release would take a fragment for the last part, and any other reply for a loss.
		b.logger.Error("the shard is unavailable until its leader is upgraded, since it inherits an oversized entry",
			"shard", request.Shard, "leader", peer.GetInfo().Name, "limit_bytes", wire.MaxInheritedFragmentBytes)
		return
	}
	peer.Send(&reply)
}

// splitPart keeps a part between the requests for its fragments, since to encode it for each would take quadratic time.
type splitPart struct {
	shard     wire.ShardID
	key       splitPartKey
	part      wire.InheritCommand
	nextEntry int
	expiresAt time.Duration
}

// splitPartKey determines the bytes of a shard's part.
type splitPartKey struct {
	generation           wire.Generation
	commitIndex          uint64
	firstEntry, maxBytes int
}

// buildInheritedFragment returns the fields Part and NextEntry of the reply to request.
func (b *Broker) buildInheritedFragment(
	source *archive, request *wire.InheritanceRequest,
) (fragment wire.InheritCommand, nextEntry uint32) {
	maxBytes := min(int(request.MaxBytes), inheritancePartBytes)
	key := splitPartKey{source.generation, source.commitIndex, int(request.FirstEntry), maxBytes}
	parts, split := b.inheritances.splitParts, (*splitPart)(nil)
	if index := slices.IndexFunc(parts, func(part *splitPart) bool { return part.shard == source.id }); index >= 0 {
		split = parts[index]
		b.inheritances.splitParts = slices.Delete(parts, index, index+1)
	}
	if split == nil || split.key != key {
		split = &splitPart{shard: source.id, key: key}
		split.part, split.nextEntry = source.state.BuildInheritance(key.firstEntry, maxBytes)
	}
	fragment = split.part
	fragment.IsFirst = fragment.IsFirst && request.FragmentOffset == 0
	fragment.Entries = fragment.Entries[min(int(request.FragmentOffset), len(fragment.Entries)):]
	limitBytes := wire.MaxInheritedFragmentBytes
	if request.MaxFragmentBytes > 0 {
		limitBytes = min(limitBytes, int(request.MaxFragmentBytes))
	}
	if len(fragment.Entries) <= limitBytes {
		return fragment, uint32(split.nextEntry)
	}
	split.expiresAt = b.clock.Now + survivorTimeout
	b.inheritances.splitParts = append(b.inheritances.splitParts, split)
	fragment.Entries, fragment.IsContinued, fragment.IsLast = fragment.Entries[:limitBytes], true, false
	return fragment, request.FirstEntry
}

// findInheritanceSource returns the latest complete state from before generation, or nil.
func (b *Broker) findInheritanceSource(id wire.ShardID, generation wire.Generation) *archive {
	for _, candidate := range slices.Backward(b.listEndedReplicas(id)) {
		if candidate.generation < generation && candidate.commitIndex > 0 && !candidate.state.IsInheriting() {
			return candidate
		}
	}
	return nil
}

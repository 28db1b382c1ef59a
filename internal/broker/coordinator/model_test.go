package coordinator_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/broker/coordinator"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	shardCount = 12
	timeout    = 1500 * time.Millisecond
)

var groupID = strings.Repeat("a", wire.GroupIDBytes)

type ledger struct{ byteCount int64 }

func (l *ledger) ChargeGroup(_ fairshare.Principal, byteCount int64) { l.byteCount += byteCount }

// fixture applies each command to two stores. The second is replaced by its own snapshot in between.
type fixture struct {
	*testing.T
	ledger          ledger
	store, restored coordinator.Store
	now             time.Duration
	version         int
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, version: wire.MinPeerProtocolVersion, restored: coordinator.NewStore(1, new(ledger))}
	f.store = coordinator.NewStore(1, &f.ledger)
	return f
}

func encodeStore(s *coordinator.Store) []byte {
	encoded := s.AppendHeader(nil)
	for index := range s.CountGroups() {
		encoded = s.AppendEntry(encoded, index, 0)
	}
	return encoded
}

func (f *fixture) apply(command wire.GroupCommand) (wire.Status, wire.Position, []byte) {
	command.GroupID = groupID
	if err := command.Decode(command.Append(nil)); err != nil {
		f.Fatal(err)
	}
	status, position, value := f.store.Apply(f.now, f.version, &command)
	restoredStatus, _, restoredValue := f.restored.Apply(f.now, f.version, &command)
	snapshot := encodeStore(&f.restored)
	if status != restoredStatus || !bytes.Equal(value, restoredValue) || !bytes.Equal(snapshot, encodeStore(&f.store)) {
		f.Fatalf("a restored store differs after %+v", command)
	}
	f.restored = coordinator.NewStore(1, new(ledger))
	r := wire.NewReader(snapshot)
	count, err := f.restored.ReadHeader(&r)
	for ; count > 0 && err == nil; count-- {
		err = f.restored.ReadEntry(&r, 0)
	}
	if err != nil || f.restored.CountChargedBytes() != f.ledger.byteCount {
		f.Fatalf("restore: error %v and %d bytes, expected %d", err, f.restored.CountChargedBytes(), f.ledger.byteCount)
	}
	return status, position, value
}

func (f *fixture) expectStatus(command wire.GroupCommand, expected wire.Status) (wire.Position, []byte) {
	f.Helper()
	status, position, value := f.apply(command)
	if status != expected {
		f.Fatalf("operation %d has the status %v, expected %v", command.Operation, status, expected)
	}
	return position, value
}

func makeCreation(fence wire.Position) wire.GroupCommand {
	command := wire.GroupCommand{Operation: wire.GroupCreate, Fence: fence}
	for shard := range wire.ShardID(shardCount) {
		command.Shards = append(command.Shards, wire.ShardReport{Shard: shard})
	}
	return command
}

func (f *fixture) createGroup() {
	fence, _ := f.expectStatus(wire.GroupCommand{Operation: wire.GroupInspect}, wire.StatusUnknown)
	f.expectStatus(makeCreation(fence), wire.StatusAcknowledged)
}

// modelMember is a member as the package comment describes it. It also keeps what its attachment has been told.
type modelMember struct {
	attachment, sequence, knownRevision uint64
	deadline                            time.Duration

	calls  []wire.GroupCall
	grants map[wire.ShardID]wire.ShardGrant
}

// model predicts the statuses, the progress, and which changes of ownership are allowed. It does not predict targets.
type model struct {
	*fixture
	random           *rand.Rand
	clock, commandAt time.Duration
	members          map[uint64]*modelMember
	// owners has 0 from the end of an ownership until a member has learned of the next. tokens has the latest.
	owners, tokens, offsets [shardCount]uint64
	// results has the digests that no report has included.
	results [shardCount][]byte
	// sent has earlier commands, which may arrive again.
	sent []wire.GroupCommand
}

func (m *model) endOwnerships(worker uint64) {
	for shard, owner := range m.owners {
		if owner == worker {
			m.owners[shard] = 0
		}
	}
}

func (m *model) predict(c *wire.GroupCommand) wire.Status {
	m.clock, m.commandAt = m.clock+min(m.now-m.commandAt, 500*time.Millisecond), m.now
	defer maps.DeleteFunc(m.members, func(worker uint64, member *modelMember) bool {
		if member.deadline <= m.clock {
			m.endOwnerships(worker)
		}
		return member.deadline <= m.clock
	})
	if m.members[c.Worker] == nil && (c.Operation == wire.GroupJoin || c.Operation == wire.GroupAnnounce) {
		m.members[c.Worker] = new(modelMember)
	}
	switch member := m.members[c.Worker]; {
	case member == nil:
		return wire.StatusConflict
	case c.Operation == wire.GroupKeepAlive:
		member.deadline = max(member.deadline, m.clock+c.Timeout)
	case c.Operation == wire.GroupAnnounce:
		*member = modelMember{deadline: m.clock + c.Timeout, calls: c.Calls}
		m.endOwnerships(c.Worker)
	case c.Attachment != member.attachment && c.Operation != wire.GroupJoin:
		return wire.StatusConflict
	default:
		if c.Attachment != member.attachment {
			*member = modelMember{attachment: c.Attachment, calls: member.calls, grants: map[wire.ShardID]wire.ShardGrant{}}
			m.endOwnerships(c.Worker)
		}
		if c.Sequence > member.sequence {
			m.predictHeartbeat(member, c)
		}
		if c.Operation <= wire.GroupHeartbeat && member.deadline <= m.clock {
			return wire.StatusConflict
		}
	}
	return wire.StatusAcknowledged
}

func (m *model) predictHeartbeat(member *modelMember, c *wire.GroupCommand) {
	member.sequence, member.deadline = c.Sequence, max(member.deadline, m.clock+c.Timeout)
	for _, report := range c.Shards {
		if shard := report.Shard; m.owners[shard] == c.Worker && m.tokens[shard] == report.Token {
			m.offsets[shard] = report.Cursor.Offset
			for _, result := range member.grants[shard].Results {
				if result.Revision <= report.ResultRevision {
					m.results[shard] = bytes.TrimPrefix(m.results[shard], result.Digests)
				}
			}
			if report.IsReleased {
				m.owners[shard] = 0
				delete(member.grants, shard)
			}
		}
	}
	for _, result := range c.Results {
		m.results[result.Shard] = append(m.results[result.Shard], result.Digests...)
	}
	if c.Flags&wire.GroupHasCalls != 0 {
		member.calls = c.Calls
	}
	switch c.Operation {
	case wire.GroupDetach:
		member.attachment, member.deadline = 0, m.clock+c.Timeout
	case wire.GroupLeave:
		member.deadline = 0
	default:
	}
}

// send checks a command's result, unless that is lost.
func (m *model) send(c wire.GroupCommand, isResultLost bool) {
	_, value := m.expectStatus(c, m.predict(&c))
	member := m.members[c.Worker]
	if isResultLost || value == nil || member == nil || member.attachment != c.Attachment ||
		c.Operation > wire.GroupHeartbeat {
		return
	}
	update := wire.DecodeGroupUpdate(value)
	member.knownRevision = update.Revision
	for _, grant := range update.Grants {
		shard := grant.Shard
		isNew := m.owners[shard] == 0 && grant.Token > m.tokens[shard]
		if !isNew && (m.owners[shard] != c.Worker || grant.Token != m.tokens[shard]) {
			m.Fatalf("worker %d gets shard %d with token %d, but worker %d has token %d",
				c.Worker, shard, grant.Token, m.owners[shard], m.tokens[shard])
		}
		m.owners[shard], m.tokens[shard], member.grants[shard] = c.Worker, grant.Token, grant
		if grant.Cursor.Offset != m.offsets[shard] {
			m.Fatalf("shard %d has offset %d, expected %d", shard, grant.Cursor.Offset, m.offsets[shard])
		}
	}
	for shard, grant := range member.grants {
		m.checkCalls(shard, grant)
	}
}

// checkCalls requires a member that has just been answered to know of all calls and results on its shard.
func (m *model) checkCalls(shard wire.ShardID, grant wire.ShardGrant) {
	var keys []wire.TopicKey
	for _, member := range m.members {
		for _, call := range member.calls {
			if call.Shard == shard {
				keys = append(keys, call.Key)
			}
		}
	}
	var digests []byte
	for _, result := range grant.Results {
		digests = append(digests, result.Digests...)
	}
	slices.Sort(keys)
	if !slices.Equal(keys, slices.Sorted(slices.Values(grant.HeldKeys))) || !bytes.HasSuffix(digests, m.results[shard]) {
		m.Fatalf("shard %d has the keys %v and digests %x, expected %v and %x",
			shard, grant.HeldKeys, digests, keys, m.results[shard])
	}
}

// buildHeartbeat releases the revoked and the borrowed shards.
func (m *model) buildHeartbeat(worker uint64) wire.GroupCommand {
	member := m.members[worker]
	if member == nil || member.attachment == 0 {
		return wire.GroupCommand{
			Operation: wire.GroupJoin, Worker: worker, Attachment: m.random.Uint64(), Sequence: 1, Timeout: timeout,
			Flags: wire.GroupHasCalls,
		}
	}
	c := wire.GroupCommand{
		Operation: wire.GroupHeartbeat, Worker: worker, Attachment: member.attachment, Sequence: member.sequence + 1,
		Timeout: timeout, KnownRevision: member.knownRevision,
	}
	for _, shard := range slices.Sorted(maps.Keys(member.grants)) {
		grant := member.grants[shard]
		report := wire.ShardReport{Shard: shard, Token: grant.Token, IsReleased: grant.IsRevoked || grant.IsBorrowed}
		report.Cursor.Offset = m.random.Uint64()
		for _, result := range grant.Results {
			report.ResultRevision = result.Revision
		}
		c.Shards = append(c.Shards, report)
	}
	return c
}

func (m *model) drawCommand() (c wire.GroupCommand) {
	c, shard := m.buildHeartbeat(1+m.random.Uint64N(5)), wire.ShardID(m.random.IntN(shardCount))
	calls := []wire.GroupCall{{Shard: shard, Key: wire.TopicKey(m.random.IntN(3))}}[:m.random.IntN(2)]
	// The model does not know the shards that a join without a list of calls would keep waiting.
	defer func() {
		if c.Operation == wire.GroupJoin {
			c.Flags |= wire.GroupHasCalls
		}
	}()
	switch choice := m.random.IntN(24); {
	case choice < 3 && len(m.sent) > 0:
		return m.sent[len(m.sent)-1-m.random.IntN(min(len(m.sent), 20))]
	case choice < 4:
		c.Operation, c.Attachment, c.Sequence, c.KnownRevision, c.Shards = wire.GroupJoin, m.random.Uint64(), 1, 0, nil
	case choice < 8:
		c.Operation, c.Calls = wire.GroupDetach+wire.GroupOperation(choice-4), calls
	case choice < 9:
		c.Flags = wire.GroupIsLeaving
	case choice < 12:
		c.Flags, c.Calls = wire.GroupHasCalls, calls
	case choice < 14 && c.Operation == wire.GroupHeartbeat:
		digests, token := wire.AppendUint64(nil, m.random.Uint64()), wire.MakeFencingToken(1, 1)
		c.Results = []wire.CallResult{{Shard: shard, Digests: digests, Token: token}}
	case choice < 16 && len(c.Shards) > 0:
		c.Shards[0].IsReleased, c.Shards[0].BorrowerRank = true, uint16(choice-13)
	}
	return c
}

// settle returns the owners once the workers have nothing left to release. It requires equal shares.
func (m *model) settle(workerCount uint64) [shardCount]uint64 {
	for range 12 {
		for worker := range workerCount {
			m.now += 250 * time.Millisecond / time.Duration(workerCount)
			m.send(m.buildHeartbeat(worker+1), false)
		}
	}
	counts := make([]int, workerCount+1)
	for _, owner := range m.owners {
		counts[owner]++
	}
	if counts[0] > 0 || slices.Max(counts[1:])-slices.Min(counts[1:]) > 1 {
		m.Fatalf("the owners are %v, expected equal shares for %d workers", m.owners, workerCount)
	}
	return m.owners
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{fixture: newFixture(t), random: rand.New(rand.NewPCG(seed, 0)), members: map[uint64]*modelMember{}}
	m.createGroup()
	return m
}

func TestStoreMatchesItsModel(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := newModel(t, seed)
			for range 400 {
				m.now += time.Duration(m.random.ExpFloat64() * float64(150*time.Millisecond))
				c := m.drawCommand()
				m.sent = append(m.sent, c)
				m.send(c, m.random.IntN(5) == 0)
			}
			m.settle(5)
		})
	}
}

func TestJoinMovesOnlyTheShareOfTheNewMember(t *testing.T) {
	m := newModel(t, 1)
	before := m.settle(3)
	for shard, owner := range m.settle(4) {
		if owner != before[shard] && owner != 4 {
			t.Errorf("shard %d moves from worker %d to worker %d", shard, before[shard], owner)
		}
	}
}

func TestOutageRemovesNoMember(t *testing.T) {
	m := newModel(t, 1)
	m.settle(3)
	tokens := m.tokens
	m.now += time.Minute
	if m.settle(3); m.tokens != tokens {
		t.Errorf("the tokens are %v after the outage, expected %v", m.tokens, tokens)
	}
}

func TestRemovalFencesACreationAndKeepsTokensRising(t *testing.T) {
	for operation, cause := range map[wire.GroupOperation]wire.GroupAbsence{
		wire.GroupDelete: wire.GroupWasDeleted, wire.GroupEvict: wire.GroupWasEvicted,
	} {
		m := newModel(t, 1)
		m.settle(1)
		removal := wire.GroupCommand{Operation: operation, Timeout: time.Minute}
		oldFence, _ := m.expectStatus(removal, wire.StatusConflict)
		leave := m.buildHeartbeat(1)
		leave.Operation = wire.GroupLeave
		m.send(leave, true)
		m.now += time.Minute
		m.expectStatus(removal, wire.StatusAcknowledged)
		_, value := m.expectStatus(leave, wire.StatusUnknown)
		if wire.GroupAbsence(value[0]) != cause || m.ledger.byteCount != 0 {
			t.Errorf("the absence is %d with %d charged bytes, expected %d with none", value[0], m.ledger.byteCount, cause)
		}
		m.expectStatus(makeCreation(oldFence), wire.StatusConflict)
		m.createGroup()
		m.offsets = [shardCount]uint64{}
		m.settle(1)
	}
}

func TestGroupExpiresAfterItsLastMember(t *testing.T) {
	m := newModel(t, 1)
	m.settle(1)
	for _, step := range []struct {
		age           time.Duration
		expectedCount int
	}{{wire.GroupRecordLifetime - 1, 1}, {wire.GroupRecordLifetime, 0}} {
		if m.store.Expire(m.now+step.age, true); m.store.CountGroups() != step.expectedCount {
			t.Errorf("%d groups exist after %s, expected %d", m.store.CountGroups(), step.age, step.expectedCount)
		}
	}
}

func TestLargeGrantsArriveInPages(t *testing.T) {
	m := newModel(t, 1)
	m.settle(1)
	c := m.buildHeartbeat(1)
	for index := range c.Shards {
		c.Shards[index].Digests = make([]byte, wire.GroupPageBytes/3)
	}
	m.send(c, false)
	join := wire.GroupCommand{Operation: wire.GroupJoin, Worker: 1, Attachment: 1, Sequence: 1, Timeout: timeout}
	var pageSizes []int
	for hasMore := true; hasMore; {
		_, value := m.expectStatus(join, wire.StatusAcknowledged)
		update := wire.DecodeGroupUpdate(value)
		pageSizes, join.KnownRevision, hasMore = append(pageSizes, len(update.Grants)), update.Revision, update.HasMore
	}
	if expected := []int{3, 3, 3, 3}; !slices.Equal(pageSizes, expected) {
		t.Errorf("the pages have %v shards, expected %v", pageSizes, expected)
	}
}

// The last report keeps the digests. In the second case, the one before it exceeds the limit of a shard.
func TestReportKeepsOnlyTheDigestsOfTheLastReport(t *testing.T) {
	for _, test := range []struct{ byteCount, expectedCount int }{{16, 16}, {3 << 20, 0}} {
		m := newModel(t, 1)
		m.settle(1)
		for _, digests := range [][]byte{make([]byte, 8), make([]byte, test.byteCount), nil} {
			c := m.buildHeartbeat(1)
			c.Shards = c.Shards[:1]
			c.Shards[0].Cursor.Offset = m.offsets[c.Shards[0].Shard]
			c.Shards[0].Digests, c.Shards[0].KeepsDigests = digests, digests == nil
			m.send(c, false)
		}
		join := wire.GroupCommand{Operation: wire.GroupJoin, Worker: 1, Attachment: 1, Sequence: 1, Timeout: timeout}
		_, value := m.expectStatus(join, wire.StatusAcknowledged)
		storedCount := 0
		for _, grant := range wire.DecodeGroupUpdate(value).Grants {
			storedCount += len(grant.Digests)
		}
		if storedCount != test.expectedCount {
			t.Errorf("a report of %d bytes leaves %d, expected %d", test.byteCount, storedCount, test.expectedCount)
		}
	}
}

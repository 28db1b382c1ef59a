package topic_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

type modelMessage struct {
	name       string
	position   wire.Position
	acceptedAt time.Duration
	offset     uint64
	content    []byte
}

type modelProducerKey struct {
	producer uint64
	name     string
}

type modelProducer struct {
	lastCounter, lowestCounter uint64
	positions                  map[uint64]wire.Position
}

// model drives a shard with random commands and keeps everything that was ever accepted.
type model struct {
	t      *testing.T
	random *rand.Rand
	pool   *retention.Pool
	shard  *topic.Shard
	// replicas receive every command too.
	replicas []*topic.Shard
	now      time.Duration
	names    []string
	hints    []topic.Hint

	log        []modelMessage
	byEpoch    map[uint64][]modelMessage
	heads      map[string]wire.Position
	lastUsedAt map[string]time.Duration
	producers  map[modelProducerKey]*modelProducer
	counters   map[uint64]uint64
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), pool: retention.NewPool(false),
		byEpoch: map[uint64][]modelMessage{}, heads: map[string]wire.Position{}, lastUsedAt: map[string]time.Duration{},
		producers: map[modelProducerKey]*modelProducer{}, counters: map[uint64]uint64{},
	}
	m.shard = topic.New(topic.Config{Generation: testGeneration, Retention: testRetention, Pool: m.pool, Observer: m})
	m.shard.Apply(0, wire.AppendVersionCommand(nil, wire.PeerProtocolVersion))
	for index := range 1 + m.random.IntN(150) {
		m.names = append(m.names, fmt.Sprint("topic/", strings.Repeat("x", m.random.IntN(80)), index))
	}
	return m
}

func (m *model) HandleMessage(message *topic.Message) {
	accepted := modelMessage{string(message.Topic), message.Position, m.now, message.Offset, bytes.Clone(message.Content)}
	m.log = append(m.log, accepted)
	m.byEpoch[message.Position.Epoch] = append(m.byEpoch[message.Position.Epoch], accepted)
	if expected := uint64(len(m.byEpoch[message.Position.Epoch])); message.Position.Sequence != expected {
		m.t.Fatalf("message of %s has position %s, expected sequence %d", message.Topic, message.Position, expected)
	}
	m.recordHead(accepted.name, message.Position)
}

func (m *model) HandleTopicExpiry(uint32) {}

func (m *model) recordHead(name string, head wire.Position) {
	previous, idleTime := m.heads[name], m.now-m.lastUsedAt[name]
	if head.Before(previous) || !previous.IsZero() && head.Epoch != previous.Epoch && idleTime < testTopicLifetime {
		m.t.Fatalf("head of %s moved from %s to %s after %s", name, previous, head, idleTime)
	}
	m.heads[name], m.lastUsedAt[name] = head, m.now
}

func (m *model) apply(command []byte) (wire.Status, wire.Position) {
	status, position, _ := m.shard.ApplyWithHint(m.now, command, m.drawHint(command))
	for _, replica := range m.replicas {
		if replicaStatus, replicaPosition, _ := replica.Apply(m.now, command); replicaStatus != status || replicaPosition != position {
			m.t.Fatalf("replica answered (%v, %s), expected (%v, %s)", replicaStatus, replicaPosition, status, position)
		}
	}
	return status, position
}

// drawHint returns the current hint of command, or the one of an earlier command, whose records may have expired.
func (m *model) drawHint(command []byte) topic.Hint {
	m.hints = append(m.hints, m.shard.FindHint(topic.HashRecordKeys(command)))
	if len(m.hints)%2 == 0 {
		return m.hints[len(m.hints)-1]
	}
	return m.hints[rand.New(rand.NewPCG(uint64(len(m.hints)), 2)).IntN(len(m.hints))]
}

func (m *model) drawName() string {
	return m.names[m.random.IntN(1+m.random.IntN(1+m.random.IntN(len(m.names))))*m.random.IntN(2)]
}

// runSteps covers less than a producer record's lifetime in 10,000 steps, so the model forgets nothing.
func (m *model) runSteps(stepCount int) {
	for range stepCount {
		m.now += time.Duration(m.random.IntN(int(10 * time.Millisecond)))
		switch draw := m.random.IntN(1000); {
		case draw == 0:
			m.now += time.Duration(m.random.IntN(int(testRetention)))
		case draw < 50:
			m.apply(tickCommand)
		case draw < 100:
			name := m.drawName()
			_, head := m.apply(wire.AppendTouchCommand(nil, []byte(name)))
			m.recordHead(name, head)
		default:
			m.publish()
		}
	}
}

func (m *model) publish() {
	key := modelProducerKey{m.random.Uint64N(1 + m.random.Uint64N(4)), m.drawName()}
	if m.producers[key] == nil {
		m.producers[key] = &modelProducer{positions: map[uint64]wire.Position{}}
	}
	producer := m.producers[key]
	m.counters[key.producer]++
	header := wire.PublishHeader{Counter: m.counters[key.producer], PreviousCounter: producer.lastCounter * m.random.Uint64N(2)}
	switch m.random.IntN(10) {
	case 0:
		header.Counter, header.PreviousCounter = header.Counter-m.random.Uint64N(min(header.Counter, 40)), 0
	case 1:
		header.PreviousCounter = header.Counter - 1
	}
	header.LowestCounter = header.Counter - m.random.Uint64N(min(header.Counter, 1+m.random.Uint64N(100)))
	content := make([]byte, m.random.IntN(300))
	if m.random.IntN(200) == 0 {
		content = make([]byte, m.random.IntN(5*retention.ChunkBytes))
	}
	for index := range content {
		content[index] = byte(len(m.log) + index*index)
	}

	messageCount := len(m.log)
	command := wire.PublishCommand{Producer: key.producer, PublishHeader: header, Topic: []byte(key.name), Content: content}
	status, position := m.apply(command.Append(nil))
	expectedStatus, expectedPosition := wire.StatusAcknowledged, wire.Position{}
	switch original, found := producer.positions[header.Counter]; {
	case found && header.Counter >= producer.lowestCounter:
		expectedPosition = original
	case header.Counter <= producer.lastCounter:
		expectedStatus = wire.StatusUnknown
	case header.PreviousCounter > producer.lastCounter:
		expectedStatus = wire.StatusPredecessorMissing
	default:
		messageCount++
		expectedPosition = m.heads[key.name]
		producer.positions[header.Counter] = expectedPosition
		producer.lastCounter, producer.lowestCounter = header.Counter, max(producer.lowestCounter, header.LowestCounter)
	}
	if status != expectedStatus || position != expectedPosition || len(m.log) != messageCount {
		m.t.Fatalf("publish %+v = (%v, %s) with %d messages, expected (%v, %s) with %d", header, status, position, len(m.log), expectedStatus, expectedPosition, messageCount)
	}
}

// checkRead returns the result of one random read, after checking what it serves.
func (m *model) checkRead(shard *topic.Shard, acceptLoss bool) topic.ReadResult {
	m.apply(tickCommand)
	name := m.drawName()
	info, found := shard.Lookup([]byte(name))
	if !found {
		if _, wasUsed := m.heads[name]; wasUsed && m.now-m.lastUsedAt[name] < testTopicLifetime {
			m.t.Fatalf("record of %s expired after %s", name, m.now-m.lastUsedAt[name])
		}
		return topic.ReadResult{Status: topic.ReadAhead}
	}
	after := wire.Position{Epoch: info.Head.Epoch, Sequence: m.random.Uint64N(info.Head.Sequence + 1)}
	maxBytes := m.random.IntN(1 << m.random.IntN(18))
	result := shard.Read([]byte(name), after, maxBytes, acceptLoss, nil)
	if result.Status == topic.ReadMissing && !acceptLoss {
		return result
	}
	if result.Status != topic.ReadServed || result.Head != m.heads[name] || (result.Gap == wire.GapNone) != (result.Cursor == after) {
		m.t.Fatalf("Read(%s, %s) = status %d, gap %s, cursor %s, head %s", name, after, result.Status, result.Gap, result.Cursor, result.Head)
	}
	messages := m.byEpoch[after.Epoch]
	if result.Gap == wire.GapExpired && m.now-messages[result.Cursor.Sequence-1].acceptedAt <= testRetention {
		m.t.Fatalf("message %s of %s expired within the window", result.Cursor, name)
	}
	messages = messages[result.Cursor.Sequence:]
	totalBytes := 0
	for index, content := range result.Contents {
		totalBytes += len(content)
		if age := m.now - messages[index].acceptedAt; !bytes.Equal(content, messages[index].content) || age > testRetention*106/100 {
			m.t.Fatalf("message %s of %s has other content, or its age %s is past the window", messages[index].position, name, age)
		}
	}
	count := len(result.Contents)
	isShort := count < len(messages) && (count == 0 || shard == m.shard && totalBytes+len(messages[count].content) <= maxBytes)
	if isShort || count > 1 && totalBytes > maxBytes {
		m.t.Fatalf("Read(%s, %s, maxBytes=%d) returned %d of %d messages with %d bytes", name, after, maxBytes, count, len(messages), totalBytes)
	}
	return result
}

// checkScan reads the whole stream in random pieces and returns the number of messages lost.
func (m *model) checkScan(shard *topic.Shard, acceptLoss bool) (lostCount int) {
	next := 0
	for offset := uint64(0); offset < shard.GetEndOffset(); {
		var visited []modelMessage
		result := shard.Scan(offset, m.random.IntN(20_000), acceptLoss, func(message *topic.Message) {
			visited = append(visited, modelMessage{string(message.Topic), message.Position, 0, message.Offset, bytes.Clone(message.Content)})
		})
		if result.Status != topic.ReadServed || result.EndOffset <= offset || (result.Gap == wire.GapNone) != (result.Offset == offset) {
			m.t.Fatalf("Scan(%d) = %+v", offset, result)
		}
		for ; next < len(m.log) && m.log[next].offset < result.Offset; next++ {
			if m.log[next].offset >= shard.GetStartOffset() {
				lostCount++
			}
		}
		for _, actual := range visited {
			expected := m.log[next]
			if actual.name != expected.name || actual.position != expected.position || actual.offset != expected.offset || !bytes.Equal(actual.content, expected.content) {
				m.t.Fatalf("Scan(%d) visited %s at %s, expected %s at %s", offset, actual.name, actual.position, expected.name, expected.position)
			}
			next++
		}
		offset = result.EndOffset
	}
	return lostCount
}

func runSeeds(t *testing.T, test func(t *testing.T, m *model)) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := newModel(t, seed)
			test(t, m)
			for _, shard := range append(m.replicas, m.shard) {
				shard.Release()
			}
			if m.pool.CountUsedBytes() != 0 {
				t.Errorf("CountUsedBytes() = %d after Release, expected 0", m.pool.CountUsedBytes())
			}
		})
	}
}

func TestShardMatchesModel(t *testing.T) {
	runSeeds(t, func(_ *testing.T, m *model) {
		for range 100 {
			m.runSteps(100)
			for range 5 {
				m.checkRead(m.shard, false)
			}
		}
		m.checkScan(m.shard, false)
	})
}

// restoreReplica makes replica a follower of the model from a snapshot.
func (m *model) restoreReplica(replica *topic.Shard) {
	if err := replica.Restore(m.shard.AppendSnapshot(nil)); err != nil {
		m.t.Fatal(err)
	}
	m.replicas = []*topic.Shard{replica}
}

// backfillPiece copies or abandons a random part of the newest missing range.
func (m *model) backfillPiece(replica *topic.Shard, abandons bool) {
	offset, length := replica.FindMissingRange(replica.GetEndOffset())
	if length == 0 {
		return
	}
	pieceBytes := 1 + m.random.Int64N(min(length, 30_000))
	offset += uint64(length-pieceBytes) / (1 + m.random.Uint64N(2))
	data, found := m.shard.AppendRaw(nil, offset, int(pieceBytes))
	if !found {
		m.t.Fatalf("AppendRaw(%d, %d) failed on a complete replica", offset, pieceBytes)
	}
	m.runSteps(10)
	if abandons {
		replica.AbandonRange(offset, pieceBytes)
	} else {
		replica.WriteRaw(offset, data, 0, 0)
	}
}

func TestSnapshotAndBackfillReproduceTheShard(t *testing.T) {
	runSeeds(t, func(t *testing.T, m *model) {
		replica := topic.New(topic.Config{Generation: testGeneration, Retention: testRetention, Pool: m.pool})
		for range 3 {
			m.replicas = nil
			m.runSteps(m.random.IntN(1500))
			heldEnd, missingBytes := replica.GetEndOffset(), replica.CountMissingBytes()
			m.restoreReplica(replica)
			if limit := missingBytes + int64(replica.GetEndOffset()-heldEnd); replica.CountMissingBytes() > limit {
				t.Fatalf("CountMissingBytes() = %d after Restore, expected at most %d", replica.CountMissingBytes(), limit)
			}
			for range m.random.IntN(20) {
				m.backfillPiece(replica, false)
				m.checkRead(replica, m.random.IntN(2) == 0)
			}
		}
		for replica.CountMissingBytes() > 0 {
			m.backfillPiece(replica, false)
		}
		for range 200 {
			if result := m.checkRead(replica, false); result.Status == topic.ReadMissing {
				t.Fatal("Read reported missing messages after the backfill")
			}
		}
		m.checkScan(replica, false)
		if !bytes.Equal(replica.AppendSnapshot(nil), m.shard.AppendSnapshot(nil)) || replica.GetNextDeadline() != m.shard.GetNextDeadline() {
			t.Error("the replicas' snapshots or deadlines differ")
		}
	})
}

func TestAbandonedRangesAreReportedAsLost(t *testing.T) {
	lostCount := 0
	runSeeds(t, func(_ *testing.T, m *model) {
		replica := topic.New(topic.Config{Generation: testGeneration, Retention: testRetention, Pool: m.pool})
		m.runSteps(2000)
		m.restoreReplica(replica)
		for replica.CountMissingBytes() > 0 {
			m.backfillPiece(replica, m.random.IntN(4) == 0)
		}
		for range 300 {
			m.checkRead(replica, m.random.IntN(2) == 0)
		}
		lostCount += m.checkScan(replica, true)
	})
	if lostCount == 0 {
		t.Error("no scan skipped an abandoned range")
	}
}

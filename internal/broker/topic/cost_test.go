package topic_test

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/prefetch"
	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// load publishes to random topics of many shards, one message per interval of log time.
type load struct {
	pool       *retention.Pool
	shards     []*topic.Shard
	random     *rand.Rand
	topicCount int
	interval   time.Duration
	// unresolvedCount is how far the producer's lowest counter lags.
	unresolvedCount uint64
	now             time.Duration
	command         wire.PublishCommand
}

type discardingObserver struct{}

func (discardingObserver) HandleMessage(*topic.Message) {}
func (discardingObserver) HandleTopicExpiry(uint32)     {}

func newLoad(t testing.TB, shardCount, topicCount, payloadBytes int, interval time.Duration) *load {
	l := &load{pool: retention.NewPool(true), random: rand.New(rand.NewPCG(1, 2)), topicCount: topicCount, interval: interval}
	t.Cleanup(l.pool.Close)
	l.command.Content = encodeContent(string(make([]byte, payloadBytes)))
	for range shardCount {
		shard := topic.New(topic.Config{Retention: testRetention, Pool: l.pool, Observer: discardingObserver{}})
		shard.Apply(0, wire.AppendVersionCommand(nil, wire.PeerProtocolVersion))
		l.shards = append(l.shards, shard)
	}
	return l
}

func (l *load) encodeNext(buffer []byte) (shard *topic.Shard, command []byte) {
	l.command.Topic = strconv.AppendInt(append(l.command.Topic[:0], "driver_location/"...), l.random.Int64N(int64(l.topicCount)), 10)
	l.command.Counter++
	l.command.LowestCounter = l.command.Counter - min(l.command.Counter, l.unresolvedCount)
	return l.shards[wire.HashToShard(l.command.Topic, len(l.shards))], l.command.Append(buffer[:0])
}

func (l *load) run(messageCount int, buffer []byte) {
	for range messageCount {
		l.now += l.interval
		shard, command := l.encodeNext(buffer)
		if status, _, _ := shard.Apply(l.now, command); status != wire.StatusAcknowledged {
			panic(status.String())
		}
	}
}

func TestSteadyPublishingAllocatesNothing(t *testing.T) {
	l, buffer := newLoad(t, 4, 100, 200, time.Millisecond), make([]byte, 1024)
	l.unresolvedCount = 20
	l.run(50_000, buffer)
	// Each run passes the end of a time mark, of many index spans and of many chunks.
	checkEqual(t, "allocations per 1,000 publishes", testing.AllocsPerRun(50, func() { l.run(1000, buffer) }), 0)
}

func TestShardsThatStartTogetherExpireAtDifferentTimes(t *testing.T) {
	const shardCount = 64
	l := newLoad(t, shardCount, 100*shardCount, 10, time.Microsecond)
	l.run(2000, nil)
	const period = testRetention / 1000
	shardCounts := map[time.Duration]int{}
	for _, shard := range l.shards {
		now := testRetention
		for ; shard.GetStartOffset() == 0; now += period {
			shard.Apply(now, wire.TickCommand)
		}
		if shardCounts[now]++; shardCounts[now] > shardCount/4 {
			t.Fatalf("over %d of %d shards expire messages in the %s before %s", shardCount/4, shardCount, period, now)
		}
	}
}

func TestRetainedMessageCostsAtMost32BytesMoreThanItsPayload(t *testing.T) {
	const messageCount = 300_000
	for _, payloadBytes := range []int{32, 200} {
		l := newLoad(t, 2, 800, payloadBytes, 0)
		l.run(messageCount, make([]byte, 1024))
		totalBytes := l.pool.CountUsedBytes() + l.shards[0].CountMemoryBytes() + l.shards[1].CountMemoryBytes()
		overheadBytes := float64(totalBytes)/messageCount - float64(payloadBytes)
		t.Logf("payload of %d bytes: overhead of %.1f bytes", payloadBytes, overheadBytes)
		checkEqual(t, "overhead is at most 32 bytes", overheadBytes <= 32, true)
	}
}

func TestMemoryReturnsAfterShortLivedTopicsAndProducers(t *testing.T) {
	f := newFixture(t, topic.Config{})
	var levels [][3]int64
	for round := range 3 {
		for index := range 100_000 {
			command := wire.PublishCommand{Producer: uint64(round<<32 | index), Topic: fmt.Appendf(nil, "%d/%0*d", round, index%100, index)}
			for command.Counter = 1; command.Counter <= 1+2*uint64(index%2); command.Counter += 2 {
				f.Apply(f.now, command.Append(nil))
			}
			f.messages = f.messages[:0]
		}
		// One topic and producer stay in use throughout.
		for range 50 {
			f.publish("steady", nil)
			f.advance(5 * time.Second)
		}
		levels = append(levels, [3]int64{f.CountMemoryBytes(), f.pool.CountUsedBytes(), f.pool.CountMappedBytes()})
		checkEqual(t, "CountTopics()", f.CountTopics(), 1)
	}
	for _, level := range levels {
		if level[0] > 128<<10 || level[1] > 2*retention.ChunkBytes || level[2] > 2<<20 {
			t.Fatalf("table, stream and mapped bytes after each round are %v", levels)
		}
	}
	f.advance(time.Hour)
	checkEqual(t, "bytes of an idle shard", f.CountMemoryBytes()+f.pool.CountUsedBytes(), 0)
}

// BenchmarkApply times publishes that are encoded beforehand, with a full, expiring window. batch is
// the number of publishes that a Prefetcher sees before they are applied.
func BenchmarkApply(b *testing.B) {
	for _, topicCount := range []int{1, 20_000, 400_000} {
		b.Run(fmt.Sprint("topics=", topicCount), func(b *testing.B) {
			l := newLoad(b, 1024, topicCount, 200, 4*time.Microsecond)
			l.unresolvedCount = 8
			l.run(3_000_000, make([]byte, 1024))
			for _, batchCount := range []int{1, 4, 32} {
				b.Run(fmt.Sprint("batch=", batchCount), func(b *testing.B) { l.measureApply(b, batchCount) })
			}
		})
	}
}

func (l *load) measureApply(b *testing.B, batchCount int) {
	const commandCount = 256
	var shards [commandCount]*topic.Shard
	var commands [commandCount][]byte
	var prefetcher topic.Prefetcher
	var elapsed time.Duration
	for b.Loop() {
		for index := range commandCount {
			shards[index], commands[index] = l.encodeNext(commands[index])
		}
		start := time.Now()
		for index := range commandCount {
			if batchCount > 1 && index%batchCount == 0 {
				for next := index; next < index+batchCount; next++ {
					prefetch.Prefix(shards[next], topic.HotBytes)
					prefetcher.Add(shards[next], 0, commands[next])
				}
				prefetcher.Run()
			}
			l.now += l.interval
			shards[index].Apply(l.now, commands[index])
		}
		elapsed += time.Since(start)
	}
	b.ReportMetric(float64(elapsed)/float64(b.N*commandCount), "ns/publish")
}

// BenchmarkRead reads 64 KiB after a random cursor of a topic with 200,000 messages.
func BenchmarkRead(b *testing.B) {
	l := newLoad(b, 1, 10, 200, 0)
	l.run(2_000_000, make([]byte, 1024))
	info, _ := l.shards[0].Lookup(l.command.Topic)
	for _, maxBytes := range []int{1, 64 << 10} {
		b.Run(fmt.Sprint("maxBytes=", maxBytes), func(b *testing.B) {
			var contents [][]byte
			for b.Loop() {
				after := wire.Position{Epoch: info.Head.Epoch, Sequence: l.random.Uint64N(info.Head.Sequence)}
				contents = l.shards[0].Read(l.command.Topic, after, maxBytes, false, contents).Contents
			}
		})
	}
}

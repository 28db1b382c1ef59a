package latest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

// recordingSink checks each message that a Window sends.
type recordingSink struct {
	t            *testing.T
	isFull       bool
	chargedBytes int
	inFlight     []sentMessage
	last         map[string]uint64
	// accountedCount is the number of messages that were sent or counted as skipped.
	accountedCount uint64
}

type sentMessage struct {
	topic   string
	receipt Receipt
}

func (k *recordingSink) CanSend() bool                 { return !k.isFull }
func (k *recordingSink) CanExtendBuffer(int, int) bool { return true }
func (k *recordingSink) ChargeBytes(byteCount int)     { k.chargedBytes += byteCount }

func (k *recordingSink) Send(message Message, receipt Receipt) {
	topic, sequence := string(message.Topic), message.Position.Sequence
	isInFlight := slices.ContainsFunc(k.inFlight, func(sent sentMessage) bool { return sent.topic == topic })
	if k.isFull || isInFlight || sequence <= k.last[topic] || message.Content[0] != byte(sequence) {
		k.t.Fatalf("topic %q: message %d with content %d follows %d; isFull=%t, isInFlight=%t",
			topic, sequence, message.Content[0], k.last[topic], k.isFull, isInFlight)
	}
	k.last[topic], k.inFlight = sequence, append(k.inFlight, sentMessage{topic, receipt})
	k.accountedCount += 1 + message.SkippedCount
}

func (k *recordingSink) acknowledge(index int) {
	k.inFlight[index].receipt.Acknowledge()
	k.inFlight = slices.Delete(k.inFlight, index, index+1)
}

func TestWindowSendsEachNewestMessageAndKeepsTheCursorBeforeIt(t *testing.T) {
	const shardCount = 2
	for seed := range uint64(40) {
		random, clock := rand.New(rand.NewPCG(seed, 0)), new(stream.Clock)
		sink := &recordingSink{t: t, last: make(map[string]uint64)}
		window, maxContentBytes := NewWindow(clock, sink), []int{10, 3000, 600 << 10}[seed%3]
		newest, content := make(map[string]wire.FilterMessage), make([]byte, maxContentBytes)
		var offsets [shardCount]uint64
		var offeredCount uint64
		isRefused := false
		for range 1000 {
			clock.Now += time.Millisecond
			switch choice := random.IntN(10); {
			case choice < 6 && !isRefused:
				index := random.IntN(30)
				topic, shard := fmt.Sprint(index), wire.ShardID(index%shardCount)
				message := wire.FilterMessage{
					Topic: []byte(topic), Position: wire.Position{Epoch: 1, Sequence: newest[topic].Position.Sequence + 1},
					Span:    wire.Span{Shard: shard, Generation: 1, StartOffset: offsets[shard], EndOffset: offsets[shard] + 1},
					Content: content[:1+random.IntN(maxContentBytes)],
				}
				content[0] = byte(message.Position.Sequence)
				if isRefused = !window.Offer(&message); !isRefused {
					newest[topic], offsets[shard], offeredCount = message, offsets[shard]+1, offeredCount+1
				}
			case choice == 6:
				sink.isFull = !sink.isFull
			case len(sink.inFlight) > 0:
				sink.acknowledge(random.IntN(len(sink.inFlight)))
			}
			isRefused = !window.Resume() && isRefused
			expected := offsets
			for topic, message := range newest {
				if shard := message.Span.Shard; sink.last[topic] < message.Position.Sequence {
					expected[shard] = min(expected[shard], message.Span.StartOffset)
				}
			}
			for shard, offset := range offsets {
				cursor := window.FindResumeCursor(wire.ShardID(shard), wire.ShardCursor{Generation: 1, Offset: offset})
				if cursor.Offset != expected[shard] || sink.chargedBytes > maxWindowBytes {
					t.Fatalf("seed %d: shard %d resumes at %d with %d bytes, expected %d with at most %d",
						seed, shard, cursor.Offset, sink.chargedBytes, expected[shard], maxWindowBytes)
				}
			}
		}
		sink.isFull = false
		for isRefused = !window.Resume() && isRefused; len(sink.inFlight) > 0; isRefused = !window.Resume() && isRefused {
			sink.acknowledge(0)
		}
		if isRefused || sink.chargedBytes != 0 || sink.accountedCount != offeredCount {
			t.Errorf("seed %d: isRefused=%t with %d bytes, and %d messages sent or skipped; expected false, 0 and %d",
				seed, isRefused, sink.chargedBytes, sink.accountedCount, offeredCount)
		}
	}
}

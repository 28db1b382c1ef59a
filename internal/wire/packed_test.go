package wire

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
)

// drawNumber returns numbers of every length, and both extremes.
func drawNumber(random *rand.Rand) uint64 {
	if random.IntN(8) == 0 {
		return math.MaxUint64
	}
	return random.Uint64() >> random.IntN(65)
}

func drawSpans(random *rand.Rand) (spans Spans) {
	for range random.IntN(20) {
		span := Span{ShardID(drawNumber(random)), Generation(drawNumber(random)), drawNumber(random), drawNumber(random)}
		if random.IntN(2) == 0 {
			span.StartOffset = span.EndOffset
		}
		spans = spans.Add(span)
	}
	return spans
}

func TestPackedSpansSurviveEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var scratch Spans
	for range 1000 {
		checkRoundTrip(t, &SubscribeFilter{Start: StartEarliest, Cursors: drawSpans(random), IsPacked: true}, true)
		checkRoundTrip(t, &FilterProgress{Kind: ProgressRestart, Spans: drawSpans(random), IsPacked: true}, true)
		sent := UpdateFilterFeed{Removed: drawSpans(random), Added: drawSpans(random), IsPacked: true}
		var decoded UpdateFilterFeed
		err := decoded.DecodeInto(encodeBody(t, &sent, true), &scratch)
		if err != nil || !bytes.Equal(decoded.Removed, sent.Removed) || !bytes.Equal(decoded.Added, sent.Added) {
			t.Fatalf("the frame decoded as %v with error %v, expected %v", decoded, err, sent)
		}
	}
}

func TestMalformedPackedSpansAreRefused(t *testing.T) {
	for name, packed := range map[string][]byte{
		"truncated span":       {2, 0},
		"missing start offset": {3, 0, 5},
		"truncated varint":     {2, 0, 0x80},
		"too many spans":       bytes.Repeat([]byte{2, 0, 5}, maxPackedSpanCount+1),
	} {
		body := append(encodeBody(t, &SubscribeFilter{IsPacked: true}, true), packed...)
		if err := new(SubscribeFilter).Decode(body); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error = %v, expected ErrMalformed", name, err)
		}
	}
}

func drawGrant(random *rand.Rand) ShardGrant {
	grant := ShardGrant{
		Shard: ShardID(drawNumber(random)), Token: drawNumber(random), Tenure: drawNumber(random),
		IsRevoked: random.IntN(2) == 0, IsBorrowed: random.IntN(2) == 0,
		HeldKeys: [][]TopicKey{nil, {WholeShardKey}, {7}, {WholeShardKey, 7}}[random.IntN(4)],
	}
	grant.Cursor = ShardCursor{Generation(drawNumber(random)), drawNumber(random)}
	switch random.IntN(10) {
	case 0:
		grant.GapReceipt = 1
	case 1:
		grant.IsGapPending = true
	case 2:
		grant.Topics = grant.Topics.Add(&BlockedTopic{Key: 7})
	case 3:
		grant.Digests = []byte{1}
	case 4:
		grant.Results = []RevisedResult{{Revision: 1}}
	}
	return grant
}

func TestGrantsSurviveBothEncodings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var decoded GroupUpdate
	for index := range 1000 {
		update := GroupUpdate{Sequence: 1, Revision: 2, StartRevision: 3}
		update.EncodedGrants.IsPacked = index%2 == 0
		for range random.IntN(20) {
			update.Grants = append(update.Grants, drawGrant(random))
			update.EncodedGrants.Add(&update.Grants[len(update.Grants)-1])
		}
		decoded, update.EncodedGrants = DecodeGroupUpdateInto(update.Append(nil), decoded.Grants), GrantList{}
		if fmt.Sprint(decoded) != fmt.Sprint(update) {
			t.Fatalf("the update decoded as %v, expected %v", decoded, update)
		}
	}
}

// BenchmarkSpans encodes and decodes the answer to a wide filter's resume on 1,024 shards.
func BenchmarkSpans(b *testing.B) {
	var spans, scratch Spans
	for shard := range ShardID(1024) {
		spans = spans.Add(Span{Shard: shard, Generation: 1_800_000_000, EndOffset: 100_000 + uint64(shard)})
	}
	for _, isPacked := range []bool{false, true} {
		b.Run(fmt.Sprint("isPacked=", isPacked), func(b *testing.B) {
			var frame []byte
			for b.Loop() {
				frame = (&FilterProgress{Spans: spans, IsPacked: isPacked}).Append(frame[:0])
				if err := new(FilterProgress).DecodeInto(frame[HeaderBytes:], &scratch); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(frame)), "frame-bytes")
		})
	}
}

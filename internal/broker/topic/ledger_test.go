package topic_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestEveryKindOfStateIsChargedToItsPrincipalUntilItIsGone(t *testing.T) {
	for _, principal := range []fairshare.Principal{fairshare.NewPrincipal(nil, 1), fairshare.NewPrincipal([]byte("driver"), 0)} {
		content := (&wire.Content{Publisher: principal.Subject, Payload: []byte(strings.Repeat("x", 900))}).Append(nil)
		owner := principal.Append([]byte("test/"))
		makePublish := func(name string, header wire.PublishHeader, content []byte) []byte {
			return (&wire.PublishCommand{Producer: 1, PublishHeader: header, Topic: []byte(name), Content: content}).Append(nil)
		}
		makeRecord := func(operation wire.RecordOperation, key string) []byte {
			return (&wire.RecordCommand{Operation: operation, Key: []byte(key), Owner: owner, TimeToLiveMillis: 60_000}).Append(nil)
		}
		for kind, makeCommand := range map[string]func(index uint64) []byte{
			"messages": func(index uint64) []byte {
				return makePublish("trip", wire.PublishHeader{Counter: index, LowestCounter: index}, content)
			},
			"retained messages": func(index uint64) []byte {
				return makePublish(fmt.Sprint("trip/", index), wire.PublishHeader{Counter: index, Flags: wire.PublishRetain}, content)
			},
			"unresolved counters": func(index uint64) []byte {
				return makePublish("trip", wire.PublishHeader{Counter: 2 * index}, content[:20])
			},
			"subscribes": func(index uint64) []byte {
				return wire.AppendChargedTouchCommand(nil, principal.Append(nil), fmt.Appendf(nil, "%0200d", index))
			},
			"MQTT subscribes": func(index uint64) []byte { return makeRecord(wire.RecordGetRetained, fmt.Sprint(index)) },
			"records":         func(index uint64) []byte { return makeRecord(wire.RecordPut, fmt.Sprint(index)) },
			"pins":            func(index uint64) []byte { return makeRecord(wire.RecordPin, fmt.Sprint(index, "/#")) },
		} {
			t.Run(fmt.Sprint(kind, " of ", principal), func(t *testing.T) { checkCharges(t, principal, makeCommand) })
		}
	}
}

func checkCharges(t *testing.T, principal fairshare.Principal, makeCommand func(index uint64) []byte) {
	var ledger, replicaLedger topic.Ledger
	f := newFixture(t, topic.Config{Ledger: &ledger})
	for index := range uint64(5000) {
		f.Apply(0, makeCommand(index+1))
	}
	heldBytes, usedBytes := ledger.Estimate(principal.Key), f.CountMemoryBytes()+f.pool.CountUsedBytes()
	if heldBytes < usedBytes*2/3 || heldBytes > usedBytes || heldBytes != ledger.GetTotal() {
		t.Fatalf("the principal holds %d of %d charged bytes, expected all, and about the %d in use", heldBytes, ledger.GetTotal(), usedBytes)
	}
	checkEqual(t, "TableBytes", ledger.TableBytes, f.CountChargedTableBytes())
	var sampledBytes int64
	f.VisitUsage(func(sample topic.UsageSample) {
		checkEqual(t, "sampled principal", sample.Principal.String(), principal.String())
		sampledBytes += sample.ByteCount
	})
	checkEqual(t, "sampled bytes are within 1%", 100*max(sampledBytes-heldBytes, heldBytes-sampledBytes) < heldBytes, true)

	replica := copyShard(t, f.Shard, topic.Config{Pool: f.pool, Ledger: &replicaLedger})
	checkEqual(t, "bytes on a restored replica", replicaLedger.Estimate(principal.Key), heldBytes)
	replica.Release()
	checkEqual(t, "bytes after Release", replicaLedger.GetTotal()|replicaLedger.TableBytes|replicaLedger.Estimate(principal.Key), 0)
	f.purge("#")
	f.advance(time.Hour)
	checkEqual(t, "bytes after a purge and the expiry", ledger.GetTotal()|ledger.TableBytes|ledger.Estimate(principal.Key), 0)
}

package httppublish

import (
	"crypto/sha256"
	"encoding/binary"
	"net"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/wire"
)

// publishAsVersion6 stores a message with the producer and the fingerprint that peer protocol 6 derives from a request.
func publishAsVersion6(t *testing.T, node *devcluster.Node, topic, payload, key string) {
	conn, err := net.Dial("tcp", node.ClientAddress)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	digest, fingerprint := sha256.Sum256([]byte(key)), xxhash.Sum64String(payload)>>1+2
	hello := wire.Hello{
		Version: wire.ClientProtocolVersion, KeepaliveMillis: 30_000, Producer: binary.LittleEndian.Uint64(digest[:]),
	}
	_, _ = conn.Write(hello.Append(nil)) // The read reports a broken connection.
	frame := make([]byte, 4096)
	byteCount, err := conn.Read(frame)
	var welcome wire.Welcome
	if err != nil || welcome.Decode(frame[wire.HeaderBytes:byteCount]) != nil {
		t.Fatalf("the welcome is %x, with the error %v", frame[:byteCount], err)
	}
	publish := wire.Publish{
		PublishHeader: wire.PublishHeader{Counter: fingerprint, LowestCounter: fingerprint, Flags: wire.PublishFingerprint},
		Attempt:       1, SentAtMillis: welcome.ClockMillis, Topic: []byte(topic), Payload: []byte(payload),
	}
	_, _ = conn.Write(publish.Append(nil))
	expectPayloads(t, node, topic, payload)
}

func TestKeyCoversTheExpiryUnlessItPrecedesTheUpgrade(t *testing.T) {
	node := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1}).FindNodes(devcluster.RoleEgress)[0]
	c := dialGateway(t, node, nil)
	c.expectResponse(formatRequest("lease?expiry=2s", "ann", "Idempotency-Key: new"), 200, 1)
	c.expectResponse(formatRequest("lease?expiry=2s", "ann", "Idempotency-Key: new"), 200, 1)
	c.expectResponse(formatRequest("lease?expiry=1h", "ann", "Idempotency-Key: new"), 422, 0)
	c.expectResponse(formatRequest("lease", "ann", "Idempotency-Key: new"), 422, 0)

	// The repetition gets the first sequence, and is not stored with the second.
	publishAsVersion6(t, node, "trip", "bob", "old")
	c.expectResponse(formatRequest("trip?expiry=2s", "bob", "Idempotency-Key: old"), 200, 1)
	c.expectResponse(formatRequest("trip?expiry=2s", "eve", "Idempotency-Key: old"), 422, 0)
}

package wire

import (
	"encoding/hex"
	"os"
	"strings"
	"testing"
)

func TestDocumentedExampleMatchesTheCodec(t *testing.T) {
	page, err := os.ReadFile("../../docs/protocol.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(page), "```text")
	example, _, _ = strings.Cut(example, "```")
	documented := strings.Join(strings.Fields(strings.NewReplacer("client", "", "gateway", "").Replace(example)), "")

	frames := (&Hello{Version: ClientProtocolVersion, KeepaliveMillis: 30_000, Producer: 42}).Append(nil)
	frames = (&Welcome{ClockMillis: 1000, Roles: RoleIngress | RoleEgress, ClusterID: 7, ShardCount: 1024, NodeName: "g"}).Append(frames)
	frames = (&Publish{
		PublishHeader: PublishHeader{Counter: 1, LowestCounter: 1}, Attempt: 1, SentAtMillis: 1000, Topic: []byte("a"), Payload: []byte("hi"),
	}).Append(frames)
	frames = (&PublishResult{Counter: 1, Attempt: 1, Position: Position{Epoch: 17, Sequence: 1}}).Append(frames)
	if expected := hex.EncodeToString(frames); documented != expected {
		t.Errorf("the example is %s, expected %s", documented, expected)
	}
}

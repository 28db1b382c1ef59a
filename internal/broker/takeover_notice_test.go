package broker

import (
	"fmt"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestFullBrokerAcceptsATakeoverNotice(t *testing.T) {
	f := newFixture(t, 1, Config{MemoryLimitBytes: 8 << 20})
	command := wire.PublishCommand{PublishHeader: wire.PublishHeader{Counter: 1}}
	for _, contentBytes := range []int{32 << 10, 1 << 10, 32} {
		for status := wire.StatusAcknowledged; status == wire.StatusAcknowledged || status == wire.StatusBusy; {
			command.Producer++
			command.Topic, command.Content = fmt.Append(nil, "flood/", command.Producer%64), make([]byte, contentBytes)
			status = f.sendPublish(command)
		}
	}
	if status := f.sendPublish(command); status != wire.StatusMemoryLimit {
		t.Fatalf("a small publish got %q, expected the memory limit", status)
	}
	command.Topic = []byte("$hivelane/takeover/1")
	if status := f.sendPublish(command); status != wire.StatusAcknowledged {
		t.Fatalf("the notice got %q, expected an acknowledgment", status)
	}
}

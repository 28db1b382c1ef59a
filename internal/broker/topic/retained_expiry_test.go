package topic_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestRetainedMessageExpiresByItsAge(t *testing.T) {
	const lifetime = 5 * time.Second
	content := wire.Content{Headers: wire.Headers(nil).Add(wire.MessageExpiryHeader, "5"), Payload: []byte("offer")}
	for _, age := range []time.Duration{0, 1500 * time.Millisecond, lifetime, 2 * lifetime} {
		f := newFixture(t, topic.Config{})
		f.retain("a", "")
		command := wire.PublishCommand{
			Producer: 2, PublishHeader: wire.PublishHeader{Counter: 1, Flags: wire.PublishRetain},
			Topic: []byte("a"), Content: content.Append(nil),
		}
		command.RetainedAgeMillis = uint32(age.Milliseconds())
		status, position, _ := f.Apply(f.now, command.Append(nil))
		checkEqual(t, "status", status, wire.StatusAcknowledged)
		if age < lifetime {
			f.now += lifetime - age - 1
			checkEqual(t, "position before the expiry", f.readRetainedPosition(), position)
			f.now++
		}
		checkEqual(t, "position at the expiry", f.readRetainedPosition(), wire.Position{})
	}
}

package clientcore

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// resumeFixture is a client that has lost the connection of one confirmed subscription.
type resumeFixture struct {
	*Core
	t            *testing.T
	subscription *Subscription
	messageCount int
}

var resumeCursor = wire.Position{Epoch: 1, Sequence: 5}

func newResumeFixture(t *testing.T) *resumeFixture {
	f := &resumeFixture{t: t}
	f.Core = New(Config{Servers: []string{"a", "b"}, Driver: nullDriver{}, Random: rand.New(rand.NewPCG(1, 2)), HandleEvent: func(event Event) {
		if event.Kind == EventMessage {
			f.messageCount++
		}
	}})
	connection := completeHandshake(f.Core)
	f.subscription, _ = f.Subscribe("trip", wire.StartNext, wire.Position{}, nil)
	connection.AppendOutput(0, nil)
	connection.HandleData(0, (&wire.Subscribed{ID: 1, Cursor: resumeCursor}).Append(nil))
	connection.HandleClose(time.Second, nil)
	return f
}

// openNextConnection expects the resume behind the hello.
func (f *resumeFixture) openNextConnection() *Connection {
	f.Poll(f.now + time.Second)
	connection := f.connections[len(f.connections)-1]
	connection.HandleOpen()
	if output := connection.AppendOutput(f.now, nil); !bytes.HasSuffix(output, encodeResume()) {
		f.t.Fatalf("the first write is %q, expected it to end with %q", output, encodeResume())
	}
	return connection
}

func encodeResume() []byte {
	return (&wire.Subscribe{ID: 1, Start: wire.StartAfter, After: resumeCursor, Topic: []byte("trip")}).Append(nil)
}

// answerResume sends what a server with roles would, and returns the client's next write.
func (f *resumeFixture) answerResume(connection *Connection, roles wire.Roles) []byte {
	frames := (&wire.Welcome{Roles: roles, ShardCount: 4}).Append(nil)
	if roles.Has(wire.RoleEgress) {
		frames = (&wire.Subscribed{ID: 1, Cursor: resumeCursor}).Append(frames)
		frames = (&wire.Message{ID: 1, Sequence: 6, Content: new(wire.Content).Append(nil)}).Append(frames)
	}
	connection.HandleData(f.now, frames)
	return connection.AppendOutput(f.now, nil)
}

func TestResumeNeedsNoWriteAfterTheHello(t *testing.T) {
	f := newResumeFixture(t)
	slow, fast := f.openNextConnection(), f.openNextConnection()
	f.neededRoles |= wire.RoleIngress
	if output := f.answerResume(fast, wire.RoleEgress); len(output) > 0 || f.messageCount != 1 || slow.state != stateClosed {
		t.Errorf("output = %q, messageCount = %d, the other connection has state %d; expected none, 1 and closed", output, f.messageCount, slow.state)
	}
}

func TestUnsubscribeDuringTheHandshakeEndsAnEarlyResume(t *testing.T) {
	f := newResumeFixture(t)
	connection := f.openNextConnection()
	f.Unsubscribe(f.subscription)
	expected := (&wire.Unsubscribe{ID: 1}).Append(nil)
	if output := f.answerResume(connection, wire.RoleEgress); !bytes.Equal(output, expected) || f.messageCount != 0 {
		t.Errorf("output = %q and messageCount = %d, expected %q and 0", output, f.messageCount, expected)
	}
}

func TestRefusalByAServerWithoutEgressEndsNoSubscription(t *testing.T) {
	f := newResumeFixture(t)
	f.neededRoles |= wire.RoleIngress
	ingress := f.openNextConnection()
	f.answerResume(ingress, wire.RoleIngress)
	f.answerResume(f.openNextConnection(), wire.RoleEgress)
	ingress.HandleData(f.now, (&wire.SubscribeFailure{ID: 1, Status: wire.StatusWrongRole}).Append(nil))
	if f.ingress != ingress || !f.subscription.isSent || f.messageCount != 1 {
		t.Errorf("isSent = %v and messageCount = %d, expected both connections in use", f.subscription.isSent, f.messageCount)
	}
}

package client_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/wire"
)

// handleJoinGroup delivers the whole log.
func (m *mockCluster) handleJoinGroup(session *mockSession, body []byte) {
	var join wire.JoinGroup
	mustDecode(&join, body)
	frames := (&wire.GroupEvent{Type: wire.TypeGroupJoined, ID: join.ID, AcceptsResults: true}).Append(nil)
	for index, content := range m.contents {
		frames = (&wire.GroupMessage{ID: join.ID, Sequence: uint64(index + 1), Attempt: 1, Topic: []byte("job"), Content: content}).Append(frames)
	}
	session.output <- frames
}

func TestAcknowledgmentDoesNotWaitForTheNextCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1")
		conn := cluster.connect(t)
		for _, payload := range []string{"fast", "slow"} {
			_, err := conn.Publish(t.Context(), "job", []byte(payload))
			check(t, err)
		}
		member, err := conn.JoinGroup(t.Context(), "#", "workers")
		check(t, err)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		check(t, member.Consume(ctx, func(message client.GroupMessage, _ *client.GapError) error {
			if string(message.Payload) == "slow" {
				defer stop()
				time.Sleep(2 * time.Millisecond)
				cluster.update(func() {
					if cluster.groupResultCount != 1 {
						t.Errorf("groupResultCount=%d during the second call, expected 1", cluster.groupResultCount)
					}
				})
			}
			return nil
		}))
	})
}

// consumeOneMessage returns the result of Consume.
func consumeOneMessage(t *testing.T, handle func(), options ...client.GroupOption) error {
	conn := newMockCluster("a:1").connect(t)
	_, err := conn.Publish(t.Context(), "job", nil)
	check(t, err)
	member, err := conn.JoinGroup(t.Context(), "#", "workers", options...)
	check(t, err)
	return member.Consume(t.Context(), func(client.GroupMessage, *client.GapError) error {
		handle()
		return nil
	})
}

func TestConsumeReturnsIfItsOnlyCallIsHung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = time.Minute
		startedAt := time.Now()
		err := consumeOneMessage(t, func() { <-t.Context().Done() }, client.WithGroupTimeout(timeout))
		if elapsed := time.Since(startedAt); err == nil || elapsed < 2*timeout || elapsed > 3*timeout {
			t.Errorf("Consume() = %v after %v, expected an error after two timeouts", err, elapsed)
		}
	})
}

func TestCallerOfConsumeRecoversFromAPanicOfASerialHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer func() {
			if value := recover(); value != "invalid job" {
				t.Errorf("recover() = %v, expected the handler's value", value)
			}
		}()
		_ = consumeOneMessage(t, func() { panic("invalid job") })
	})
}

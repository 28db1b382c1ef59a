package gateway_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestSuccessorOfARefusedPublishUsesNoRate(t *testing.T) {
	f := newFixture(t, gateway.Config{MaxPublishRate: 1})
	c := f.connect(newHello(""))
	c.send(f.newPublish(1, "a", 1))
	c.expectResult(wire.StatusAcknowledged, "")
	c.send(f.newPublish(2, "a", 1))
	c.expectResult(wire.StatusRateLimit, "")
	f.RunFor(time.Second)
	successor := f.newPublish(3, "a", 1)
	successor.PreviousCounter = 2
	c.send(successor, f.newPublish(3, "a", 1))
	c.expectResult(wire.StatusPredecessorMissing, "")
	c.expectResult(wire.StatusAcknowledged, "")
}

func TestUnansweredReadUsesNoRate(t *testing.T) {
	f := newAuthenticatingFixture(t)
	f.limits, f.readStatus = auth.Limits{PublishesPerSecond: 5}, wire.StatusBusy
	c := f.connect(newHello("ann a"))
	for id := range uint32(20) {
		var result wire.ReadResult
		c.send(&wire.ReadRetained{ID: id, Topic: []byte("a")})
		c.expectFrame(wire.TypeReadResult, &result)
		c.expectStatus(result.Status, wire.StatusBusy, "", "")
	}
}

func TestSubscriptionEndsAtItsMessageLimit(t *testing.T) {
	f := newFixture(t, gateway.Config{})
	c := f.connect(newHello(""))
	for counter := range uint64(10) {
		c.send(f.newPublish(counter+1, "a", 1))
		c.expectResult(wire.StatusAcknowledged, "")
	}
	request := &wire.Subscribe{
		ID: 1, Start: wire.StartAfter, After: wire.Position{Epoch: testEpoch}, Topic: []byte("a"), MaxMessageCount: 3,
	}
	// The second round shows that the ID is free again.
	for _, expected := range []int{3, 6} {
		c.send(request)
		if f.RunFor(time.Second); len(c.bodies[wire.TypeMessage]) != expected {
			t.Fatalf("received %d messages, expected %d", len(c.bodies[wire.TypeMessage]), expected)
		}
	}
}

func TestExpiryStartsWhenThePublishIsQueued(t *testing.T) {
	const queuedFor = 3 * time.Second
	f := newFixture(t, gateway.Config{})
	c := f.connect(newHello(""))
	publish := f.newPublish(1, "a", 1)
	publish.Headers = wire.Headers(wire.AppendBytes16(wire.AppendBytes16(nil, wire.MessageExpiryHeader), "5")).
		AddQueuedAt(publish.SentAtMillis - wire.ConvertToClockMillis(queuedFor))
	c.send(publish)
	c.expectResult(wire.StatusAcknowledged, "")
	var content wire.Content
	if err := content.Decode(f.log[0].Content); err != nil {
		t.Fatal(err)
	}
	age := content.ComputeExpiryAge(f.node.Clock.GetClusterTime(), f.node.Clock.UnixMicro)
	if age.Truncate(time.Second) != queuedFor {
		t.Errorf("the stored message has the age %s, expected %s", age, queuedFor)
	}
}

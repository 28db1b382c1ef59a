package clientcore

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestResumeNamesTheTimeOfProvisionalCursors(t *testing.T) {
	core, connection := connectCore(func(Event) {})
	s, err := core.SubscribeFilter("#", wire.StartNext, "", subscription.NewFilterCursor(wire.AllShards), nil)
	if err != nil {
		t.Fatal(err)
	}
	connection.AppendOutput(0, nil)
	empty, resolved := wire.Span{Shard: 0, Generation: 1}, wire.Span{Shard: 2, Generation: 1, EndOffset: 7}
	confirmed := wire.Spans(nil).Add(empty).Add(wire.MakeProvisionalSpan(1, 1, 1100)).Add(wire.MakeProvisionalSpan(2, 1, 1100))
	connection.HandleData(100*time.Millisecond, (&wire.FilterProgress{ID: s.id, Kind: wire.ProgressConfirmation, Spans: confirmed}).Append(nil))
	connection.HandleData(200*time.Millisecond, (&wire.FilterProgress{ID: s.id, Spans: wire.Spans(nil).Add(resolved)}).Append(nil))

	// This clock stands for that of another gateway.
	connection.HandleData(300*time.Millisecond, (&wire.Pong{ClockMillis: 5000}).Append(nil))
	core.SetPaused(s, true)
	connection.AppendOutput(300*time.Millisecond, nil)
	core.SetPaused(s, false)
	var frame wire.SubscribeFilter
	if err := frame.Decode(connection.AppendOutput(400*time.Millisecond, nil)[wire.HeaderBytes:]); err != nil {
		t.Fatal(err)
	}
	expected := []wire.Span{empty, wire.MakeProvisionalSpan(1, 1, 4799), wire.MakeEmptySpan(2, resolved.GetEnd())}
	if cursors := slices.Collect(frame.Cursors.All()); !slices.Equal(cursors, expected) {
		t.Errorf("cursors = %v, expected %v", cursors, expected)
	}
}

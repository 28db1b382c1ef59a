package group_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

// joinRecorder is a worker that records the result of its join.
type joinRecorder struct {
	worker
	result string
}

func (r *joinRecorder) ConfirmJoin() { r.result = "confirmed" }

func (r *joinRecorder) HandleGroupFailure(status wire.Status, _ string) { r.result = status.String() }

func (h *harness) startRecordedJoin() *joinRecorder {
	r := &joinRecorder{worker: worker{harness: h}}
	h.lastID++
	client := h.lastID << 32
	h.process.Call(func() {
		r.member, _ = h.gateway.Groups.Join(r, group.JoinRequest{
			Filter: "job/+", Name: "work", Principal: "service", Client: client,
			Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
		})
	})
	return r
}

func TestFullGroupAdmitsOnlyTheReplacementOfAMember(t *testing.T) {
	h := newHarness(t, 0, 0)
	other := h.addGateway()
	members := make([]*joinRecorder, 512)
	for index := range members {
		members[index] = h.startRecordedJoin()
	}
	h.runFor(time.Second)
	for index, gateway := range []*harness{h, other, other} {
		h.process.Call(func() { members[index].member.Close(group.Left, nil) })
		replacement, surplus := gateway.startRecordedJoin(), gateway.startRecordedJoin()
		h.runFor(2 * time.Second)
		// Both joins are repeated at the same tick, in any order.
		results := slices.Sorted(slices.Values([]string{replacement.result, surplus.result}))
		h.checkEqual("results of two joins", results, []string{"confirmed", wire.StatusRateLimit.String()})
	}
}

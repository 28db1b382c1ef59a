package group_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/group"
	"github.com/hivelane/hivelane/internal/wire"
)

func (h *harness) countRecords(prefix string) (count int) {
	for shard := range wire.ShardID(shardCount) {
		state, _ := h.broker.FindLedState(shard)
		for range state.ListRecords(prefix) {
			count++
		}
	}
	return count
}

// startJoins adds a member to each of count new groups, all in one call of the gateway.
func (h *harness) startJoins(principal string, count int) (members []*group.Member) {
	h.runOnGateway(func() {
		for range count {
			h.lastID++
			member, _ := h.gateway.Groups.Join(&worker{harness: h}, group.JoinRequest{
				Filter: "idle/+", Name: fmt.Sprint(h.lastID), Principal: principal, StartsAtEnd: true,
				Timeout: wire.MaxGroupTimeout, MaxAttemptCount: wire.DefaultMaxAttemptCount,
			})
			members = append(members, member)
		}
	})
	return members
}

func TestGroupWithoutMembersHasAGapOnlyWhereItsMessageExpired(t *testing.T) {
	const retention = 4 * time.Second
	h := newHarness(t, retention, 0)
	h.startWorker().closeMember(group.Left)
	for index := range 10 * shardCount {
		h.publishContents(fmt.Sprint("other/", index), wire.Content{})
	}
	h.publish(5, "expired")
	h.runFor(3 * retention)
	h.startWorker().expectBatch("expired[5]")
}

func TestGroupOfOneTopicHasAGapOnlyIfItsMessageExpired(t *testing.T) {
	const retention = 4 * time.Second
	h := newHarness(t, retention, 0)
	w := h.joinGroup(findTopic(5), "work")
	for _, expected := range []string{"", "expired[5]"} {
		w.closeMember(group.Left)
		for index := range 10 * shardCount {
			h.publishContents(fmt.Sprint("other/", index), wire.Content{})
		}
		if expected != "" {
			h.publish(5, "expired")
		}
		h.runFor(3 * retention)
		w = h.joinGroup(findTopic(5), "work")
		w.expectBatch(expected)
	}
}

package broker

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func newRuleFixture(t *testing.T) *fixture {
	return newFixture(t, 1, Config{}, func(f *fixture) { f.cluster.Retention = 3 * time.Minute })
}

// setRules replaces all rules, and takes 5 s.
func (f *fixture) setRules(retention time.Duration, filters ...string) {
	f.table.RetentionPolicy = wire.RetentionPolicy{Version: f.table.Version + 1}
	for _, pattern := range filters {
		f.table.RetentionPolicy.Rules = append(f.table.RetentionPolicy.Rules, wire.RetentionRule{Filter: pattern, Retention: retention})
	}
	f.publishTable()
}

// setOutage separates all three brokers, or joins them again.
func (f *fixture) setOutage(isOutage bool) {
	f.setIsolated(1, isOutage)
	f.setIsolated(2, isOutage)
}

func (f *fixture) expectServed(topic string, expected bool) {
	f.t.Helper()
	for node := wire.NodeID(1); node <= 3; node++ {
		if actual := f.isMessageServed(node, topic); actual != expected {
			f.t.Fatalf("isMessageServed(%d, %q) = %t, expected %t", node, topic, actual, expected)
		}
	}
}

func TestRetentionRuleExpiresMessagesDuringAnOutage(t *testing.T) {
	for _, killedCount := range []int{1, 2} {
		f := newFixture(t, 1, Config{})
		f.setRules(wire.MinRuleRetention, "old")
		f.publish("kept", 10)
		f.publish("old", 10)
		for _, n := range f.brokers[1 : 1+killedCount] {
			n.Kill()
		}
		for _, expected := range []bool{true, false} {
			f.run(wire.MinRuleRetention * 4 / 5)
			request := wire.Scan{Cursor: wire.ShardCursor{Generation: 1}, Filter: []byte("#")}
			scan := f.brokers[0].broker.scanShard(&scanRequest{Scan: request})
			for topic, expected := range map[string]bool{"old": expected, "kept": true} {
				if isFetched, isScanned := f.isMessageServed(1, topic), bytes.Contains(scan.Messages, []byte(topic)); isFetched != expected || isScanned != expected {
					t.Fatalf("killedCount=%d: %q has isFetched=%t and isScanned=%t, expected %t", killedCount, topic, isFetched, isScanned, expected)
				}
			}
		}
	}
}

func TestRetentionRuleCountsAnOutageThatHasEnded(t *testing.T) {
	f := newRuleFixture(t)
	f.setRules(30*time.Second, "rule/#")
	f.publish("rule/old", 10)
	f.publish("kept", 10)
	f.run(time.Second)
	f.setOutage(true)
	f.run(19 * time.Second)
	f.setOutage(false)
	f.run(9 * time.Second)
	f.publish("rule/new", 10)
	f.expectServed("rule/old", true)
	f.run(5 * time.Second)
	f.expectServed("rule/old", false)
	f.run(24 * time.Second)
	f.expectServed("rule/new", true)
	f.expectServed("kept", true)
}

func TestMessagesFromBeforeARuleAreNotOverdue(t *testing.T) {
	f := newRuleFixture(t)
	f.publish("old", 10)
	f.run(time.Minute)
	f.setRules(10*time.Second, "old")
	f.run(4 * time.Second)
	f.expectServed("old", true)
	f.run(3 * time.Second)
	f.expectServed("old", false)
}

func TestRuleThatIsUnsetDuringAnOutageExpiresNothing(t *testing.T) {
	f := newRuleFixture(t)
	f.setRules(10*time.Second, "old")
	f.publish("old", 10)
	f.setOutage(true)
	f.run(3 * time.Second)
	f.setRules(0)
	f.run(20 * time.Second)
	f.setOutage(false)
	f.run(10 * time.Second)
	f.expectServed("old", true)
}

// The catalog accepts a further rule 1.25 windows after one was unset.
func TestUnsetRulesMakeRoomAfterAnOutage(t *testing.T) {
	f := newRuleFixture(t)
	for round := range wire.MaxStoredRuleCount / wire.MaxRetentionRuleCount {
		f.publish("old", 10)
		var filters []string
		for index := range wire.MaxRetentionRuleCount {
			filters = append(filters, fmt.Sprintf("%d/%d", round, index))
		}
		f.setRules(wire.MinRuleRetention, filters...)
		f.run(2 * time.Second)
	}
	f.setRules(0)
	state := &f.brokers[0].broker.shards[0].state
	if !state.IsAtRuleLimit() {
		t.Fatal("the shard has room for another rule before the outage")
	}
	f.setOutage(true)
	f.run(f.cluster.Retention)
	f.setOutage(false)
	f.run(f.cluster.Retention / 4)
	f.publish("kept", 10)
	f.setRules(wire.MinRuleRetention, "new")
	if actual, expected := state.GetRetentionVersion(), f.table.RetentionPolicy.Version; actual != expected {
		t.Fatalf("GetRetentionVersion() = %d, expected %d", actual, expected)
	}
	f.expectServed("kept", true)
}

func TestRuleThatWasSetAgainUnnoticedStartsAgain(t *testing.T) {
	f := newRuleFixture(t)
	f.setRules(10*time.Second, "old")
	f.publish("old", 10)
	leader := f.brokers[0]
	stale := wire.ExpireOverdueCommand{Rule: f.table.RetentionPolicy.Rules[0], PolicyVersion: f.table.Version, EndOffset: leader.broker.shards[0].state.GetEndOffset()}
	// The shard gets both changes, as from another leader, and the brokers only the second.
	for _, rules := range [][]wire.RetentionRule{nil, f.table.RetentionPolicy.Rules} {
		f.run(time.Duration(len(rules)) * 20 * time.Second)
		f.table.Version++
		f.table.RetentionPolicy = wire.RetentionPolicy{Version: f.table.Version, Rules: rules}
		leader.Call(func() { leader.broker.shards[0].proposeControl(0, f.table.RetentionPolicy.Append(nil)) })
	}
	leader.Call(func() { leader.broker.shards[0].proposeControl(0, stale.Append(nil)) })
	f.publishTable()
	f.expectServed("old", true)
	f.run(7 * time.Second)
	f.expectServed("old", false)
}

func TestArchiveCountsTheOutageBeforeItsRecreation(t *testing.T) {
	f := newRuleFixture(t)
	f.setRules(40*time.Second, "old")
	f.publish("old", 10)
	f.publish("kept", 10)
	f.run(time.Second)
	f.setOutage(true)
	f.run(27 * time.Second)
	f.recreateShard([]wire.NodeID{1, 2, 3}, 1, 2, 3)
	f.setOutage(false)
	f.publishTable()
	f.expectServed("old", true)
	f.run(5 * time.Second)
	f.expectServed("old", false)
	f.expectServed("kept", true)
}

func TestRuleWhoseRemovalArrivesJustAfterAnOutageExpiresNothing(t *testing.T) {
	f := newRuleFixture(t)
	f.setRules(15*time.Second, "old")
	f.publish("old", 10)
	f.setOutage(true)
	f.run(30 * time.Second)
	f.setOutage(false)
	f.run(4 * time.Second)
	f.setRules(0)
	f.expectServed("old", true)
}

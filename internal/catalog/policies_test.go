package catalog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

var testRule = wire.RetentionRule{Filter: "location/#", Retention: 30 * time.Second}

func (n *testNode) runQuery(q query) {
	n.cluster.t.Helper()
	waitUntil(n.cluster.t, func() error { return n.queryLeader(n.cluster.t.Context(), q, nil) })
}

// rebuildFromLastBroker kills all brokers, and rebuilds the catalog with only the last one's directory.
func (c *testCluster) rebuildFromLastBroker() (survivor *testNode, response *RecoverResponse) {
	for _, broker := range c.brokers {
		broker.kill()
	}
	survivor = c.brokers[2].start()
	waitUntil(c.t, func() (err error) {
		response, err = survivor.recoverBrokers(c.t.Context(), RecoverRequest{Nodes: []string{"broker-0", "broker-1"}, Catalog: true})
		return err
	})
	waitUntil(c.t, func() error { return survivor.queryLeader(c.t.Context(), query{Operation: operationStatus}, nil) })
	return survivor, response
}

func (n *testNode) waitForRules(expected ...wire.RetentionRule) {
	n.cluster.t.Helper()
	waitUntil(n.cluster.t, func() error {
		if rules := n.ListRetentionRules(); !slices.Equal(rules, expected) {
			return fmt.Errorf("%s has the rules %v, expected %v", n.config.Self.Name, rules, expected)
		}
		return nil
	})
}

func TestRebuildFromASummaryKeepsConfirmedChangesAndCountsItsShards(t *testing.T) {
	c := startTestCluster(t, 3)
	c.brokers[0].runQuery(query{Operation: operationBan, Subject: "eve"})
	c.brokers[0].runQuery(query{Operation: operationRetention, RetentionRule: testRule})
	c.brokers[2].waitForRules(testRule)
	survivor, response := c.rebuildFromLastBroker()
	if *response.Policies != (PolicyCounts{BanCount: 1, RetentionRuleCount: 1}) || response.RecreatedShardCount != 32 || response.ErasedShardCount != 32 {
		t.Fatalf("the response is %+v with %+v, expected 32 erased shards, 1 ban and 1 rule", response, response.Policies)
	}
	survivor.waitForRules(testRule)
}

// Without the rule, a gateway would end each resumed MQTT session whose location has expired.
func TestGatewayThatStartsWithoutALeaderKnowsTheLatestOnlyRules(t *testing.T) {
	c, rule := startTestCluster(t, 3), testRule
	rule.IsMQTTLatestOnly = true
	c.brokers[0].runQuery(query{Operation: operationRetention, RetentionRule: rule})
	survivor := c.brokers[1]
	waitUntil(t, func() error {
		if saved, _, err := survivor.dataDirectory.loadState(); saved == nil || len(saved.RetentionPolicy.Rules) == 0 {
			return fmt.Errorf("the saved state is %+v: %w", saved, err)
		}
		return nil
	})
	for _, broker := range c.brokers {
		broker.kill()
	}
	survivor.start().waitForRules(rule)
	c.newNode("gateway", wire.RoleEgress).start().waitForRules(rule)
}

func TestConfirmationWaitsForTheBrokersSummaries(t *testing.T) {
	c := startTestCluster(t, 3)
	broker := c.brokers[2]
	for index, checkedCount := 0, 0; checkedCount < 3; index++ {
		broker.waitUntilSettled()
		rule := wire.RetentionRule{Filter: testRule.Filter, Retention: testRule.Retention + time.Duration(index)*time.Millisecond}
		startedAt, current := time.Now(), broker.getSession()
		broker.runQuery(query{Operation: operationRetention, RetentionRule: rule})
		saved, _, err := broker.dataDirectory.loadState()
		checkNoError(t, err)
		// The leader does not wait for a broker that is slow or has no session, as on a busy machine.
		if time.Since(startedAt) >= saveTimeout || broker.getSession() != current {
			continue
		}
		if checkedCount++; !slices.Contains(saved.RetentionPolicy.Rules, rule) {
			t.Fatalf("the saved rules are %v, expected %v", saved.RetentionPolicy.Rules, rule)
		}
	}
}

func TestRebuildTakesNewerPoliciesFromAGateway(t *testing.T) {
	c := startTestCluster(t, 3)
	gateway := c.newNode("gateway", wire.RoleIngress).start()
	gateway.runQuery(query{Operation: operationBan, Subject: "alice"})
	c.brokers[2].waitForBans("alice")
	c.brokers[2].kill()
	gateway.runQuery(query{Operation: operationUnban, Subject: "alice"})
	gateway.runQuery(query{Operation: operationBan, Subject: "bob"})
	gateway.runQuery(query{Operation: operationRetention, RetentionRule: testRule})
	gateway.waitForBans("bob")
	gateway.waitForRules(testRule)
	c.brokers[0].kill()
	c.brokers[1].kill()
	survivor := c.brokers[2].start()
	// On a busy machine, the offer can take longer than offerDelay.
	waitUntil(t, func() error {
		response, err := survivor.recoverBrokers(t.Context(), RecoverRequest{Nodes: []string{"broker-0", "broker-1"}, Catalog: true, DryRun: true})
		if err == nil && response.Policies.RetentionRuleCount == 0 {
			return errors.New("the rebuild would lack the gateway's rule")
		}
		return err
	})
	checkNoError(t, survivor.rebuildCatalog(t.Context(), "broker-0", "broker-1"))
	survivor.waitForRules(testRule)
	survivor.waitForBans("bob")
}

func TestGatewayFollowsTheBansOfARestoredCatalog(t *testing.T) {
	c := newTestCluster(t, 1)
	broker, backup := c.brokers[0], filepath.Join(t.TempDir(), "backup")
	broker.config.Cluster.ReplicaCount = 1
	broker.start().waitUntilReady()
	broker.kill()
	checkNoError(t, os.CopyFS(backup, os.DirFS(broker.config.DataDirectory)))
	broker.start()
	gateway := c.newNode("gateway", wire.RoleIngress).start()
	for range 20 {
		gateway.runQuery(query{Operation: operationUnban, Subject: "bob"})
		gateway.runQuery(query{Operation: operationBan, Subject: "bob"})
	}
	gateway.waitForBans("bob")
	broker.kill()
	broker.restoreSnapshot(backup)
	broker.start()
	gateway.waitForBans()
	gateway.runQuery(query{Operation: operationBan, Subject: "alice"})
	gateway.waitForBans("alice")
}

// A leader that has lost its voters leads until its lease ends, as a deposed one does after a pause.
func TestLeaderWithoutAMajorityConfirmsNothing(t *testing.T) {
	c := startTestCluster(t, 3)
	var current *leader
	waitUntil(t, func() error {
		node, others := c.splitByLeadership()
		node.mutex.Lock()
		current = node.leader
		node.mutex.Unlock()
		if current == nil {
			return errNoLeader
		}
		for _, other := range others {
			other.kill()
		}
		return nil
	})
	for _, q := range []query{
		{Operation: operationRetention, RetentionRule: wire.RetentionRule{Filter: "trip/#"}},
		{Operation: operationUnban, Subject: "eve"},
		{Operation: operationListBans},
	} {
		if _, err := current.answerQuery(q); !errors.Is(err, errNoLeader) {
			t.Errorf("%s returned %v, expected %v", q.Operation, err, errNoLeader)
		}
	}
}

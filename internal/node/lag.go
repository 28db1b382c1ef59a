package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/node/engine"
)

const (
	// scanIntervalPerConnection keeps the scans of a gateway's connections at about 0.5% of its event loop.
	scanIntervalPerConnection = 250 * time.Microsecond
	// A measurement of the backlogs sends two requests to each host, and makes each broker visit its topics. The
	// next follows after backlogIntervalFactor times its duration, up to maxBacklogInterval, and later in a large cluster.
	backlogIntervalFactor    = 500
	maxBacklogInterval       = 10 * time.Second
	backlogIntervalPerBroker = 25 * time.Millisecond

	// A lag is a problem from lagProblemThreshold, or from half of the retention window if that is less.
	lagProblemThreshold = 10 * time.Second
	// maxLagProblemCount limits the subscribers, and the consumers, that one node reports.
	maxLagProblemCount = 4
)

// scanClients returns a complete scan, which is empty on a node without clients.
func (n *node) scanClients(ctx context.Context, query gateway.ClientQuery) (*gateway.ClientScan, error) {
	scan := new(gateway.ClientScan)
	if !n.config.servesClients() {
		return scan, nil
	}
	err := n.callEngine(ctx, func(e *engine.Engine) { scan = e.Gateway.StartScan(query) })
	for isComplete := false; err == nil && !isComplete; {
		err = n.callEngineInBackground(ctx, func(*engine.Engine) { isComplete = scan.Continue() })
	}
	if err != nil {
		return nil, err
	}
	return scan, nil
}

// subscriberLag is the result of one scan of all connections.
type subscriberLag struct {
	connectionCount, subscriptionCount int
	maxWindowRatio                     float64
	// clients has the connections with the highest lags of at least gateway.MinLag, the highest first.
	clients []gateway.ClientInfo
}

func (l *subscriberLag) getMaximum() time.Duration {
	if len(l.clients) == 0 {
		return 0
	}
	return time.Duration(l.clients[0].LagMillis) * time.Millisecond
}

func (n *node) getSubscriberLag() *subscriberLag {
	return cmp.Or(n.subscriberLag.Load(), new(subscriberLag))
}

func (n *node) getRetentionWindows() *gateway.RetentionWindows {
	return &gateway.RetentionWindows{Default: n.cluster.Retention, Rules: n.agent.ListRetentionRules()}
}

// measureSubscriberLag updates n.subscriberLag, and with it the connections' rates, until ctx ends.
func (n *node) measureSubscriberLag(ctx context.Context) {
	for interval := reportInterval; wakeup.Wait(ctx, interval, nil); {
		query := gateway.ClientQuery{Order: gateway.ByLag, Limit: admin.LaggingClientCount, Retention: n.getRetentionWindows()}
		scan, err := n.scanClients(ctx, query)
		if err != nil {
			return
		}
		isCurrent := func(client gateway.ClientInfo) bool { return client.LagMillis < gateway.MinLag.Milliseconds() }
		n.subscriberLag.Store(&subscriberLag{
			connectionCount: scan.LaggingCount, subscriptionCount: scan.LaggingSubscriptionCount,
			maxWindowRatio: scan.MaxWindowRatio, clients: slices.DeleteFunc(scan.ListClients(), isCurrent),
		})
		interval = max(reportInterval, time.Duration(scan.ConnectionCount)*scanIntervalPerConnection)
	}
}

// measureConsumerLag updates n.consumerList until ctx ends. Only the leader of shard 0 measures, so the cost
// depends on neither the scrapes nor the viewers.
func (n *node) measureConsumerLag(ctx context.Context) {
	for interval := reportInterval; wakeup.Wait(ctx, interval, nil); {
		leadsFirstShard := false
		err := n.callEngine(ctx, func(e *engine.Engine) {
			state, _ := e.Broker.FindLedState(0)
			leadsFirstShard = state != nil
		})
		if err != nil || !leadsFirstShard {
			n.consumerList.Store(nil)
			interval = reportInterval
			continue
		}
		start := time.Now()
		list, err := n.consumers.List(ctx, admin.ConsumersRequest{})
		if err != nil {
			list = &admin.ConsumerList{MissingShardCount: n.cluster.ShardCount}
		}
		n.consumerList.Store(list)
		interval = max(reportInterval, min(backlogIntervalFactor*time.Since(start), maxBacklogInterval),
			time.Duration(n.agent.CountBrokers())*backlogIntervalPerBroker)
	}
}

// newLagProblem rounds the lag down to a doubling of threshold, so that the text rarely changes.
func newLagProblem(reason problem.Reason, subject string, lag, threshold time.Duration, command string) problem.Problem {
	doublingCount := 0
	for threshold<<(doublingCount+1) <= min(lag, 1000*time.Hour) {
		doublingCount++
	}
	found := problem.New(reason, "%s is more than %s behind; see `hivelane %s --sort lag`", subject, threshold<<doublingCount, command)
	return found.WithMagnitude(subject, doublingCount+1)
}

func (n *node) listLagProblems() (problems []problem.Problem) {
	windows := n.getRetentionWindows()
	findThreshold := func(pattern string) time.Duration { return min(lagProblemThreshold, windows.FindWindow(pattern)/2) }
	for _, client := range n.getSubscriberLag().clients {
		lag, subscription := time.Duration(client.LagMillis)*time.Millisecond, client.Subscriptions[0]
		threshold := findThreshold(subscription.Filter)
		// A member's lag is reported as its group's.
		if lag >= threshold && subscription.Group == "" && len(problems) < maxLagProblemCount {
			subject := fmt.Sprintf("subscriber %q of %q", cmp.Or(client.Subject, client.Name, client.Address), subscription.Filter)
			problems = append(problems, newLagProblem(problem.SubscriberLagging, subject, lag, threshold, "clients"))
		}
	}
	list := cmp.Or(n.consumerList.Load(), new(admin.ConsumerList))
	consumers := slices.SortedFunc(slices.Values(list.Consumers), func(a, b admin.Consumer) int { return cmp.Compare(b.LagMillis, a.LagMillis) })
	for _, consumer := range consumers[:min(len(consumers), maxLagProblemCount)] {
		if threshold := findThreshold(consumer.Filter); consumer.GetLag() >= threshold {
			subject := fmt.Sprintf("%s %q of %q", consumer.Type, consumer.Name, consumer.Filter)
			problems = append(problems, newLagProblem(problem.ConsumerLagging, subject, consumer.GetLag(), threshold, "groups"))
		}
	}
	return problems
}

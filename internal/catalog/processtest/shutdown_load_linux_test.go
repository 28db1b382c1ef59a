package processtest

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node/savedir"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

var (
	loadMessageCount = flag.Int("load-messages", 3000, "publishes before and after each shutdown under load")
	loadShardCount   = flag.Int("load-shards", 32, "shards of the cluster that is shut down under load")
)

// deliveryCounts counts a reader's deliveries by topic and position.
type deliveryCounts struct {
	mutex  sync.Mutex
	counts map[string]int
	gaps   []error
}

func formatDelivery(topic string, position client.Position) string {
	return fmt.Sprint(topic, "=", position)
}

func (d *deliveryCounts) add(topic string, position client.Position, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err != nil {
		d.gaps = append(d.gaps, err)
	} else {
		d.counts[formatDelivery(topic, position)]++
	}
}

// compare returns the numbers of the expected deliveries that are missing, and of those that were repeated.
func (d *deliveryCounts) compare(expected *deliveryCounts) (missingCount, repeatedCount int, gaps []error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for delivery := range expected.counts {
		missingCount, repeatedCount = missingCount+max(1-d.counts[delivery], 0), repeatedCount+max(d.counts[delivery]-1, 0)
	}
	return missingCount, repeatedCount, d.gaps
}

func (d *deliveryCounts) count() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.counts)
}

// failoverCounter is the log of a client. On a starved machine its gateway can become degraded or isolated, and a group
// then repeats its last acknowledged messages, whether or not the cluster is ever shut down.
type failoverCounter struct {
	// phase is odd during a shutdown.
	phase, lostConnectionCount atomic.Int64
}

func (f *failoverCounter) Write(record []byte) (int, error) {
	if bytes.Contains(record, []byte("connection lost")) {
		f.lostConnectionCount.Add(1)
	}
	return len(record), nil
}

// deliveryTime has the values of a failoverCounter, and the fencing token of a delivery.
type deliveryTime struct {
	phase, lostConnectionCount int64
	token                      client.Position
}

// followsFailover reports whether the member has changed its gateway since previous, with no shutdown in that time.
func (d deliveryTime) followsFailover(previous deliveryTime) bool {
	hasShutdown := d.phase != previous.phase || d.phase%2 == 1
	return !hasShutdown && d.lostConnectionCount > previous.lostConnectionCount && previous.token.Before(d.token)
}

func TestShutdownsOfHostsUnderLoadLoseAndRepeatNothing(t *testing.T) {
	t.Parallel()
	c := &processCluster{Cluster: devclustertest.Start(t,
		devcluster.Options{Hosts: 3, Cores: 1, Shards: *loadShardCount}), t: t}
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(t.Context(), processTimeout)
	var readers, publisher sync.WaitGroup
	defer func() { cancel(); readers.Wait(); publisher.Wait() }()
	var failovers failoverCounter
	conn, err := client.Connect(c.ctx, c.GetClientAddresses(devcluster.RoleIngress),
		client.WithLogger(slog.New(slog.NewTextHandler(&failovers, nil))))
	c.check(err)
	defer conn.Close()
	newCounts := func() *deliveryCounts { return &deliveryCounts{counts: map[string]int{}} }
	acknowledged, live, group, late := newCounts(), newCounts(), newCounts(), newCounts()
	startReader := func(counts *deliveryCounts, options ...client.SubscribeOption) {
		subscription, err := conn.Subscribe(c.ctx, "load/#", options...)
		c.check(err)
		readers.Go(func() {
			for message, err := range subscription.ReceiveMessages(c.ctx) {
				counts.add(message.Topic, message.Position, err)
			}
		})
	}
	startReader(live)
	member, err := conn.JoinGroup(c.ctx, "load/#", "workers")
	c.check(err)
	readers.Go(func() {
		times := make(map[string]deliveryTime)
		_ = member.Consume(c.ctx, func(message client.GroupMessage, gap *client.GapError) error {
			if gap != nil {
				group.add("", client.Position{}, gap)
				return nil
			}
			delivery := formatDelivery(message.Topic, message.Position)
			now := deliveryTime{failovers.phase.Load(), failovers.lostConnectionCount.Load(), message.FencingToken}
			if previous, found := times[delivery]; !found || !now.followsFailover(previous) {
				group.add(message.Topic, message.Position, nil)
			}
			times[delivery] = now
			return nil
		})
	})
	publishing, stopPublishing := context.WithCancel(c.ctx)
	defer stopPublishing()
	for publisherIndex := range 16 {
		publisher.Go(func() {
			for index := 0; publishing.Err() == nil; index++ {
				topic := fmt.Sprint("load/", publisherIndex, "/", index%100)
				if position, err := conn.Publish(publishing, topic, make([]byte, 1000)); err == nil {
					acknowledged.add(topic, position, nil)
					time.Sleep(time.Millisecond)
				}
			}
		})
	}
	waitUntil := func(isDone func() bool) {
		for ; !isDone() && c.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		}
	}
	waitForPublishes := func(count int) {
		count += acknowledged.count()
		waitUntil(func() bool { return acknowledged.count() >= count })
	}
	for round := range 2 {
		waitForPublishes(*loadMessageCount)
		stoppedAt := time.Now()
		failovers.phase.Add(1)
		c.check(c.ShutDown(c.ctx))
		failovers.phase.Add(1)
		startedAt := time.Now()
		// The last host does not return from the second shutdown.
		for _, host := range c.Nodes[:len(c.Nodes)-round] {
			c.check(host.Start())
		}
		waitForPublishes(100)
		t.Logf("the shutdown took %s, and the start %s", startedAt.Sub(stoppedAt), time.Since(startedAt))
	}
	waitForPublishes(*loadMessageCount)
	stopPublishing()
	publisher.Wait()
	startReader(late, client.WithEarliest())
	for name, counts := range map[string]*deliveryCounts{"the subscriber": live, "the group": group,
		"a new reader": late} {
		waitUntil(func() bool {
			missingCount, _, gaps := counts.compare(acknowledged)
			return missingCount == 0 || len(gaps) > 0
		})
		if missingCount, repeatedCount, gaps := counts.compare(acknowledged); missingCount+repeatedCount+len(gaps) > 0 {
			t.Errorf("of %d messages, %s lacks %d and got %d twice, with the gaps %v",
				acknowledged.count(), name, missingCount, repeatedCount, gaps)
		}
	}
}

func TestFrozenDisksStopNeitherPublishesNorAnExit(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3})
	for _, broker := range c.brokers {
		// The broker's next write blocks in the open of this pipe.
		path := filepath.Join(broker.DataDirectory, savedir.Name, "incomplete")
		for syscall.Mkfifo(path, 0o600) != nil {
			c.check(c.ctx.Err())
			time.Sleep(10 * time.Millisecond)
		}
	}
	c.waitForSaveProblem("a write has not ended")
	c.checkGapCount(0)
	c.check(c.brokers[0].Terminate(c.ctx))
}

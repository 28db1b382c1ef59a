package processtest

import (
	"context"
	"flag"
	"fmt"
	"path/filepath"
	"sync"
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

func TestShutdownsOfHostsUnderLoadLoseAndRepeatNothing(t *testing.T) {
	t.Parallel()
	c := &processCluster{Cluster: devclustertest.Start(t,
		devcluster.Options{Hosts: 3, Cores: 1, Shards: *loadShardCount}), t: t}
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(t.Context(), processTimeout)
	var readers, publisher sync.WaitGroup
	defer func() { cancel(); readers.Wait(); publisher.Wait() }()
	conn, err := client.Connect(c.ctx, c.GetClientAddresses(devcluster.RoleIngress))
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
		_ = member.Consume(c.ctx, func(message client.GroupMessage, gap *client.GapError) error {
			if gap != nil {
				group.add("", client.Position{}, gap)
			} else {
				group.add(message.Topic, message.Position, nil)
			}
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
		c.check(c.ShutDown(c.ctx))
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

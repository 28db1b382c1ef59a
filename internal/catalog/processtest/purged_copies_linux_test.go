package processtest

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

func TestPurgeRemovesTheNotificationOfADeadLetter(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3, Shards: 4})
	const topic, notificationTopic, secret = "rider/7/profile", "dead-letter/crm/rider/7/profile", "home address"
	_, err := c.conn.Publish(c.ctx, topic, []byte(secret))
	c.check(err)
	member, err := c.conn.JoinGroup(c.ctx, "rider/#", "crm", client.WithMaxAttempts(2))
	c.check(err)
	workerContext, stopWorker := context.WithCancel(c.ctx)
	defer stopWorker()
	workerDone := make(chan struct{})
	go func() {
		defer close(workerDone)
		_ = member.Consume(workerContext, func(message client.GroupMessage, _ *client.GapError) error {
			if message.Topic == topic {
				return client.RetryAfter(time.Millisecond)
			}
			return nil
		})
	}()
	hasNotification := func() bool {
		stdout, _ := runCommand(t, 0, "history", notificationTopic, "--server", c.FindNode("gateway-0").ClientAddress)
		return strings.Contains(stdout, secret)
	}
	// A message is given up only while others succeed.
	for ; !hasNotification(); time.Sleep(100 * time.Millisecond) {
		_, err := c.conn.Publish(c.ctx, "rider/8/profile", nil)
		c.check(err)
	}
	stopWorker()
	<-workerDone
	c.run(0, "Purged", "purge", "rider/7/#", "--yes")
	if hasNotification() {
		t.Errorf("%s has the payload after the purge", notificationTopic)
	}
}

package processtest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node/savedir"
)

// 9bf675b9 has written these directories in three shutdowns, with broker-2 absent since the first. Each run published
// its number on job/trip/0 to 7. The second purged job/driver/#, and then published "kept" on job/driver/0 to 7.
// So the archives have no commit index and 281 purges, all of which the catalog still records.
func TestArchivesOfThePreviousReleaseOpenWholeDespiteTheirPurges(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3, Shards: 4, Retention: time.Hour})
	c.replaceDataDirectories(filepath.Join("testdata", "purged-archives-of-9bf675b9.zip"))
	c.expectReleasedArchives()
	c.run(0, "The cluster is finalized", "upgrade", "finalize")
	c.expectReleasedArchives()

	// The messages remain only if broker-2 has copied the two generations that it missed.
	for _, broker := range c.brokers[:2] {
		c.waitUntilSettled()
		c.kill(broker)
		c.check(os.RemoveAll(filepath.Join(broker.DataDirectory, savedir.Name)))
		c.start(broker)
	}
	c.expectReleasedArchives()
}

func (c *processCluster) expectReleasedArchives() {
	c.t.Helper()
	for prefix, expected := range map[string][]string{"job/trip/": {"1", "2", "3"}, "job/driver/": {"kept"}} {
		for index := range 8 {
			history, err := c.conn.ReadHistory(c.ctx, fmt.Sprint(prefix, index))
			c.check(err)
			var payloads []string
			for message, err := range history.ReceiveMessages(c.ctx) {
				if gap, isGap := errors.AsType[*client.GapError](err); !isGap || gap.Reason != client.GapPurged {
					c.check(err)
					payloads = append(payloads, string(message.Payload))
				}
			}
			if !slices.Equal(payloads, expected) {
				c.t.Fatalf("topic %s%d has the messages %q, expected %q", prefix, index, payloads, expected)
			}
		}
	}
}

package node

import (
	"context"
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/broker/saved"
	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/node/savedir"
)

// readRetryInterval spaces the attempts to read the saved files at a start.
const readRetryInterval = time.Second

// CheckSavedFiles returns the reason why a broker with this config could not start from the files in dataDirectory.
func (c *Config) CheckSavedFiles(dataDirectory string) error {
	directory := savedir.New(dataDirectory, nil)
	switch {
	case c.Broker.Save.Mode == broker.SaveOff:
		return nil
	case c.IsRestored:
		return directory.CheckBackup()
	}
	return directory.CheckReadable()
}

func (c *Config) describeRestore() catalog.Restore {
	directory := savedir.New(c.DataDirectory, nil)
	return catalog.Restore{IsRequested: c.IsRestored, HasMarkedFiles: directory.HasRestoreMark, MarkFiles: func() error {
		if c.IsRestored {
			if err := c.CheckSavedFiles(c.DataDirectory); err != nil {
				return fmt.Errorf("--restored: %w", err)
			}
		}
		if err := saved.MarkRestored(directory); err != nil {
			return fmt.Errorf("record that the files in %s are from a backup or a copy: %w", directory, err)
		}
		return nil
	}}
}

// waitForReadableFiles precedes the engine of a broker. An unreadable file may be intact, and the only copy of a shard.
// So the broker gives it up only once every shard works without it.
func (n *node) waitForReadableFiles(ctx context.Context) error {
	for isFirst := true; n.config.Broker.Save.Mode != broker.SaveOff; isFirst = false {
		err := savedir.New(n.config.DataDirectory, nil).CheckReadable()
		if err == nil {
			break
		}
		if isFirst {
			n.logger.Error("cannot read the saved state; waiting for as long as a shard may need it", "error", err)
		}
		n.agent.SetNodeReport(&control.NodeReport{
			Version: n.config.Version, StartedAt: n.startedAt, Problems: []problem.Problem{problem.New(problem.SaveFailed,
				"the broker cannot read its saved state, and waits (%s); make the file readable, or give it up by "+
					"moving it away", err)},
		})
		status, err := n.agent.GetStatus(ctx)
		if err == nil && status.Catalog.Available && status.UnavailableShardCount == 0 {
			break
		}
		if !wakeup.Wait(ctx, readRetryInterval, nil) {
			return ctx.Err()
		}
	}
	return nil
}

package node

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/driver/affinity"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/node/savedir"
)

// exitSaveTimeout limits how long a disk delays an ordinary stop.
const exitSaveTimeout = 5 * time.Second

// startSaveDirectory gives the broker its disk.
func (n *node) startSaveDirectory(ctx context.Context) {
	n.saveDirectory = savedir.New(n.config.DataDirectory, n.loop.Post)
	config := &n.config.Broker.Save
	config.Disk = n.saveDirectory
	config.KnownDamage = n.saveDirectory.CheckInventory()
	if n.agent.HasOldDirectory() && !n.saveDirectory.HasRestoreMark() && config.Mode != broker.SaveOff {
		config.KnownDamage = errors.New("the disk was rolled back to before the broker's last start")
	}
	var hostCPUs []int
	if n.config.Supervision != nil {
		hostCPUs, _ = affinity.ListProcessCPUs(os.Getppid()) // Without them, the writes share the node's own.
	}
	// Run does not wait for this goroutine, since a frozen disk must not delay the exit.
	go n.saveDirectory.Serve(ctx, hostCPUs)
}

// saveBeforeExit updates the files of a broker that stops without the catalog's admission, as a whole cluster may.
func (n *node) saveBeforeExit(ctx context.Context) {
	if !n.config.isBroker() || (n.config.SafeStopTimeout > 0 && n.cluster.ReplicaCount > 1) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, exitSaveTimeout)
	defer cancel()
	var saveError error
	err := n.waitForEngine(ctx, func(e *engine.Engine) (isDone bool) {
		isDone, saveError = e.Broker.SaveBeforeExit()
		return isDone || saveError != nil
	})
	if err == nil {
		err = saveError
	}
	if err != nil && !errors.Is(err, context.Canceled) {
		n.logger.Warn("the latest state is not saved", "error", err)
	}
}

func (w metricWriter) writeSaveMetrics(s *broker.SaveStatistics, directory string) {
	w.writeGauge("broker_saved_age_seconds", "Time since this broker's disk had all of its state.", s.Age.Seconds(),
		"directory", directory)
	w.writeFlag("broker_save_failed", "Whether this broker's disk fails, is too slow, or has damaged its files.",
		s.IsFailing || s.HasDamage, "directory", directory)
	w.writeCounter("broker_saved_bytes_total", "Bytes of state and messages written to the disk.", float64(s.WrittenBytes))
	w.writeCounter("broker_loaded_bytes_total", "Messages read from an earlier process's files.", float64(s.LoadedBytes))
}

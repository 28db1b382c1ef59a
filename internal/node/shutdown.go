package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/node/savedir"
)

// missedExitDelay is how long a broker whose record says control.ShutdownExiting waits for the call that ends it.
const missedExitDelay = 5 * time.Second

// clusterShutdown is a node's part in `hivelane shutdown`.
type clusterShutdown struct {
	// startDrain and requestExit act once. The latter ends exitContext.
	startDrain, requestExit func()
	exitContext             context.Context
	isDrained               atomic.Bool
	commands                *admin.Shutdown
	// sealError is nil until the last writes have ended. It is then the error of savedir.Directory.Seal, or empty.
	sealError atomic.Pointer[string]
}

func (n *node) newShutdown(lifetime context.Context, topology *admin.Topology) *admin.Shutdown {
	s := &n.shutdown
	s.exitContext, s.requestExit = context.WithCancel(lifetime)
	s.startDrain = sync.OnceFunc(func() {
		n.logger.Info("cluster shutting down")
		n.isStopping.Store(true)
		// A handler may call this after Run has begun to wait for n.goroutines. The drain ends with lifetime.
		go func() {
			defer s.isDrained.Store(true)
			ctx, cancel := context.WithTimeout(lifetime, n.config.ShutdownTimeout)
			defer cancel()
			n.drainGateway(ctx)
		}()
	})
	s.commands = &admin.Shutdown{
		Topology: topology, GetStatus: n.agent.GetStatus, RunStep: n.runShutdownStep, Advance: n.agent.AdvanceShutdown,
	}
	return s.commands
}

func (n *node) runShutdownStep(ctx context.Context, request admin.ShutdownStepRequest) (*admin.NodeShutdown, error) {
	hasJoined := n.engine.Load() != nil
	if !hasJoined && request.Step == admin.ShutdownCheck {
		return nil, errNotJoined
	}
	result := &admin.NodeShutdown{Name: n.self.Name, ID: n.self.ID, IsBroker: hasJoined && n.config.isBroker()}
	switch request.Step {
	case admin.ShutdownCheck:
		result.IsDiskSlow = result.IsBroker && n.agent.IsDiskSlow()
	case admin.ShutdownDrain:
		result.StartedNodes = n.agent.AnnounceShutdown()
		n.shutdown.startDrain()
	case admin.ShutdownExit:
		n.shutdown.requestExit()
		if sealError := n.shutdown.sealError.Load(); sealError != nil {
			result.SealError = *sealError
		} else {
			result.IsSealing = result.IsBroker
		}
	default:
	}
	if result.IsDrained = n.shutdown.isDrained.Load(); !result.IsBroker {
		return result, nil
	}
	var progress broker.ShutdownProgress
	err := n.callEngine(ctx, func(e *engine.Engine) {
		if request.Step == admin.ShutdownDrain {
			e.Broker.FreezeTime()
		}
		progress, result.NeededBytes = e.Broker.GetShutdownProgress(), e.Broker.EstimateShutdownBytes()
		start, limitBytes := e.Broker.EstimateStart(), n.config.Broker.MemoryLimitBytes
		result.StartPercent = int(100 * start.MemoryBytes / limitBytes)
		result.IsFullAfterStart = start.MinLimitBytes > limitBytes
	})
	if err != nil {
		return nil, err
	}
	result.HasStarted, result.SavedShards, result.PendingCount = progress.HasStarted, progress.SavedShards,
		progress.PendingCount
	result.IsSaveOff = n.config.Broker.Save.Mode == broker.SaveOff
	// The measurement would block on a disk that is known to be frozen.
	if request.Step == admin.ShutdownCheck && progress.SaveError == nil && !result.IsSaveOff {
		var device string
		result.FreeBytes, device, progress.SaveError = n.saveDirectory.MeasureSpace()
		result.FileSystem = n.self.Machine + " " + device
	}
	if progress.SaveError != nil {
		result.SaveError = progress.SaveError.Error()
	}
	return result, nil
}

// freezeTimeDuringShutdown keeps the shards that a restarted broker will lead from aging while no client can connect.
func (n *node) freezeTimeDuringShutdown(ctx context.Context, b *broker.Broker) {
	if !n.agent.IsShutdownReported() {
		return
	}
	n.loop.Post(func() { b.SetShutdownReported(true) })
	n.goroutines.Go(func() {
		if n.agent.WaitWhileShuttingDown(ctx) == nil {
			n.loop.Post(func() { b.SetShutdownReported(false) })
		}
	})
}

// watchShutdown ends a broker that has missed the end of a shutdown. The catalog plans nothing while that one runs.
func (n *node) watchShutdown(ctx context.Context) {
	for wakeup.Wait(ctx, time.Second, nil) {
		if n.agent.GetShutdownPhase() == control.ShutdownExiting && wakeup.Wait(ctx, missedExitDelay, nil) {
			n.shutdown.requestExit()
		}
	}
}

func (n *node) finishShutdown(ctx context.Context) {
	var catalogSaves sync.WaitGroup
	catalogSaves.Go(n.agent.FinishSaves)
	sealError := ""
	if n.saveDirectory != nil {
		var start broker.StartEstimate
		// The call fails only once ctx has ended, and the next start then lacks a check.
		_ = n.callEngine(ctx, func(e *engine.Engine) { start = e.Broker.EstimateStart() })
		err := n.saveDirectory.Seal(savedir.StartMemory{
			NeededBytes: start.MemoryBytes, MinLimitBytes: min(start.MinLimitBytes, n.config.Broker.MemoryLimitBytes),
		}, exitSaveTimeout)
		if err != nil {
			sealError = err.Error()
			n.logger.Warn("the next start cannot check its files and its memory limit", "error", err)
		}
	}
	catalogSaves.Wait()
	n.shutdown.sealError.Store(&sealError)
	n.sendStopNotices(ctx)
	if n.config.Supervision != nil {
		n.config.Supervision.Table.IsShutDown.Store(true)
	}
	n.shutdown.commands.WaitForExitCalls()
	time.Sleep(admin.ExitLinger)
	n.logger.Info("node stopped with its cluster")
}

package runner

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hivelane/hivelane/bench/internal/generator"
	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/worker"
	"github.com/hivelane/hivelane/bench/internal/workload"
)

// maxConcurrentClockProbes keeps the probes from queueing behind each other, which would widen the bound.
const maxConcurrentClockProbes = 8

// fleet is the generator processes of a run, on this host or on workers.
type fleet struct {
	layout generator.Layout
	// hasDedicatedCores is true if each foreground process has a core of this host that no other process uses.
	hasDedicatedCores bool
	remotes           []*generator.Remote
	processes         []*host.Process // empty with workers
	// clockOffsets has each process's clock minus this one's.
	clockOffsets []time.Duration
	clockError   time.Duration
	// progress has each process's latest reply, and lastDeliveryTimes the time at which its deliveries last rose.
	progress          []generator.Progress
	lastDeliveryTimes []time.Duration
}

func (f *fleet) selectLayout(plan *workload.Plan, options *Options) {
	coreCount := len(options.GeneratorCores)
	if len(options.Workers) > 0 {
		f.layout = generator.NewLayout(plan, len(options.Workers)*options.WorkerCoreCount)
	} else if f.layout, f.hasDedicatedCores = generator.NewDedicatedLayout(plan, coreCount, options.GeneratorProcessCount); !f.hasDedicatedCores {
		// The slowest background process sets the tail of a fan-out, so every core must leave it the same time.
		f.layout = generator.NewLayout(plan, coreCount)
		f.layout.ForegroundCount = max(f.layout.ForegroundCount, coreCount)
	}
	f.layout.ForegroundCount = cmp.Or(options.GeneratorProcessCount, f.layout.ForegroundCount)
}

func (f *fleet) start(ctx context.Context, plan *workload.Plan, options *Options) error {
	f.selectLayout(plan, options)
	count := f.layout.CountProcesses()
	f.remotes, f.clockOffsets = make([]*generator.Remote, count), make([]time.Duration, count)
	f.progress, f.lastDeliveryTimes = make([]generator.Progress, count), make([]time.Duration, count)
	if len(options.Workers) > 0 {
		// Idle priority would also yield to unrelated programs, which delays the phones' own handshakes.
		sharesCores := count > len(options.Workers)*options.WorkerCoreCount
		return f.callAll(ctx, func(ctx context.Context, index int, _ *generator.Remote) error {
			address, isBackground := options.Workers[index%len(options.Workers)], index >= f.layout.ForegroundCount
			connection, err := worker.Dial(ctx, address, options.WorkerToken, isBackground && sharesCores)
			if err == nil {
				f.remotes[index] = generator.NewRemote("worker "+address, connection)
			}
			return err
		})
	}
	for index := range count {
		scheduling := host.Scheduling{Cores: f.selectCores(index, options.GeneratorCores)}
		// Idle priority would also yield to unrelated programs, so it is only for cores that the foreground uses too.
		scheduling.IsBackground = index >= f.layout.ForegroundCount && !f.hasDedicatedCores
		connection, process, err := worker.StartLocalGenerator(options.GeneratorCommand, scheduling)
		if err != nil {
			return err
		}
		f.remotes[index], f.processes = generator.NewRemote(fmt.Sprintf("generator %d", index), connection), append(f.processes, process)
	}
	return nil
}

// minSpinningCoreCount keeps a small machine usable: with fewer generator cores, the processes block.
const minSpinningCoreCount = 4

// selectCores pins each process to one core, because some kernels pack unpinned tasks onto few virtual CPUs.
// Background processes that outnumber their cores may use all of those: a hypervisor can take 100 ms to
// run a virtual CPU that has slept, which would otherwise delay several processes.
func (f *fleet) selectCores(index int, cores []int) []int {
	if foregroundCount := f.layout.ForegroundCount; index >= foregroundCount && f.hasDedicatedCores {
		cores, index = cores[foregroundCount:], index-foregroundCount
		if f.layout.BackgroundCount > len(cores) {
			return cores
		}
	}
	return cores[index%len(cores):][:1]
}

// selectWaitMode keeps the generators of this host out of epoll_wait, so that the servers do not pay for waking them.
func (f *fleet) selectWaitMode(options *Options, index int) host.WaitMode {
	coreCount := len(options.GeneratorCores)
	switch {
	case options.WaitMode != "":
		return options.WaitMode
	case len(options.Workers) > 0 || coreCount < minSpinningCoreCount:
		return host.WaitBlock
	case !f.hasDedicatedCores:
		return host.WaitTick
	case index < f.layout.ForegroundCount:
		return host.WaitSpin
	}
	return host.WaitPoll
}

func (f *fleet) callAll(ctx context.Context, call func(ctx context.Context, index int, remote *generator.Remote) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for index, remote := range f.remotes {
		group.Go(func() error { return call(ctx, index, remote) })
	}
	return group.Wait()
}

// collectReplies calls every process at once and merges the replies one at a time.
func collectReplies[Reply any](ctx context.Context, f *fleet, call func(*generator.Remote, context.Context) (*Reply, error), merge func(*Reply)) error {
	var mutex sync.Mutex
	return f.callAll(ctx, func(ctx context.Context, _ int, remote *generator.Remote) error {
		reply, err := call(remote, ctx)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			merge(reply)
		}
		return err
	})
}

// getProgress also notes which processes have received a message since the previous call.
func (f *fleet) getProgress(ctx context.Context) (generator.Progress, error) {
	err := f.callAll(ctx, func(ctx context.Context, index int, remote *generator.Remote) error {
		progress, err := remote.GetProgress(ctx)
		if err != nil {
			return err
		}
		if progress.DeliveredCount != f.progress[index].DeliveredCount {
			f.lastDeliveryTimes[index] = host.ReadClock()
		}
		f.progress[index] = *progress
		return nil
	})
	var total generator.Progress
	for _, progress := range f.progress {
		total.Merge(progress)
	}
	return total, err
}

// measureClocks sets the offsets on its first call. A later call adds the drift since then to the error bound.
func (f *fleet) measureClocks(ctx context.Context) error {
	if len(f.processes) > 0 {
		return nil
	}
	isFirst := f.clockError == 0
	bounds, slots := make([]time.Duration, len(f.remotes)), make(chan struct{}, maxConcurrentClockProbes)
	err := f.callAll(ctx, func(ctx context.Context, index int, remote *generator.Remote) error {
		slots <- struct{}{}
		defer func() { <-slots }()
		offset, bound, err := remote.MeasureClock(ctx)
		if isFirst {
			f.clockOffsets[index] = offset
		}
		bounds[index] = bound + (offset - f.clockOffsets[index]).Abs()
		return err
	})
	for _, bound := range bounds {
		// A latency compares the clocks of two processes, each of which may be off by the bound.
		f.clockError = max(f.clockError, 2*bound)
	}
	return err
}

func (f *fleet) close() {
	for _, remote := range f.remotes {
		if remote != nil {
			remote.Close()
		}
	}
	var kills sync.WaitGroup
	for _, process := range f.processes {
		kills.Go(process.Kill)
	}
	kills.Wait()
}

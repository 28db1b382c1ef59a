package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire/jsonline"
)

const (
	// Starting a process takes milliseconds, so a tenth of defaultBatchSize drains a backlog six times more slowly.
	defaultBatchSize = 10_000
	// A batch ends with the message that takes it past maxExecBatchBytes, or batchLinger after its first one.
	maxExecBatchBytes = 4 << 20
	batchLinger       = 10 * time.Millisecond

	// exitTemporaryFailure is EX_TEMPFAIL of sysexits.h. Outside a group, its batch is repeated after a backoff.
	exitTemporaryFailure = 75
	minExecBackoff       = 100 * time.Millisecond
	maxExecBackoff       = 2 * time.Second

	checkpointInterval = time.Second
)

var (
	errBatchEnded     = errors.New("the batch is complete")
	errRetryRequested = errors.New("the command has asked for its batch again")
)

// batchExecutor runs the command of --exec for each batch of a source's messages. A source's cursor
// covers a batch only after the command has exited with code 0.
type batchExecutor struct {
	options     *subOptions
	stop        context.CancelCauseFunc
	diagnostics io.Writer
	// takenCount counts the messages that sources have taken or tried to take, for --count.
	takenCount, acknowledgedCount atomic.Int64

	// mutex serializes the runs of the command, and guards the remaining fields.
	mutex     sync.Mutex
	output    io.Writer
	hasFailed bool
}

// execSource is a subscribed messageSource.
type execSource struct {
	*messageSource
	acknowledgedCursor atomic.Pointer[client.Cursor]
}

func (s *execSource) acknowledge() { s.acknowledgedCursor.Store(new(s.subscription.Cursor())) }

func (s *execSource) saveCheckpoint(ctx context.Context) error {
	return s.subscription.SaveCheckpointAt(subscription.WithForwardSave(ctx), *s.acknowledgedCursor.Load())
}

// runExec runs batches until ctx ends, lets the running one finish, and records how far each filter got.
func (o *subOptions) runExec(ctx context.Context, command *cobra.Command, stop context.CancelCauseFunc, conn *client.Conn, sources []*messageSource) error {
	e := &batchExecutor{options: o, stop: stop, output: command.OutOrStdout(), diagnostics: command.ErrOrStderr()}
	execSources, errs := make([]execSource, len(sources)), make([]error, len(sources))
	var group sync.WaitGroup
	for index := range execSources {
		source := &execSources[index]
		source.messageSource = sources[index]
		group.Go(func() {
			subscription, err := source.openSubscription(ctx, conn)
			if err != nil {
				stop(err)
				return
			}
			source.subscription = subscription
			source.acknowledge()
			if o.checkpoint != "" {
				group.Go(func() { e.savePeriodically(ctx, source) })
			}
			errs[index] = e.runBatches(ctx, source)
		})
	}
	group.Wait()
	return errors.Join(cmp.Or(errs...), e.recordCursors(context.WithoutCancel(ctx), execSources))
}

// runBatches returns an error if the command or stdout fails.
func (e *batchExecutor) runBatches(ctx context.Context, source *execSource) (err error) {
	defer func() {
		if err != nil {
			e.stop(err)
		}
	}()
	if err := e.printRecord(jsonline.NewSubscribed(source.topic, source.subscription.StartPosition())); err != nil {
		return err
	}
	var batch []byte
	for ctx.Err() == nil && !e.isCountTaken() {
		var messageCount int64
		var oldest time.Time
		batch, messageCount, oldest = e.collectBatch(ctx, source, batch[:0])
		finishBatch := source.subscription.ReportBatch(oldest, int(messageCount))
		isAcknowledged, err := e.runCommandWithRetries(ctx, source, batch, messageCount)
		finishBatch()
		if !isAcknowledged {
			return err
		}
		source.acknowledge()
		if count := e.acknowledgedCount.Add(messageCount); e.options.count > 0 && count == e.options.count {
			e.stop(errCountReached)
		}
	}
	return nil
}

func (e *batchExecutor) isCountTaken() bool {
	return e.options.count > 0 && e.takenCount.Load() >= e.options.count
}

// collectBatch appends lines to batch. Afterwards the subscription's cursor covers exactly those. oldest is
// the earliest timestamp among them.
func (e *batchExecutor) collectBatch(
	ctx context.Context, source *execSource, batch []byte,
) (_ []byte, messageCount int64, oldest time.Time) {
	// A full batch ends the loop through its context, because a cursor does not cover the item at a break.
	ctx, endBatch := context.WithCancelCause(ctx)
	defer endBatch(nil)
	// An empty batch ends too, since the cursor also moves past messages that the filter does not match.
	batchTimer := time.AfterFunc(checkpointInterval, func() { endBatch(errBatchEnded) })
	defer batchTimer.Stop()
	for message, err := range source.subscription.ReceiveMessages(ctx) {
		if len(batch) == 0 {
			batchTimer.Reset(batchLinger)
		}
		gap, isGap := errors.AsType[*client.GapError](err)
		switch {
		case isGap:
			output := bytes.NewBuffer(batch)
			_ = e.options.printGap(output, e.diagnostics, gap) // A Buffer does not fail.
			batch = output.Bytes()
		case errors.Is(err, errBatchEnded):
		case err != nil:
			e.stop(err)
		case e.options.count > 0 && e.takenCount.Add(1) > e.options.count:
			return batch, messageCount, oldest
		default:
			batch = e.options.appendLine(batch, &message)
			if messageCount == 0 || message.Timestamp.Before(oldest) {
				oldest = message.Timestamp
			}
			messageCount++
		}
		if messageCount == e.options.batchSize || len(batch) >= maxExecBatchBytes || e.isCountTaken() {
			endBatch(errBatchEnded)
		}
	}
	return batch, messageCount, oldest
}

func (e *batchExecutor) runCommandWithRetries(ctx context.Context, source *execSource, batch []byte, messageCount int64) (bool, error) {
	for failureCount := 0; ; failureCount++ {
		isAcknowledged, err := e.runCommand(ctx, source, batch, messageCount)
		if !errors.Is(err, errRetryRequested) {
			return isAcknowledged, err
		}
		select {
		case <-time.After(timer.ComputeBackoff(minExecBackoff, maxExecBackoff, failureCount, rand.Uint64())):
		case <-ctx.Done():
		}
	}
}

// runCommand starts no command once ctx has ended or another run has failed.
func (e *batchExecutor) runCommand(ctx context.Context, source *execSource, batch []byte, messageCount int64) (isAcknowledged bool, err error) {
	if len(batch) == 0 {
		return true, nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if ctx.Err() != nil || e.hasFailed {
		return false, nil
	}
	if err := e.options.runShellCommand(batch, e.output, e.diagnostics, 0); errors.Is(err, errRetryRequested) {
		return false, err
	} else if err != nil {
		e.hasFailed = true
		return false, fmt.Errorf("%w, so its batch of %d messages from %q is not acknowledged", err, messageCount, source.topic)
	}
	return true, nil
}

// runShellCommand takes 0 for no timeout.
func (o *subOptions) runShellCommand(input []byte, output, diagnostics io.Writer, timeout time.Duration) error {
	process := exec.Command("/bin/sh", "-c", o.exec)
	process.Stdin, process.Stdout, process.Stderr = bytes.NewReader(input), output, diagnostics
	// In its own process group the command does not get the terminal's SIGINT, after which it might exit
	// with code 0 in the middle of the batch.
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := runWithWatchdog(process, &o.sockets, timeout); process.ProcessState.ExitCode() == exitTemporaryFailure {
		return errRetryRequested
	} else if err != nil {
		return fmt.Errorf("--exec: %w", err)
	}
	return nil
}

func (e *batchExecutor) savePeriodically(ctx context.Context, source *execSource) {
	for {
		select {
		case <-time.After(checkpointInterval):
		case <-ctx.Done():
			return
		}
		if err := source.saveCheckpoint(subscription.WithPeriodicSave(ctx)); err != nil && ctx.Err() == nil {
			fmt.Fprintln(e.diagnostics, err)
		}
	}
}

// recordCursors saves the acknowledged cursor of each filter in its checkpoint, or else prints it.
func (e *batchExecutor) recordCursors(ctx context.Context, sources []execSource) error {
	var subscribed []*execSource
	for index := range sources {
		source := &sources[index]
		if e.options.checkpoint == "" {
			getCursor := func() client.Cursor { return *source.acknowledgedCursor.Load() }
			for _, record := range source.listCursorRecords(getCursor) {
				if err := e.printRecord(record); err != nil {
					return err
				}
			}
		} else if source.subscription != nil {
			subscribed = append(subscribed, source)
		}
	}
	return saveFinalCheckpoints(ctx, subscribed)
}

// printRecord prints only with --json, and between runs of the command.
func (e *batchExecutor) printRecord(record *jsonline.Notice) error {
	if !*e.options.json {
		return nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return printNotice(e.output, record)
}

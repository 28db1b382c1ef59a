package mqtt

import (
	"bytes"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// batchDelay puts a batch behind all timers of its instant.
	batchDelay = time.Millisecond
	// A batch takes no further command once it has maxBatchBytes.
	maxBatchBytes = 64 << 10
	// maxSpareBatchCount exceeds the batches that are usually unanswered.
	maxSpareBatchCount = 16
)

// recordBatch has the saves and pins of one shard that share a log entry.
type recordBatch struct {
	commands  wire.RecordBatch
	callbacks []func(answer result)
}

// batcher collects the commands of each shard for batchDelay.
type batcher struct {
	// open has the batch of each shard that takes further commands.
	open map[wire.ShardID]*recordBatch
	// spare has answered batches, since their growth would be most of a busy gateway's garbage.
	spare []*recordBatch
	// command is the argument of proposeInBatch, which would otherwise escape to the heap.
	command wire.RecordCommand
}

// proposeInBatch is proposeRecord for a wire.RecordSwap that can wait for others.
func (s *Server) proposeInBatch(shard wire.ShardID, command wire.RecordCommand, done func(answer result)) {
	command.Request = s.drawID()
	s.batches.command = command
	s.addToBatch(shard, &s.batches.command, done)
}

// addToBatch takes a command that wire.CommandRecordBatch permits.
func (s *Server) addToBatch(shard wire.ShardID, command wire.Command, done func(answer result)) {
	b := &s.batches
	batch := b.open[shard]
	if batch == nil || len(batch.commands) >= maxBatchBytes {
		batch = b.takeBatch()
		b.open[shard] = batch
		s.schedule(batchDelay, func() {
			delete(b.open, shard)
			s.proposeBatch(shard, batch)
		})
	}
	batch.commands, batch.callbacks = batch.commands.Add(command), append(batch.callbacks, done)
}

func (b *batcher) takeBatch() *recordBatch {
	last := len(b.spare) - 1
	if last < 0 {
		return new(recordBatch)
	}
	batch := b.spare[last]
	b.spare[last], b.spare = nil, b.spare[:last]
	return batch
}

func (b *batcher) releaseBatch(batch *recordBatch) {
	if len(b.spare) < maxSpareBatchCount && cap(batch.commands) <= maxBatchBytes {
		clear(batch.callbacks)
		batch.commands, batch.callbacks = batch.commands[:0], batch.callbacks[:0]
		b.spare = append(b.spare, batch)
	}
}

// proposeBatch proposes alone each command that the batch has not stored, which then gets the exact reason.
func (s *Server) proposeBatch(shard wire.ShardID, batch *recordBatch) {
	if len(batch.callbacks) == 1 {
		// It would gain nothing, and a failure would cost a second entry.
		s.settleBatch(shard, batch, result{status: wire.StatusInvalid})
		return
	}
	s.propose(shard, batch.commands, func(answer result) { s.settleBatch(shard, batch, answer) })
}

func (s *Server) settleBatch(shard wire.ShardID, batch *recordBatch, answer result) {
	versions, index := wire.NewReader(answer.value), 0
	for command := range batch.commands.All() {
		own, done := result{status: answer.status, position: versions.ReadPosition()}, batch.callbacks[index]
		if answer.isOutage() || (answer.isAcknowledged() && !own.position.IsZero()) {
			done(own)
		} else {
			s.propose(shard, bytes.Clone(command), done)
		}
		index++
	}
	s.batches.releaseBatch(batch)
}

package group

import "github.com/hivelane/hivelane/internal/wire"

// A re-created home shard cannot tell a new group from one that it has lost. So a group leaves an empty record, a
// witness, on the next few shards. One of those that is intact and has none proves that the group is new.
const (
	witnessCount  = 3
	witnessPrefix = "group/witness/"
)

func (k *groupKeys) makeWitnessKey() []byte { return []byte(witnessPrefix + k.id) }

// visitWitnesses sends commands to each shard of a witness, and then calls done with all answers.
func (o *operation) visitWitnesses(commands [][]byte, done func(answers []result)) {
	var answers []result
	for index := range witnessCount {
		for _, command := range commands {
			o.propose(wire.ShardID((int(o.shard)+1+index)%o.tier.shardCount), command, func(answer result) {
				if answers = append(answers, answer); len(answers) == witnessCount*len(commands) {
					done(answers)
				}
			})
		}
	}
}

func (o *operation) writeWitnesses(done func()) {
	write := wire.RecordCommand{
		Operation: wire.RecordPut, Key: o.makeWitnessKey(), TimeToLiveMillis: uint64(renewedLifetime.Milliseconds()),
	}
	setOwner(&write, o.principal)
	o.visitWitnesses([][]byte{write.Append(nil)}, func([]result) { done() })
}

func (o *operation) deleteWitnesses(done func()) {
	o.visitWitnesses([][]byte{buildRead(wire.RecordDelete, o.makeWitnessKey())}, func([]result) { done() })
}

// consultWitnesses passes whether the group is known to be new, or else to have existed. A lease is a witness too.
func (o *operation) consultWitnesses(done func(isNew, hasExisted bool)) {
	reads := [][]byte{buildRead(wire.RecordGetOrLoss, o.makeWitnessKey()), buildRead(wire.RecordGetOrLoss, o.leaseKey)}
	o.visitWitnesses(reads, func(answers []result) {
		hasIntactShard, hasExisted := false, false
		for _, answer := range answers {
			hasIntactShard = hasIntactShard || answer.isAbsent()
			hasExisted = hasExisted || (answer.status == wire.StatusAcknowledged && !answer.isAbsent())
		}
		done(hasIntactShard && !hasExisted, hasExisted)
	})
}

# Dead letters that last as long as their group

## Problem

A dead letter was a message on `dead-letter/NAME/TOPIC`, with the retention window of any other. In a run with a window of 15 s, a handler asked for a retry of three payments while other topics succeeded.
They were dead letters after 1.6 to 1.8 s, and gone 15 s later ([K6](bugs/bug-K6-valid-dead-letter.md)). That loses acknowledged messages without any failure of a node, unless an operator reacts within 10 minutes.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A longer retention for `dead-letter/#` | A shard's stream expires as a whole, and a rule can only shorten that |
| Retained messages | One per topic, and they compete with clients' retained messages |
| Keyed records with a lifetime of seven days | They share a shard's 64 MiB and 50,000 records with MQTT sessions, so a group with one topic could refuse phones. A fixed lifetime ends while the group still runs. A redelivery is a read, a publish and a deletion, between which a gateway can die |
| A store of its own on each shard | Chosen |

## Design

`internal/broker/deadletter` knows a group only by its ID. `internal/broker/topic/dead_letters.go` joins it to the log, snapshots, the digest, the inheritance and purges.

- **It is on the shard of the message.** A redelivery is one entry that appends the copy and marks the dead letter. It moves no payload over the network, and happens exactly once.
- **The store asks for the group's lifetime when its own estimate ends.** The first plan renewed the store at each write of a lease, which adds work to every record write. Now only `findGroupExpiry` and the
  eviction of a lease know which record stands for a group.
- **Repetitions.** The store has one dead letter per topic and position. That alone would let the next holder of a lease bring back one that an operator has removed. So the request is also remembered as a producer,
  for as long as the message can be stored. It includes the start of the series of failures, so a message that fails again after a seek is stored again.
- **An operation has a bound.** IDs increase, also across generations. A redelivery first reads the newest ID, so a copy that fails again is not redelivered without end, and a delayed discard removes nothing newer.
- **Two quotas.** A shard's 32 MiB bound its snapshot, but 1,024 of those exceed any broker. A subject's fair share is no bound either, since it reaches most of the memory and dead letters do not expire.
  So a leader also refuses them at 10% of its memory limit, or at 12% for a group's first one on a shard. They never use the reserve that admits sessions.
- **At a quota the message is retried,** if its handler had reported the failure. Waiting for an operator alone would keep the shard stopped after the dependency has recovered, until the messages behind it expire.
  A message that crashes its workers is not retried.
- **A purge** matches the message's topic or that of its notification, since operators used the latter to remove dead letters. A dead letter that is in transit during a purge of its message is dropped.
  Retention rules do not apply: they would bring the loss back for the topics with the shortest windows.

A notification that a second group gives up was logged and skipped, which was a loss too. It is now stored, and only gets no further notification.

## Dead letters of peer protocol 5

Those are only messages, and `redelivery_v5.go` redelivers or discards them while they are stored.
A stored one's notification has the header `dead-letter-stored`, so that it is neither copied nor counted twice.

## Redeliveries

The first design removed a dead letter in the entry that appended its copy, so the copy's expiry was a loss ([UNL-5](bugs/bug-UNL-5-redelivered-dead-letters-expire.md)).
Now the dead letter stays until the copy is acknowledged. These were compared by reasoning:

| Option | Result |
|---|---|
| Remove those whose copies the stored cursor has passed | A cursor also passes an expired copy, by a notice, and one that a seek skips. |
| Hold the cursor until the removal is applied | Each copy would wait for a second shard. The removal's loss only leaves a dead letter that an operator can see. |
| The acknowledging gateway removes it by the message's digest | Chosen. Late acknowledgments already name messages by that digest. |
| Mark it with the copy's offset | An offset says nothing after a shutdown, when the copy is in an archive. The mark is the copy's expiry in log time, which an inheritance shifts. |

Marked dead letters do not count toward their group's quota. Otherwise a group with one topic could never leave its limit: the copies wait behind the failing message, which waits for room.

## Two logs

With leases, a dead letter and the cursor that passed it were in one log. A coordinator moved the cursor to the group's home, and a power cut could then keep only the cursor ([COG-8](bugs/bug-COG-8-power-cut-drops-dead-letters.md)).
These were compared by reasoning:

| Option | Result |
|---|---|
| Answer the addition only once it is saved | A topic would wait up to 12 s for a disk, per dead letter. |
| After a loss, rewind the shard to its oldest recent dead letter | It needs one cursor, but repeats minutes of handled messages if that one had failed for long. |
| Keep the topic blocked in the stored progress for 20 s | Every handover would repeat its later messages. |
| List the recent dead letters in the progress, and add them again under a new generation | Chosen. The addition was idempotent already, and no handler is called. |

The list uses the elements of the blocked topics, with even keys, which no topic has. So the coordinator and its snapshots are unchanged.

## Limits

Messages that wait behind a refused dead letter expire like any backlog, with a gap notice.

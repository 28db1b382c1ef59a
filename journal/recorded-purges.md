# Purges in the catalog

**Problem.** A purge was only a log entry per shard. A replica that was cut off went on serving the messages, and as the only survivor it passed the purged retained messages to the next generation
([YCO-3b](bugs/bug-YCO-3b-isolated-replica-misses-a-purge.md)). One cut-off replica is within f. Saved state on disk would add one more kind of copy that misses log entries.

## Design

After the shards have committed a purge, the command records its filter and each shard's generation and log index in the catalog. Brokers get the record with their table.

| Holder that precedes the entry | What it does |
|---|---|
| A replica of a running group | Refuses the matching fetches, and all scans, until it has the entry |
| A fenced replica or an archive | Removes every match at once, retained messages included |
| A broker that the catalog cannot reach | Nothing. The other members omit it from the route while they have no link to it |

The catalog refuses the record if a shard's generation is fenced, replaced or still inheriting, and the command then purges that shard again. So a survivor always has the record before it answers an inheritance.

A broker reports one number, `PurgedVersion`: the table version through which all of its replicas and archives have applied each purge. The catalog deletes a record once every holder that is not gone has reported it.
For saved files, that number must also wait for the save, and a gone member with a file must count as a holder (`lacksPurge` in `control/purges.go`).

## Options

None was measured for speed, since a purge is rare.

| Option | Outcome |
|---|---|
| Members ask each other, as before | Needs a reachable member with the purge. It stays until `finalize`, as `purge_exchange_v5.go` |
| Record each shard's end offset | An offset says nothing about retained messages: a purge of those adds no byte to the stream. With the index, a state either has the purge or holds only older messages |
| Keep a record for one retention window | Retained messages outlive the window, and so does a broker's absence |
| A lease for reads, which `purge` waits out | Closes [YCO-3c](bugs/bug-YCO-3c-replica-cut-off-from-the-catalog.md), but stops every resume in an outage |
| Fail the command without all confirmations | A purge is the remedy for a repair without room, when a broker is down by definition. It warns instead |

**Size.** An entry takes 16 bytes in memory. At most 1,024 records with 65,536 entries are kept, and only while a broker is unreachable. A covering purge replaces earlier ones.

**A second way back.** A broker that had missed its own removal from a group archived its replica at the next re-creation, although no record was kept for it. Only a listed survivor keeps an archive now.

# A failed catalog disk

## Problem

The catalog's Raft node shares its process with replicas that exist only in memory. With writes failing on two of five brokers, one catalog
election ended both with `panic: failed to save current term`, and 306 of 1,000 acknowledged messages were gone. A truncated `log.db` panicked
at start, an empty one started as the old voter without its votes, and a full disk stopped repair without a log record.

Reading hashicorp/raft 1.7.2 and bbolt 1.3.5 found these paths:

| Path | Result |
|---|---|
| `setCurrentTerm` fails | Panic |
| `GetLog` fails in `NewRaft` or `processLogs`; an entry has an unknown type or an undecodable configuration | Panic |
| `StoreLogs` fails after a truncation | The last index stays too high, and the next commit index leads to the `GetLog` panic |
| A snapshot's metadata is undecodable | It is skipped, and the log has a hole |
| Bolt follows a damaged page number or count | Panic or SIGBUS; a cycle overflows the stack, which `recover` cannot catch |
| Bolt's latest meta page is damaged | It silently uses the previous transaction, so a vote is forgotten |
| A bit flips in a Bolt value | Nothing notices |
| A mapped page is not in the page cache and the disk hangs | The goroutine cannot be preempted, so the next garbage collection stops the process |

The last row is from the runtime's design; it was not reproduced.

## Options

| Option | Why not |
|---|---|
| `recover` around the Bolt store | Misses the library's own goroutines, the fatal errors and both silent cases. |
| The store in a child process | Contains every crash, but costs a process per broker and still misses the silent cases. |
| A log format of our own | The simplest, but a rollback needs the previous release to read the directory. |
| Return success after a failed write, with the connections cut | A leader would count itself toward a commit, and a single voter would commit. |
| A new voter after every failure | With all disks full for a minute, that discards the whole catalog. |

None of these was built. The choice is `internal/catalog/raftstore`:

- The memory holds the term, the vote, the log and the snapshot, so a read cannot fail. A write changes it only once it is durable.
- A failed write ends its goroutine with `runtime.Goexit`. The library's deferred answers are all refusals.
- The memory has everything that the voter has promised, so a repaired disk gets it all again under the same identity.
- At start, a bounds-checked parser reads the Bolt file, and a new one is written. Each transaction stores a checksum of the content under its
  own ID, so the previous release, which does not update it, causes no false alarm.
- The file is hashed before and after each transaction. Bolt thus sees only its own pages, and finds them in the page cache.

## Numbers

400 appends to each store in turn, on a machine with a load average of 27:

| Entry | Final file | raft-boltdb | raftstore |
|---|---|---|---|
| 4 KB | 2.5 MB | 1.7 ms | 3.1 ms |
| 40 KB | 17 MB | 2.0 ms | 6.8 ms |

No message waits for a catalog commit. The cost grows with the file, so the library now checks for a snapshot every 10 to 20 s instead of every 2 to 4 minutes.

With all five data directories on one full tmpfs, no shard became unavailable, and a broker restarted. The cluster was settled with five voters 5.6 s after
the space was freed.

## What failed

- The random damage test found that a flipped digit in a snapshot's `meta.json` gave a higher index, which passed for a snapshot written just before
  a crash. The index is now compared with the snapshot's name.
- The first version let `recover --catalog` run on a broker with a failed disk. It would make every broker abandon the catalog and then fail to store the new one.
- The log is a write too: the event loop logged straight to stderr. Records now pass through a bounded queue.

## The update to raft 1.8.0 and bbolt 1.5.1

Neither changes a format or a message. Three nodes of d4d5e483 were upgraded one at a time, all killed and rolled back, and all killed and started as a mixed cluster.
After 330 further changes, each had a snapshot, and each in turn lost its directory and caught up, as the old or the new release. In that one run, every stage became healthy and kept every retention rule.
raft-boltdb, which only the tests use, stays at 2.3.0: 2.3.1 imports a package that the go-metrics of raft 1.8.0 has removed.

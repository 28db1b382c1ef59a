# TOP-1b: a scan result, a heartbeat and a saved state can exceed their formats

- **State:** fixed
- **Test:** `TestScanOfTheSmallestMessagesOnTheLongestTopicFitsAFrame` and `TestLargestHeartbeatAndItsUpdateFitTheirFrames` in `internal/broker`, and `TestRecordAbove4GiBStatesItsLength` in `internal/broker/saved`
- **Change:** A saved state above 4 GiB has a longer length field. 9bf675b9 reports it as damaged, as it did its own.

A model found these after [TOP-1](bug-TOP-1-oversized-inherited-entry.md), by reading the encoders of variable size and testing the largest cases. None was shown on real processes.

| Encoder | Largest state | Effect in 9bf675b9 | Fix |
|---|---|---|---|
| A group's read of one topic | Empty messages on a topic of 1,024 bytes. The scan counted the stream's bytes, and each match repeats the name | The link ends, or the process if it reads from itself | A result ends at 1 MiB |
| A group's heartbeat | The report of 4,096 interrupted topics, a result of that size and all calls: 2 MB, against a limit of 1.1 MB | The same | A command may fill an `Append` frame |
| A record of a file | One shard's state above 4 GiB | The length wraps, and the next start finds the state damaged | The length takes 8 more bytes |

**These fit,** by tests: fetches, pages of retained messages, records, a group's creation on 16,384 shards, and its updates. By reading only: snapshots and archives travel in chunks, and the lists of spans, holds, rules and removed heads have limits below their formats.
The MQTT session record and the catalog's entries were not examined.

**A lead of TOP-1 holds.** An SDK producer with one unresolved publish keeps every run of its other topics. At 10,000 publishes/s to two topics, the producer's core and a shard built entries of 4.7 MB within the publish timeout. The fragments cover them like any other.

**A hazard.** Scan results have no request ID. A marker in place of an oversized one would give each later result to the wrong scan, so their size must stay bounded where they are built.

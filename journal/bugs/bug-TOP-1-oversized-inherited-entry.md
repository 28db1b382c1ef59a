# TOP-1: a large inherited entry makes brokers panic in a loop

- **State:** fixed
- **Test:** `TestEntryAboveTheLimitOfAFrameIsInherited` in `internal/broker`

TOP-2 is the same bug. An independent model tester found both on real processes.

**How it showed.** One MQTT publisher with counters sent 850 publishes/s to each of two topics (TOP-1), or a group had
27,000 postponed topics (TOP-2). After a shutdown and a start, each leader of that shard panicked on a local frame of
4.7 MB. The crashes re-created unrelated shards, and lost acknowledged messages.

**Cause.** A producer record or a group is one inherited entry, which has no size limit. A part ended only between
entries, and its frame has a limit of 4 MiB. Above 16 MiB, `wire.EndFrame` also truncated the size to 24 bits.

**Fix.**

- A part above 1 MiB travels in fragments, each a reply and a log entry of its own. The source caches the encoded part.
  The heir collects the fragments in its replicated state, which a snapshot includes, and applies them with the last.
  Files are unchanged, so those of 9bf675b9 load.
- `EndFrame` replaces a frame above the limit with a marker, which the receiver logs. The link and the process continue.
- Fragments need version 7. Before `finalize`, an entry of up to 4 MiB goes whole, as in 9bf675b9. A larger one makes
  only its shard wait, with an error in the leader's log, and the shard continues within 10 s of `finalize`.
  To skip the entry instead would have lost a group's progress.
- A link to a 9bf675b9 node accepts frames of up to 16 MiB, so that its oversized reply ends no link. A source does not
  answer a 9bf675b9 leader whose part is oversized.

**Cost.** While a part is in fragments, its source and each heir hold its encoding once more.

**Limit.** A 9bf675b9 source truncates the size of an entry above 16 MiB. That ends its link once, and the heir lacks the
entry. It takes a loss beyond f, or a shutdown, in the middle of the rolling upgrade, and no upgraded survivor with the
same state, which the leader prefers.

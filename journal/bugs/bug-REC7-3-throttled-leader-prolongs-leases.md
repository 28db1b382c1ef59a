# REC7-3: a throttled leader prolonged the leases of its shards

- **State:** fixed
- **Test:** `TestThrottledLeaderProlongsNoLease` in `internal/gateway/mqtt`

An independent model tester let a host run for 50 ms after each stop of 150 ms. Leases of 10 s lasted up to 33 s, although no shard had an outage.

**Cause.** Log time omitted every stall above 50 ms, and never caught up. Such stalls cause no failover.

**Fix.** Log time omits only the pauses of at least 600 ms, in which clients and leaderships move. An archive's age follows the same clock.

**Cost.** A shorter pause now counts toward every lifetime of a shard, as it does in real time.

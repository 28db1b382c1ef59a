# REC-1: a will was stamped in the past after an outage, and expired at once

- **State:** fixed
- **Test:** `TestWillAfterAnOutageHasItsFullMessageExpiry` in `internal/gateway/mqtt`
- **Change:** A will has the time of its publish, so its Message Expiry Interval starts then, also after an outage. It needs `finalize`, and applies to connections from then on. A shard with wills appends one more entry after a pause of its leader.

Found by an independent model tester: 22 of 30 wills with an expiry of 10 s arrived, after two brokers had paused for 12 s.

## Cause

The timestamp was that of the CONNECT plus the log time since, which stands still without a leader and in a leader's pause.

## Fix

The leader of a shard with wills puts its wall clock into the log (`CommandSetWallClock`): as its first entry, and before any entry at which the two clocks
have drifted by 100 ms. The shard stamps a will with that time, and the snapshot has it.

A fresh timestamp in each renewal was rejected. It misses an outage during the delay, and any after the gateway's death.

## Results

`will_expires_after_outage.py` and its control exit with 0.

# REC-2: after an outage, a will followed the next connection's messages

- **State:** fixed
- **Test:** `TestWillPrecedesTheNextSessionAfterAnOutage` in `internal/gateway/mqtt`
- **Change:** A will precedes the client's next messages even if its shard was unavailable for longer than the session's record lasts. A connection that closes in such an outage keeps its record for `--max-session-expiry`. A persistent session and a dead gateway's wills need `finalize`.

Found by an independent model tester: 8 of 40 connected clients stayed `offline` after an outage of 22 s.

## Cause

The session's record has the only reference to the will. It expired by its own shard's log time, while that of the will's shard stood still.

## Fix

- A connection that cannot settle its will keeps the record for the longest session expiry. A failed handshake does not, so an outage adds no records.
- A will names its session by a hash, and its producer. The creation of a will publishes the shard's earlier ones of that session with another producer. That needs no
  reference, so it covers a dead gateway and an outage of any length, if the next connection has a will on that shard.

A will key that derives from the client ID was rejected: every late renewal or cancellation would then need a token to spare the next connection's will.

## Results

`will_follows_reconnect.py` and its control exit with 0.

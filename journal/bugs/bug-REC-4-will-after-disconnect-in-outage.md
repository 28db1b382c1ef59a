# REC-4: a will followed a DISCONNECT if its shard was unavailable for over 2 minutes

- **State:** fixed
- **Test:** `TestDisconnectInALongOutageCancelsTheWill` in `internal/gateway/mqtt`
- **Change:** A gateway repeats a will's cancellation until the shard answers. It works before `finalize`.

Found by an independent model tester: 8 wills for 30 normal DISCONNECTs, after an outage of 125 s.

## Cause

The cancellation gave up after 2 minutes of real time, while the will's lease stood still with its shard's log time.

## Fix

After that time the connection is released, and the cancellation alone is repeated each second. The same holds for a refused handshake. A will whose creation had no
effect needs no cancellation, so an outage adds no such work. If the gateway exits during the outage, only the client's next connection can still cancel the will.

## Results

`will_after_disconnect_in_outage.py` and its control exit with 0.

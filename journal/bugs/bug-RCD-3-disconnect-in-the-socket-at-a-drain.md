# RCD-3: a drain published the will of a client whose DISCONNECT was in its socket

- **State:** fixed
- **Test:** `TestDrainStoresThePublishesBeforeADisconnect` in `internal/gateway/mqtt`
- **Change:** A gateway that drains or moves its clients reads a connection with a will for 25 ms more, so that a DISCONNECT in its socket takes effect.

Found by an independent model tester: up to 229 wills for 3,000 DISCONNECTs.

**Cause.** The close searched only a connection with a packet that had been read and waited.

**Fix.** As at a takeover, the connection is read normally for 20 ms, and the search follows.

**Scripts.** `rcd3_will_after_disconnect_at_drain.py` and its control hold.

# VMQ-1: after a gap, libmosquitto delivers an old QoS 2 message in place of a new one

- **State:** fixed
- **Test:** `TestNoCopyOfARepeatedQoS2DeliveryOutlivesItsRelease` in `internal/gateway/mqtt`
- **Change:** None for users: an attempt to fix K12 caused it, and was undone before any release.

Found by an independent model tester. An attempt to fix [K12](bug-K12-repeats-by-client-libraries.md) left a copy in the client and listed its identifier in the session. The next session used that identifier again, and one of its 33,200 messages was replaced.
Keeping the list across a gap would not cover an expired record, so the gateway again frees each copy with a PUBREL.

`libmosquitto_stale_copy.py` and its control hold.

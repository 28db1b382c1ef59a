# VMQ-5: `mosquitto_sub -V 5 -q 2` exits with a protocol error after four broken connections

- **State:** fixed
- **Test:** `TestNoCopyOfARepeatedQoS2DeliveryOutlivesItsRelease` in `internal/gateway/mqtt`
- **Change:** None for users: an attempt to fix K12 caused it, and was undone before any release.

Found by an independent model tester. The copies of [VMQ-1](bug-VMQ-1-stale-copy-after-a-gap.md) also counted against libmosquitto's Receive Maximum of 20. It has the same fix.

`libmosquitto_receive_maximum.py` and its control hold, with its default plan and with `PLAN=11g110`.

# RCD-5b: a close during an outage of the session's shard acted like a gateway's death

- **State:** fixed
- **Test:** `TestFinalSaveFollowsAnOutageOfTheSessionsShard`, `TestFinalSaveOfAMovedClientFollowsTheIsolation` in `internal/gateway/mqtt`
- **Change:** If an MQTT connection ends while its session's shard has no leader, the gateway saves the session when the shard returns, so the resume repeats no QoS 0 message and keeps its packet identifiers.

An independent model tester suspected it from the code, and it was reproduced in the simulator with an outage of 20 s.

**Cause.** The final save was given up after 5 s, so the session resumed from its last periodic one.

**Fix** (`late_save.go`). The gateway keeps the closed connection until the shard has a leader, and saves it then, within the time for which a takeover waits. A gateway that exits first counts as dead
([K16](bug-K16-repeated-deliveries.md)), and so does one that has moved its clients and reaches no leader within the session's lease of 150 s.

**Scripts.** `final_save_in_outage.py` (XMQ-4) failed while the fix left out moved clients. It and its control now hold.

# XMQ-4: a moved client's session was not saved after an outage

- **State:** fixed
- **Test:** `TestFinalSaveOfAMovedClientFollowsTheIsolation` in `internal/gateway/mqtt`
- **Change:** None: the entry of RCD-5b covers it.

Found by an independent model tester, as the rest of [RCD-5b](bug-RCD-5b-final-save-fails-in-an-outage.md). Two of three brokers paused for 12 s, and 6 to 10 of 10 resumed sessions got their QoS 0 messages again.

**Cause.** With three brokers, a shard's outage also makes a gateway count itself as isolated and move its clients. The late save left out every moved client.

**Fix.** It leaves one out only once the session's lease has passed, since a later save would prolong the session.

**Scripts.** `final_save_in_outage.py` and its control hold.

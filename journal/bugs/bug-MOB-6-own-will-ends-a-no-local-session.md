# MOB-6: a phone's own will ends its session

- **State:** fixed
- **Test:** `TestExpiredOwnWillEndsNoSessionWithNoLocal`, `TestExpiredLastPublishToTheWillTopicEndsNoSessionWithNoLocal` and `TestOwnWillHidesNoMessageOfAnotherClient` in `internal/gateway/mqtt`

An independent model tester subscribed to `driver/7/#` with No Local, and had a will on `driver/7/status`. The session ended after an absence of one window, although it had missed nothing. A last `offline` before a DISCONNECT had the same effect.

**Cause.** No Local is applied at the delivery. Once a message has expired, its shard knows only its topic.

**Fix.** The closed connection waits for its will, reads that shard for 2 s, and saves the cursors after its own messages (`gateway/mqtt/own_will.go`). The save is conditional, and has the session's remaining expiry.
That had been rejected because a late save would prolong the session, but the shard returns the record's age.

**Cost.** Only for a persistent session whose No Local subscription matches its will. Its closed connection stays in memory until the will's delay has ended, with one log entry per 30 s, and ends with a read and a save.
[MOB-6b](bug-MOB-6b-own-message-without-a-gateway.md) has what remains.

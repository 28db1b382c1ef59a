# MOB-6: a phone's own will ends its session

- **State:** open
- **Test:** `TestExpiredOwnWillEndsNoSessionWithNoLocal` in `internal/gateway/mqtt`
- **Known issue:** If a client's own will matches its No Local subscription and leaves the retention window while the client is away, the session gets a gap although it has missed nothing. Put the will on a topic outside the client's own subscriptions.

An independent model tester subscribed to `driver/7/#` with No Local, and had a will on `driver/7/status`. The session ended after an absence of one window, although it had missed nothing.

**Cause.** No Local is applied at the delivery. Once a message has expired, its shard knows only its topic.

Three fixes were examined, and none was built.

| Option | Why not |
|---|---|
| Leave the will's topic out of the gap | Another publisher's message on it would be lost without a notice |
| The closed connection reads on until its will has passed | It covers no dead gateway, and a save after the will's delay would prolong the session |
| The shard keeps each will's position for the session's expiry | That suffices for an exact topic. A filter also needs a proof that nothing else matched, and its pin has one offset for all sessions |

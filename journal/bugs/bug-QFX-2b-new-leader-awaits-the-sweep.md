# QFX-2b: a new leader published a banned subject's wills before its first sweep

- **State:** fixed
- **Test:** `TestBanInAnOutageCancelsTheWillsThatFallDueAfterIt` in `internal/broker`
- **Change:** A shard's new leader cancels the wills of banned subjects at once, and up to 2,048 at a time instead of 256.

Found by a developer in the trace of [QFX-2](bug-QFX-2-will-precedes-the-bans-sweep.md). Wills that fell due just after an outage were published, seconds after the ban.

**Cause.** Only the sweep cancelled them, which visits a shard every 0.5 s. The log time continues at the election.

**Fix** (`banned_wills.go`). The cancellations directly follow the leader's first entry. In one run each with two paused broker processes, 0 of 300 wills followed the ban, against 2 before.

**Cost.** While any subject is banned, a broker reads a shard's records during its first election after a change of the bans, instead of up to 0.5 s later.

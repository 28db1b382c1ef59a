# ADM-5b: a purge request stays valid for up to 10 s after its command has ended early

- **State:** open
- **Test:** `TestDelayedPurgeRequestKeepsTheDeadlineOfItsCommand` in `internal/node/admin`
- **Known issue:** If `purge` stops waiting for a broker early, because it is interrupted, its node dies or their connection is reset, a delayed request can remove messages of the next 10 s.

What remains of [ADM-5](bug-ADM-5-late-purge-removes-newer-messages.md). An independent model tester found it by reading, and it was not run on real processes.

**Untried.** A command with an unanswered request could wait for that ticket's expiry before it succeeds. One that has died cannot.

# ADM-5b: a purge request stayed valid for up to 10 s after its command had ended

- **State:** fixed
- **Test:** `TestPurgeOutlastsTheTicketOfAnUnansweredRequest` and `TestDelayedPurgeRequestKeepsTheDeadlineOfItsCommand` in `internal/node/admin`
- **Change:** No upgraded broker starts a part of a purge after the node has reported its outcome. If a broker fails during a purge, the command takes up to 10 s longer.

What remained of [ADM-5](bug-ADM-5-late-purge-removes-newer-messages.md). An independent model tester found it by reading, and it was not run on real processes.

**Cause.** A ticket was valid for 10 s and for any number of requests. A command ended earlier if a connection was reset, or if a direct call replaced a relay's delayed one.

**Fix.** A ticket is valid for one request. A command with an unanswered request waits for that ticket's expiry before it succeeds or fails.

A command that is interrupted, or loses its node, has no outcome, and its requests can still run for 10 s. A broker cannot tell such a request from one whose caller still waits, so that holds for any remote call.

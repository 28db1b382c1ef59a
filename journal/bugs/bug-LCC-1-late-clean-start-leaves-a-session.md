# LCC-1: a late Clean Start left an empty session, which the client then resumed

- **State:** fixed
- **Test:** `TestLateCleanStartLeavesNoSessionToResume` in `internal/gateway/mqtt`

Found by MQTT seed 704657, in [an independent test](../independent-phone-test.md). A CONNECT with Clean Start waited in a
paused gateway, while its client had a session elsewhere, which then expired.

**Cause.** The first claim assumes that there is no record, and the CONNECT's age was checked only after that write. The
refused connection released a resumable session. The client's next one got Session Present = 1, did not subscribe, and
received nothing.

**Fix** (`takeover.go`). The age is also checked before the first claim. If the CONNECT becomes too old during that write,
its release marks the session as ended. A gateway that dies between those two writes still leaves the empty session.

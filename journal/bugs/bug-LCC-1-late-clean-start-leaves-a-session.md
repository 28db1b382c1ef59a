# LCC-1: a late Clean Start left an empty session, which the client then resumed

- **State:** fixed
- **Test:** `TestLateCleanStartLeavesNoSessionToResume` in `internal/gateway/mqtt`

Found by MQTT seed 704657, in [an independent test](../independent-phone-test.md). A CONNECT with Clean Start waited in a
paused gateway, while its client had a session elsewhere, which then expired.

**Cause.** The first claim assumes that there is no record, and the CONNECT's age was checked only after that write. The
refused connection released a resumable session. The client's next one got Session Present = 1, did not subscribe, and
received nothing.

**Fix** (`takeover.go`). The age is also checked before the first claim. A Clean Start creates a persistent session as
an ended one, which nobody can resume. If the age is still valid after that write, a second one makes the session
resumable, before the CONNACK. That one is conditional on the created version, so it cannot follow a later session. It
costs one round trip to the shard, only for a Clean Start with an expiry that finds no record.

**Tried first:** marking the session as ended in the release of the refused connection. The wrong answer remained if the
gateway died before the release, or if the claim's answer was lost with its link. The test of that fix paused the
gateway before it had sent the claim, and so missed both.

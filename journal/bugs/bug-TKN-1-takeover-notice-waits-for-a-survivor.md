# TKN-1: a takeover notice waited for an unreachable survivor

- **State:** fixed
- **Test:** `TestTakeoverDoesNotWaitForAnUnreachableSurvivor` in `internal/gateway/mqtt`

Found by MQTT seed 700226, in [an independent test](../independent-phone-test.md). The replaced connection closed 2.4 s
after its successor's CONNACK, and the notices arrived 59 s after the re-creation.

**Cause.** A gateway read its notice topic from the earliest message, like any subscriber, and so waited for the archives.

**Fix.** The notices' subscriber has `egress.SkipArchives`: once the new generation's feed is open, its
cursor moves to the start of that. It skips a notice that was stored before the re-creation and not yet delivered. That
connection learns of the takeover by its next write, as after any lost notice.

# HIST-3: `WithLatest` starts with a message that is not the newest

- **State:** fixed
- **Test:** `TestLatestIsTheNewestAcknowledgedMessageWhileTheFeedLags` in `internal/gateway`
- **Change:** `WithLatest` and `sub --latest` start no earlier than the newest message that was acknowledged before the call, with any SDK. Each such subscribe costs one log entry.

It was found by an independent model tester: while a host was cut off, subscriptions began up to 5 messages before the newest acknowledged one.

**Cause.** Egress took the head of its open feed, which can lag. So can the head of a new feed's replica.

**Fix.** The native protocol reads the topic's head through the log, as an MQTT SUBSCRIBE does, and then subscribes before that message (`native/latest.go`). While the shard has no leader, it answers with a transient status, and the SDK asks again.

**Elsewhere.** `WithRetained` and MQTT wildcards can begin with a replaced retained message if their first page is late. Its replacement follows before the end marker, as the manual says, so they are unchanged.

**Scripts.** `latest_is_stale.sh` and its control exit with 0.

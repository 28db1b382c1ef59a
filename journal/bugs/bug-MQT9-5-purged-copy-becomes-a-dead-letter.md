# MQT9-5: a purged message returned as a dead letter and a notification

- **State:** fixed
- **Test:** `TestPurgedRetryBecomesNoDeadLetter`, `TestPurgeThatOvertakesTheDeadLetterOfACopyPreventsItsNotification` and `TestCopyOfAnAcknowledgedMessageBecomesNoDeadLetterOfADeletedGroup` in `internal/gateway/group`, `TestPurgeErasesTheCopiesOfAcknowledgedMessages` in `internal/gateway/mqtt`

An independent model tester purged a topic while an MQTT member had a retry of its message, and ended that call near the expiry. The payload was published as a notification in 12 of 12 cases. It came with 65f8f10f.

**Cause.** A purge did not visit the copies that a gateway keeps of such deliveries, nor those of [CLI9-9](bug-CLI9-9-retry-request-after-its-puback.md). The shard omits the dead letter only while it has the purge's rule, and acknowledges it, so the notification followed in any case.

**Fix** (`gateway/group/kept_retry.go`). A purge erases the content of both kinds of copy, and ends the operation that is storing one. A late retry request for an erased copy has no effect. A notification needs an acknowledged addition: a refusal already ended the operation, but a conflict did not.

A seek and a deletion need a group without members, and the copies end with their member. Only a member that its home no longer lists, as after a pause of its gateway, can outlast a deletion. It now stores a copy only if the group exists. A seek keeps dead letters, so it needs no check.

**Cost.** Each batch of purge frames visits the deliveries in flight and the copies of the gateway's MQTT members.

# UNL-31: copies of a message outlive its purge

- **State:** open
- **Test:** `TestPurgeRemovesTheNotificationOfADeadLetter` in `internal/catalog/processtest`
- **Known issue:** `purge` leaves the copies of a payload in notifications under `dead-letter/`, which need a purge of their own, and in pending wills. Message files can keep its bytes for up to a window.

An independent model tester purged a message that had become a dead letter, and read its payload in the notification.

**Cause.** A purge removes what is stored under the matching topics. A notification has another topic, and wills and sessions are records. The test runs the notification.

**Untried.** `purge` could repeat itself for `dead-letter/+/FILTER`, and cancel the wills of the matching topics.

The report also named purged bytes in message files, which may stay for a window but were gone after 25 s in the tester's run. A restored backup has the purges and bans of its time, by design.

# LOG-3: in a failover, a reconnect published the will after a DISCONNECT

- **State:** fixed
- **Test:** `TestDisconnectBehindAWaitingPublishCancelsTheWillAtATakeover` in `internal/gateway/mqtt`
- **Change:** See SES-7.

Found by an independent model tester. The DISCONNECT was unread behind a publish that waited for a SUBSCRIBE. It has the cause and the fix of [SES-7](bug-SES-7-disconnect-behind-waiting-publish.md).

**Scripts.** `log3_will_after_queued_disconnect.py` and its control hold.

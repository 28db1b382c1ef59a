# VSE-3: the session expiry of an unread DISCONNECT was ignored

- **State:** fixed
- **Test:** `TestDisconnectBehindAWaitingPublishTakesEffectAtAnyClose` in `internal/gateway/mqtt`
- **Change:** The Session Expiry Interval of a DISCONNECT takes effect even if that packet waits behind a publish; see VSE-2.

Found by an independent model tester. After a DISCONNECT with an expiry of 0, 9 of 40 clients had Session Present = 1.

The search of [SES-7](bug-SES-7-disconnect-behind-waiting-publish.md) only discarded the will, and did not run without one. Since [VSE-2](bug-VSE-2-unread-disconnect-at-any-close.md), it handles the packet as any other DISCONNECT.

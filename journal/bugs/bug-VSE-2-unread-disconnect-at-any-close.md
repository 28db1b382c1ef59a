# VSE-2: a will followed an unread DISCONNECT at a drain or a publish timeout

- **State:** fixed
- **Test:** `TestDisconnectBehindAWaitingPublishTakesEffectAtAnyClose` in `internal/gateway/mqtt`
- **Change:** A gateway that closes a connection with unread packets first looks for a DISCONNECT among them, for 5 to 70 ms, unless it closes it to free memory.

Found by an independent model tester. Up to 26 of 40 clients had a will.

**Cause.** Only a takeover had the search of [SES-7](bug-SES-7-disconnect-behind-waiting-publish.md).

**Fix.** It is now part of the close itself (`gateway.CloseDelayer`). The connection counts as closed at once, and only its socket stays.

**Scripts.** `disconnect_behind_publish.py` holds in each case, as do its controls.

# SES-13: a session that its DISCONNECT had ended returned after an outage

- **State:** fixed
- **Test:** `TestDisconnectInAnOutageEndsItsSession` in `internal/gateway/mqtt`
- **Change:** The Session Expiry Interval of a DISCONNECT takes effect even if the session's shard is unavailable at that time; see SES-10.

Found by an independent model tester. After a pause of 8 s, up to 15 of 40 clients had Session Present = 1.

**Cause.** The final save was tried once, for 5 s.

**Fix.** It is repeated as in [SES-10](bug-SES-10-reconnect-publishes-will-after-outage.md), whether the DISCONNECT has shortened the expiry or extended it. Any other final save that fails has the effect of a gateway's death.

**Scripts.** `final_save_not_repeated.py` and its control hold.

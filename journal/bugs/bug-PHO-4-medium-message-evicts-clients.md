# PHO-4: a message of 30 kB closed the clients that were behind on a wildcard

- **State:** fixed
- **Test:** `TestMediumTopicMessageBehindWildcardsEvictsNobody` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester. One message on a common topic closed about 1,285 of 6,000 clients.

**Cause.** The backlogs shared one copy, but the gateway's buffers were charged for it once per connection.

**Fix.** That of [PHO-1](bug-PHO-1-qos2-fan-out-exceeds-memory.md), which charges the copy once.

**Scripts.** `medium_message_evicts_clients.py` and its control hold.

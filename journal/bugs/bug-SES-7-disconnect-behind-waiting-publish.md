# SES-7: a will followed a DISCONNECT that was unread behind a waiting publish

- **State:** fixed
- **Test:** `TestDisconnectBehindAWaitingPublishCancelsTheWillAtATakeover` in `internal/gateway/mqtt`
- **Change:** A connection that is replaced looks for a DISCONNECT among its unread packets before its will is published. The takeover of a connection with a will takes 5 ms longer, and up to 70 ms while its packets keep arriving.

Found by an independent model tester. During a failover, 9 of 40 clients had a will although they had sent a DISCONNECT before they reconnected.

**Cause.** A publish that waits stops the connection's reads, and the takeover closed it after 20 ms. [REC-7](bug-REC-7-named-and-plain-publishes.md) had added such a wait; a rate limit and a full buffer always had it.

**Fix** (`unread_packets.go`). Before that close, the connection skips its remaining packets, which the close would drop anyway, and acts on a DISCONNECT among them.

**Scripts.** `will_behind_waiting_publish.py` and its control hold.

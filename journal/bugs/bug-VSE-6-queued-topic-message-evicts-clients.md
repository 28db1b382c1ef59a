# VSE-6: one large message closed the clients that were behind on a wildcard

- **State:** fixed
- **Test:** `TestLargeTopicMessageBehindWildcardsEvictsAndStarvesNobody` in `internal/gateway/mqtt`
- **Change:** None: no release had this bug.

Found by an independent model tester. A message of 1 MB on a common topic closed 284 of 600 clients.

**Cause.** The share of [MQTT-14](bug-MQTT-14-wildcard-starves-subscriptions.md) admitted a topic's message of any size, and charged it to each connection.

**Fix.** It is queued only while the gateway has spare memory. Otherwise it waits behind its cursor, and the connection's wildcards wait until the backlog is empty.

That wait was too short; see [VSE-6b](bug-VSE-6b-large-message-starves.md).

**Scripts.** `topic_backlog_evicts_clients.py` and its control hold.

# DSN-3: a host that had not joined held its clients without an answer

- **State:** fixed
- **Test:** `TestHostThatHasNotJoinedClosesItsClients` in `internal/node`

Found by an independent model reviewer, and in a tester's record as RCK-7 (earlier U2). The client ports listen from the start, and nothing accepted until the node had joined and
read its files. An MQTT client waited for as long as that took, instead of trying another host.

From 1 s after its start until its event loop runs, a node closes each waiting connection, unless a sibling serves the port. The first second lets a client that is started
together with a healthy host connect at its first attempt.

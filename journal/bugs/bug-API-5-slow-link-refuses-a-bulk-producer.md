# API-5: A bulk producer on a slow link loses messages

- **State:** fixed
- **Test:** `TestBurstOnASlowLinkIsAcknowledged` in `internal/sdk/producer`

An independent model tester found it. An idle cluster refused 32% of `hivelane pub < file` at 12 Mbit/s.

The buffer accepts 16 MiB before any rate is known, and each publish's timeout ran from then on. Until its first attempt,
the timeout of a publish now restarts at each acknowledgment. That stops while its own topic fails, so other topics do
not prolong it (`TestOtherTopicsDoNotProlongTheTimeoutOfAFailingOne`). A growing backlog is shed as before.

A small first buffer was rejected: it would block a service during a failover just after its start.

Cost: the outcome of a publish in a backlog can come later than the timeout. A context still bounds the wait.

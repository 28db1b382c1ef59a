# K57: `hivelane verify` passed beside diverging replicas

- **State:** fixed
- **Test:** `TestReplicasAgreeOnWillsAfterARestart` in `internal/testing/verify`; `TestWillsAreChecked` in `internal/testing/history`
- **Change:** `hivelane verify` also leaves wills and checks that each arrives once, publishes expiring retained messages, keeps wildcard sessions, and compares what all gateways deliver. `--will-clients 0` turns that off.

From the project's earlier records, and from an independent model tester's finding of CORE-1, which `verify` could not have seen: its load had no will, no expiring retained message and no wildcard session.

Four MQTT clients now keep connecting with a delayed will and closing their sockets. The checker requires each accepted will at exactly one position. On the same topics and shards, two persistent wildcard sessions
publish messages and expiring retained ones. Every gateway has its own subscriptions to those topics.

A client cannot choose a replica. With `--hosts` and several cores, each gateway reads from its own host's, so all are compared. With separate gateways, the source changes only with the faults.

Against the released build, the new test found two messages at one position in 1 of 6 runs of 12 s with one restart. On this build it passed 4 of 4, and `verify --hosts 3` passed a minute of random faults.

This file covers only `verify`. The long runs that K57 also names are repeated after the round's last fix.

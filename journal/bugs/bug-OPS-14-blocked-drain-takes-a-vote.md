# OPS-14: a drain that could not finish left two catalog voters

- **State:** fixed
- **Test:** `TestDrainingBrokerKeepsTheThirdVoteWhileItHasReplicas` in `internal/catalog/control`
- **Change:** None: no release had this bug.

A lead of an independent model tester. The fix of [OPS-8](bug-OPS-8-drained-voter-takes-catalog.md) had caused it.

One of four hosts was down, and another was drained. That one had to keep its replicas, but lost its vote. The loss of one more directory then ended the catalog's majority.

With fewer than three other voters, a broker now loses its vote only once it has no replica.

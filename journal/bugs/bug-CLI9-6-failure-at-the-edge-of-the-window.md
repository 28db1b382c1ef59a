# CLI9-6: after one failure at the edge of the window, a topic made no more dead letters

- **State:** fixed
- **Test:** `TestMessagesThatFailAtTheEdgeOfTheWindowBecomeDeadLetters` in `internal/gateway/group`

An independent model tester let a worker return after 1.2 windows, and fail on every message of a busy topic. None of 112 due messages became a dead letter.

**Cause.** A first failure at an age above the retention passed for a wrong timestamp, so the message was never given up. But a message outlasts its retention by up to 10%.
It blocked its topic until its removal, by when its successor had that age too.

**Fix.** Such a message is given up at once. Only an age of over 9/8 of the retention counts as a wrong timestamp, and [the age then counts from the first failure](bug-GRP7-6e-failed-messages-outlast-their-gateway.md).

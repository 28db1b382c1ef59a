# ZGR-4: late saves idle a handler

- **State:** fixed
- **Test:** `TestLateAnswersIdleNoHandler` in `client`
- **Change:** See KIT-1. No release had this bug.

A regression of [KIT-1](bug-KIT-1-handler-backlog-stops-saves.md), found by an independent model tester: at a round trip of 300 ms, a handler at 90% of its capacity fell behind without bound.

**Cause.** The handler waited up to 250 ms for each late save, even if the reader had nothing to read.

**Fix.** The handler no longer waits for the reader, which since [ZGR-10](bug-ZGR-10-backlogged-handler-has-publishes-refused.md) reads during its calls.

**The test.** For a time it had no checkpoint, and so no late save. It now has one whose save is never answered. With a wait of 250 ms put back after each queued call, the handler has 18 calls instead of 100.

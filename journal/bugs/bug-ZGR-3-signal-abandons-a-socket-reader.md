# ZGR-3: after a signal, `sub` abandons a slow reader of a socket

- **State:** fixed
- **Test:** `TestBatchWriterWaitsForASlowReaderOfASocket` in `cmd/hivelane`
- **Change:** See CLI-10. No release had this bug.

The rest of [KIT-5](bug-KIT-5-signal-abandons-a-slow-reader.md), found by an independent model tester with a socket pair, which Node.js gives its children.

**Cause.** Linux wakes a socket's writer only once most of its buffer is free. A change of its unsent bytes now counts as progress.

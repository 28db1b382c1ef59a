# GSD-2: a handler's queue discards a burst that fitted into the socket

- **State:** fixed
- **Test:** `TestBurstThatFitsIntoASocketPausesNoHandler` in `client`
- **Change:** See ZGR-10. No release had this bug.

A regression of [ZGR-10](bug-ZGR-10-backlogged-handler-has-publishes-refused.md), found by an independent model tester: with a window of 5 s, a handler got 17,541 of 30,000 small messages, and a gap notice for the others.

**Cause.** The queue had 4 MiB and charged 256 bytes per message, so it held far fewer than the socket. Its pause discarded the rest, which had expired before the resume.

**Fix** (`client/queued_events.go`). The queue has 16 MiB, and encodes a message with 24 bytes of overhead, or 46 for a filter. Socket buffers that are tuned above that can still hold more.

# LIM-7: stalled readers get other clients' publishes refused

- **State:** open
- **Test:** `TestStalledReadersGetNoPublishRefused` in `internal/testing/sim`
- **Known issue:** On hosts with all roles whose messages take about two thirds of the memory, the buffers of clients that stop reading get the other clients' publishes refused, until those connections close.

Found by an independent model tester, on real processes. With hosts of 512 MiB at 66% and 4,500 stalled event streams, nearly every publish was refused, in 3 of 3 runs.

**Cause.** The gateway may buffer 11% of the limit there (`node/engine/memory.go`), and that counts as the memory of the broker's clients. So buffers that could be dropped take the broker past 70% before any is evicted.

**Proposed fix.** Leave such buffers out of `getClientBytes`, or evict them from 70% on.

With the gateway's bytes left out of the broker's count, the test had no refusal.

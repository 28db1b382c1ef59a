# LIM-7: stalled readers got other clients' publishes refused

- **State:** fixed
- **Test:** `TestStalledReadersGetNoPublishRefused` in `internal/testing/sim`
- **Change:** On a node with all roles, the clients' buffers no longer count toward the 70 to 80% at which publishes are refused, or toward the broker's projected memory.

Found by an independent model tester, on real processes. With hosts of 512 MiB at 66% and 4,500 stalled event streams, nearly every publish was refused, in 3 of 3 runs.

**Cause.** The gateway may buffer 11% of the limit there (`node/engine/memory.go`), and that counted as the memory of the broker's clients. So buffers that could be dropped took the broker past 70% before any was evicted.

**Fix.** The buffers are transient memory, as the logs are, and come from the reserve. They still count toward the limit itself. Beside a broker at 80%, the gateway evicts from 7.8% on, which is below the 88% at which heavy publishers wait.

The tester's script had stopped showing the bug before this fix: the buffers of its stalled streams were empty, where 9bf675b9 held 46 MB per host. The simulator's test, whose sockets take 32 KiB, had 100 refusals of 100 without the fix.

**Cost.** None was measured. The connections and subscriptions themselves still count, since they cannot be dropped: about 5 KB each, or 25 KB with TLS.

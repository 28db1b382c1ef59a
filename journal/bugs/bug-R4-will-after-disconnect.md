# R4: a will followed a DISCONNECT

- **State:** fixed
- **Test:** `TestDisconnectWhileTheWillsShardIsUnreachable` in `internal/gateway/mqtt`
- **Change:** A gateway closes a connection after a DISCONNECT only once the will is cancelled, or after 5 s, and a reconnect does not publish a will whose cancellation is still on its way. It works before `finalize`.

Found by an independent model tester's checker, once after a gateway was killed 50 ms after its close. Both causes were reproduced in the simulator.

## Causes and fixes

- The gateway closed the connection at once and cancelled the will afterwards. The close is the only acknowledgment of a DISCONNECT, so it now follows the cancellation.
- While the cancellation waited, the record still said that the will was due, and the next connection published it. The connection now saves that it is discarded if the cancellation takes 10 ms.

A gateway that dies before it has stored the cancellation, or closes before the DISCONNECT arrives, cannot be told from a network that has lost that packet. The
checker cannot exclude the latter, which a drain makes likely, so its cases in a rolling restart are not traced.

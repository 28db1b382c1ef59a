# RES-1: an MQTT connection starved behind another at its token's rate

- **State:** fixed
- **Test:** `TestConnectionsAtTheTokensRateDoNotStarveAnother` in `internal/gateway/mqtt`
- **Change:** MQTT connections that wait for their subject's rate publish in about the order of their waits, on all gateways. For that, the subject can incur up to one more second of debt.

An independent model tester saw a wait of 16 s. On real processes, at 1 and at 10 publishes per second, a publish on the second gateway had no PUBACK after 40 s. Its connection was not read
meanwhile. M22 promises that an excess rate is only slowed.

## Cause

Whichever connection tried first got each publish that became due. A gateway learns of another's usage about 100 ms late, so its bucket refills that much later, and the next report can arrive first each time.

## Fix

A connection that has waited may publish before its subject's next publish is due. The lead grows with the wait, and stays below the 1 s that a will has. The publish is charged, so the long-term rate holds.
A connection that waits alone gains nothing, since its first delay has no lead.

Charging at the start of the wait was rejected: a client that times out and reconnects would add debt without publishing.

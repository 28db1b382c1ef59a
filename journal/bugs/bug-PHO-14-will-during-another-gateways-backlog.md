# PHO-14: a will is published while its phone waits for a CONNACK

- **State:** open
- **Outcome:** no fix is possible
- **Test:** `TestHandshakeBacklogOfAnotherGatewayPostponesAWill` in `internal/gateway/mqtt`
- **Known issue:** In a reconnect storm, a phone whose own connection ended outside the storm can get its will while it waits for a CONNACK. Only its previous gateway postpones that will, and only if it still runs and has a backlog of TLS handshakes itself. MQTT permits this. Choose a Will Delay Interval above the longest storm.

No gateway has read that phone's CONNECT when the delay ends, or its takeover has not finished. So the will is needless, but not false. [The runs](../load-balancer.md#two-results-traced) have the counts.

**Cause.** The gateway that schedules a will looks only at its own queue of handshakes, 1 s before the will is due.

| Case | Shown by |
|---|---|
| That gateway has failed since. The will has no hold any more, so it keeps its plain delay | The test |
| The phone waits on another gateway | The test |
| The phone waits elsewhere than for a handshake's first step. On CPUs shared with other programs, CONNECTs were about 3 s old for 20 s, and that gateway's checks found no backlog | One traced run. Where they waited was not measured |
| The gateway accepts a CONNECT, and the phone times out before it has read the CONNACK. That cancels the postponed will, and the new connection's will has the plain delay | The same run |

## Why no fix is possible

Let D be the longest time after a connection's end by which its will must be published. Take two histories in which a phone's connection ends at T, and a handshake waits in a gateway's queue from then until after T + D.

1. That handshake is the phone's.
2. The phone is gone, and the handshake is that of another client behind the same address translator.

The client ID is in the CONNECT, which a client sends only after its TLS handshake. So all nodes together have the same input in both histories until T + D.
The second requires the will by then (MQTT-3.1.2-8), so it is published in the first too. That holds for any finite D, and with any signal between the gateways.

## Why the postponement is not wider

Whatever spares the first history makes the second late, so only the reach of that trade can be chosen.

Today one gateway's backlog postpones its own wills. With a signal of the whole cluster, any one gateway's backlog would postpone all wills, for up to 5 minutes. On a fleet some starved gateway nearly always has one, and a flood of handshakes needs no token.
The age of CONNECTs is no better, since any slow client can raise it. Postponing only the wills of an [exited](../exit-proof.md) gateway would cover the first case, but each planned restart is an exit too.

A needless will is corrected by the phone's next `online`, while a late one leaves an absent driver available for offers. So the signal was not built, and a longer Will Delay Interval lets each application choose.

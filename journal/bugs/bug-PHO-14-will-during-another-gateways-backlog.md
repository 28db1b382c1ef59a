# PHO-14: a will is published while its phone waits for a CONNACK

- **State:** open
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

A fix needs a signal of the whole cluster that the wills' shards act on, which is a new command. The age of CONNECTs would be a broader signal than the queue, but any slow client could raise it.

That signal was considered again with the [exit proof](../exit-proof.md), and not built. On a fleet, some starved gateway nearly always has a backlog, so the wills of phones that are really absent would always be late.
A shard also lacks the session's expiry, by which a will is due. Postponing only the wills of an exited gateway would cover the first case, but a scheduled will does not name its gateway, and each planned restart is an exit too.

# An independent test of upgrades, groups and large clusters

A model that wrote none of the code tested real processes on 4 CPUs of a busy machine, so no pause is a measurement.
It found no loss and no missing notice. Its one find is
[RTY-3c](bugs/bug-RTY-3c-second-failure-drops-reported-successes.md), a repetition after two gateway failures.

## What held

| Case | Runs | Result |
|---|---|---|
| Upgrade from d4d5e483, rollback, upgrade and `finalize` on 3 hosts, with two kills while mixed. Topics, filters, retained reads, checkpoints, sessions, wills and groups | With 6 brokers, one for each SDK. With 18, two for the new SDK and one for the old | No loss in 345,000 publishes. SDK subscribers paused for 1.2 s at most, MQTT ones for 2.7 s, and a group with an MQTT member for 4.1 s |
| Retained reads and replays of random filters against a model, with purges, through the same upgrade and then kills. Up to 30,000 topics on one shard, with levels such as `a`, `a-b` and the empty one | 3, one with the old SDK | Over 3,200 filters, no difference |
| 60 concurrent `GetRetained` loops on three changing topics of up to 128 KiB, with 24 kills and pauses | 1 | 130,000 reads, none stale or corrupt |
| Groups with gateway kills and pauses, two kills in a row, and a paused worker that returns during a deploy. With purges, retries, slow calls or a window of 2 to 3 s; 1 to 1,024 shards | 10 | Each of 107,000 missed messages had been removed, and its shard's notice preceded the topic's next message |
| `group seek --to earliest` while the workers are paused and two of three gateways restart | 6 | Every message was handled again, in order |
| 18 brokers, and gateways without clients. All clients move to such a gateway just after a broker's kill, pause or isolation, or a cut of that gateway's links | 1, with 9 moves | No loss, and a pause of 0.9 s at most |
| 18 brokers with over 100 MB each and a window of 40 to 50 s, under random kills, pauses and partitions | 3 | No live subscriber missed a message or got a corrupt one |

Slow page faults can turn huge pages off, so two of the last three runs used a build without `maxHugeFaultDuration`.

## Not explained, or not judged

- One of those two had `-tags invariants`, and shared its CPUs with other clusters. It paused for 2.2 s when one node's
  port was cut, for 2.7 s when a host was isolated, and for 4.6 s without a fault. The other repeated those two faults
  with neither handicap and a lighter load, and its longest pause was 1.8 s.
- The third run paused for 6 s while one host was cut off and another had just restarted, which exceeds f.
- With a short window, the checker's final replay misses the expired messages, so that rule did not count there.
- One will was published although its client had written a DISCONNECT. Its gateway ran d4d5e483 and was stopping, and
  the checker cannot tell whether that gateway had already closed the connection.
- The checker's rule of one call per shard predates ordering by topic. It fired after `finalize` in two runs, and was
  then restricted to consecutive calls on one topic.

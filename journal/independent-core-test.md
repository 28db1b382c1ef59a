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

## A second test, of the last changes

Another model tested 9ef0cdba on 6 CPUs of the same busy machine, and found no loss, wrong answer or regression. The
comparisons with 098370e4 ran at the same time as the new build.

| Case | Runs | Result |
|---|---|---|
| Upgrade from d4d5e483, rollback, upgrade and `finalize`, with kills while mixed | 1 with the old SDK; 1 with TLS, MQTT sessions and 4 kills of the catalog's leader | No loss in 65,000 publishes, and no lost session. SDK subscribers paused for 0.4 s at most |
| The catalog leader's host is killed, with TLS and no clients | 8 kills for each build | Restarted at once, it is ready after 3.0 to 4.5 s (098370e4: 3.9 to 4.7 s). If it stays down, a gateway's status names another leader after 2.9 to 3.8 s (2.5 to 3.7 s) |
| A gateway host starts while one or two of three broker hosts are paused, with TLS | 5 starts for each build | Ready within 0.4 s (0.6 s) once a majority runs |
| No broker can open a descriptor for 12 s, twice | 1 for each build | No failed disk was reported (12 reports). One warning blamed a late save on a slow disk |
| Persistent Clean Starts with TLS, each followed by resumes, during 82 kills, mostly of gateways | 2 | In 5,400 sessions, no wrong Session Present, missed message or old subscription. A fault interrupted only 29 attempts |
| 60 concurrent `GetRetained` loops, with 25 faults | 1 | 91,000 reads, none stale or corrupt |
| Replays of sparse filters on one shard of 10,000 topics that keeps growing, with 13 faults. Random filters against a model, with purges and kills | 1 of each | No difference in 3,800 replays and 1,100 filters |
| One to three redeliveries expire during a call, while all gateways are killed | 9 rounds | A notice in exactly the 4 rounds in which one was not handled |

- No broker logged a refusal of a catalog request, so the backoff after a refusal is untested. The shorter deferral of
  acknowledgments was not measured.
- On saturated CPUs, MQTT subscribers that reconnect every few seconds paused for up to 41 s in two runs, and for up to
  39 s with 098370e4. They lost nothing. That resembles [CAT-1](bugs/bug-CAT-1-catch-up-competes-with-its-feed.md), but
  the cause was not traced. With free CPU time, the longest such pause under the same faults was 0.5 s.
- A group with short-lived MQTT members paused for up to 5.6 s during repeated gateway kills, and for up to 3.9 s with
  098370e4. Each such member has 3 s to reconnect, which probably explains it.
- SDK subscribers paused for up to 5.6 s when a host was cut off just after another's restart, which exceeds f, and for
  2.2 s in one run on saturated CPUs.
- One will followed a DISCONNECT that was written as its gateway was killed.

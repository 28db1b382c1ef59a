# A clock that all nodes share

## Problem

A message's age was the delivering gateway's wall clock minus the receiving gateway's. With one clock 20 s ahead, a connected subscriber got 0 of 10
acknowledged messages whose expiry interval was 15 s, and nothing reported a fault. A tester found it by running one gateway with a shifted `time.Now`.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The shard's log time, sent with each delivery | It stands still in an outage, so a command that must not run late would. Stored messages have no log time of their own, and every feed, page, relay and cache would need the field |
| Correct the timestamp by an offset measured on the links | A stored message does not name its gateway, and the offset at its publish is gone after a step or a restart |
| Stamp the monotonic clocks of the shard's brokers, as a session's provisional cursor does | A retained message outlives those processes in any rolling restart |
| Make every timestamp an agreed wall clock | It must either step, which expires messages early, or slew, which leaves timestamps wrong for days after a laptop's sleep |
| **A shared monotonic clock, stamped only on messages with an expiry** | Chosen |

## Design

Cluster time is the time since the first node started. Each heartbeat carries a reading, and a node keeps the highest. A new node starts at 0, so its wall clock
moves nobody, and it has the time before any other frame of its first link. Ingress adds the header `$expiry_start` to a message with an expiry interval, and finds that out in the pass that validates the headers.
A heartbeat grows by 24 bytes, a pong by up to 19, and such a message by 49. In five alternating runs on a loaded machine, `BenchmarkPublish`, whose messages
have no expiry, took 12.6 to 17.6 µs before and 12.4 to 16.6 µs after.

- **The first draft moved the whole cluster ahead after a pause.** A node that is stopped between reading its clock and reading a heartbeat would take the pause for an offset, and the
  maximum spreads any error. So a reading enters the offset only at the next reading of the monotonic clock.
- **A will's interval starts when its shard publishes it.** Apply has no clock, so the leader's entry with its wall clock also carries the cluster time.
- **A publish that waits for a leader is stamped again,** because a new gateway accepts clients before its first link.
- Each heartbeat also has the sender's wall clock minus the cluster time. Two such offsets differ by the skew, whatever the delay, which gives `clock_skew` in `status`.

## The other uses of two wall clocks

| Use | Now |
|---|---|
| Live, stored, retained and shared deliveries; the forwarded interval; wills; redeliveries | Cluster time |
| The SDK's advice to compare the header with the timestamp | `Conn.GetRemainingLifetime`, from the cluster time in each pong |
| The age of a QoS 2 receipt, and a group's delay before a retry, both of which move between gateways | Cluster time |
| Dropping a survivor of an earlier generation from a shard's record | Never while it reports an archive |
| A message from before `finalize` | Wall clocks: it has no stamp |
| A message from before a stop of all nodes | Its timestamp against the [corrected](#the-correction-of-an-epoch) wall clock at the start of the new epoch, plus the cluster time. With each gateway's own clock, one dropped a message that the next delivered after its successors |
| Lags, the delivery latency, the DUP flag of a resumed session, and the end of the catch-up before a session's loss is reported | Timestamps, since they concern all messages. A skew shifts them, and `status` names it |
| The early renewal of a resumed session's pins, and a seek by age to just before a shard's re-creation | Wall clocks. The pins' check after 30 s bounds the first; the second compares with the generation, which is a Unix time |
| The expiry of tokens and certificates | The wall clock, as their issuers mean it |

## The correction of an epoch

The first node's wall clock alone set the epoch, so its error shifted the expiry of every saved message ([UNL-27](bugs/bug-UNL-27-first-wall-clock-decides-expiry.md)).
A correction must never lower an age, or a message that one gateway has dropped arrives through another, after its successors. These were compared by reasoning:

| Option | Result |
|---|---|
| Each gateway takes the median of its links | It falls when a further machine links, and differs between gateways |
| The catalog's first leader commits the median of a majority | A majority of three is two clocks, which have no median. It also needs a catalog entry, and a wait of the deliveries for it |
| Replace the epoch by the median | The epoch also names the clock of the running cluster's messages, which would lose their exact ages |
| **The (f+1)th highest clock, merged by the maximum, and final at 2f+1 machines** | Chosen. Like a commit index, it only rises as machines join, so it needs no leader |

- **No delivery waits for it.** A leader has heard from f+1 machines, and a node sends a new correction on all links before any other frame. So a gateway has one before the commit that resumes a session.
- **It is final,** or any f+1 clocks that step ahead during the cluster's life would move it.
- **Nothing is sent while all clocks agree within 1 s,** since every node then computes 0 by itself. Otherwise a heartbeat grows by up to 11 bytes, and a pong by 8 if the correction is not 0.

## The start of an interval

The correction fixes only the end of an interval that spans a stop. Its start was the publishing gateway's own clock ([HOS9-3](bugs/bug-HOS9-3-publishers-clock-decides-expiry.md)). These were compared by reasoning:

| Option | Result |
|---|---|
| `$expiry_start` plus the correction of its epoch | The correction is final. After a laptop's sleep or a step of all clocks it is wrong by that time, and a restart would drop messages with every clock right |
| A further field in `$expiry_start` | The previous release ignores a value of another length, and would lose the exact ages of a running cluster |
| **The current median of the linked machines as the timestamp, if the gateway's own clock is over 1 s from it** | Chosen. No format changes, and nothing changes while the clocks agree |

## A wrong guess

The longer heartbeat changed the simulator's random packet splits, and two tests failed. I took both for fragile tests. One was. The other had found that a connection's
busy topics could starve a quiet one without end, with 3 of 20 seeds before this change: a topic went first again after every fetch.

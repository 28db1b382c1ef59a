# An MQTT connection consists of parts

## Problem

A third of the recorded bugs were in MQTT, and each fix added a flag or a method to `connection`. It had 293 methods, and any of them could read and write
any field. Its states were combinations of booleans, most of which could not occur, and no place said which.

A review proposed three rules as well: one producer per session, a subscription as an iterator, and a decoder that always decodes. It expected them to remove about 1,500 lines.

## Design

`connection.go` lists the parts. Each has one job and its invariants in one comment, and refers only to earlier parts (`TestPartRefersOnlyToEarlierParts`).
What a part needs from a later one is an interface of two to four methods: `packetHandler`, `recordSource`, `handshakeOwner`, `publishCloser` and `windowSink`.
The connection implements the first four, since a record and a close involve every part.

The first commit only moved code and named states. The simulator hashes each byte on the network with its time, and 1,000 seeds had the same hash before and after it.
That made a change of 70 files safe to land in one step. The turns below followed as a commit of their own.

| Without later features | Before | After |
|---|---|---|
| Methods of `connection`; of the largest type | 293 | 42; 67 |
| Boolean fields of `connection`; of the package | 13; 111 | 0; 85 |
| Statements | 4,514 | 4,557 |
| Lines. Wrapping the old code at 120 columns adds 217 | 10,909 | 11,606 |
| Bytes of an idle session with its record (`BenchmarkIdleConnection`) | 2,650 | 2,650 |
| `BenchmarkEcho` at QoS 0 and 1 in µs, the median and the range of 40 alternating runs on a shared core | 3.78 (2.64 to 4.42); 4.04 (2.85 to 4.87) | 3.85 (2.68 to 4.42); 3.89 (2.75 to 4.68) |

**The code did not shrink.** The turns removed 100 lines. The interfaces, the states and their comments added more, and two of the three rules removed none.

| Option | Result |
|---|---|
| A package for each part. Not built | The compiler would check the order. But a save reads most fields of most parts, so they would all be exported |
| An allocation for each part. Not built | A delivery would touch four more objects. The parts are values in one allocation instead |
| Pointers between those values | They added 128 bytes per connection, one size class. Allocating the aliases and the receipts at their first use paid for them |
| A pointer in `windowSink.completeDelivery` | An argument of an interface escapes, so each delivery allocated. `TestSteadyMessagesAllocateNothing` found it |

The remaining booleans are independent facts, such as what a client has declared, or fields of the stored record.

## A subscription as an iterator

**Applied.** Four mechanisms had shared a client's window: one backlog with byte shares, a list of blocked filters, the members' turns, and a topic that the filters
awaited. Now one queue of turns does (`backlog.go`), and a cursor is always a `wire.Position`. A topic's live messages are never copied, so a repeated SUBSCRIBE has none to reorder.

It is also fairer. A client with a Receive Maximum of 20 was behind on each subscription, and got 600 messages (`TestSubscriptionsThatAreBehindShareTheWholeWindow`):

| Subscriptions | Before | After |
|---|---|---|
| A topic and a wildcard; or two wildcards | 88 and 512 | At least 240 each |
| A topic, a wildcard and a shared one | 117, 454 and 29 | At least 160 each |

It has a cost. Egress offers a topic's message in a later round, so the others wait for that. If its shard has failed meanwhile, they wait for 1 s, once.
Before, that happened only on a gateway without spare memory.

The first version passed all tests and 5,000 seeds with two faults, which a comparison with the old code found. Both only delayed messages, which the reference model does not time.
A member that waited for the window held up other subscriptions' QoS 0 messages, which need no slot. And an UNSUBSCRIBE of the waiting topic caused that wait of 1 s.
Each has a test now, and `TestRandomSubscriptionsKeepTheWindowBusy` passed 1,500 seeds.

Two parts of the rule were wrong:

- **"Pull only when the packet can be sent"** fails for a wildcard, whose feed has no cache: each refusal costs a scan on a broker. So a wildcard still reads up to 256 KiB ahead.

  | A backlog of 200,000 messages, three alternating runs on two shared cores | Before | Turns | Turns without reading ahead |
  |---|---|---|---|
  | Messages/s at a Receive Maximum of 20 | 86,000 to 134,000 | 108,000 to 123,000 | 25,000 to 27,000 |
  | The brokers' µs per message | 2.7 to 3.9 | 2.9 to 3.2 | 24 to 28 |
  | Messages/s at 1,000 | 552,000 to 626,000 | 470,000 to 632,000 | 398,000 to 538,000 |

- **"A repeated SUBSCRIBE restarts at the sent position"** would drop what the wildcard has read ahead, and read it again. It may have left the retention window by then
  (`TestRepeatedSubscribeKeepsQueuedMessagesThatHaveLeftTheWindow`). So `withheld_deliveries.go` stays, for wildcards only. Not built.

**Among exact topics,** egress has the turns, and one lasts for a page. With 200 topics that were 20 messages behind and 3 ms per acknowledgment, a quiet topic waited over 11 s.
A turn of one message would still cost 0.6 s there, and let the fetched pages go stale; that was not built. Topics that lack at most 4 messages now have their own queue, and the wait was at most 0.08 s.
With strict priority, a topic that stays near its head starved a backlog, so the queues alternate. A topic that falls further behind waits with the backlogs.
In the simulator, twelve catch-ups of 200 topics took the same time within 1.3%, and the four that needed fetches made equally many. Real processes on a loaded machine were too noisy to show less than about 20%: in six runs each,
300,000 messages on 200 topics took 0.68 to 1.31 s before and 0.85 to 1.34 s after, and 46,000 on 900 topics took 0.15 to 0.25 s and 0.14 to 0.23 s.

## One producer per session

**Barred by the stored state.** A shard orders and recognizes publishes by producer and counter. A client's `producer_id` is such a producer, and belongs to its subject rather than to its session:
it must be recognized after a clean start, under another client ID, and after the session has expired. As a second key of the session's producer, it would need a new command and a new table in each shard.
The previous release's gateways and producer records would still need today's path, so there would be three.

One retry queue for both producers would not remove the wait between them either, since no shard orders the publishes of two producers. Not built.

## A decoder that always decodes

**Wrong for all packets but PINGREQ.** The rule was to queue the publishes that wait, and to handle PINGREQ, PUBACK and DISCONNECT at once. These cases follow from the code, and none was built:

| At once | What breaks |
|---|---|
| PUBACK | A group member publishes to `$hivelane/retry`, and then acknowledges the failed message. If the PUBACK passes that request, the message is finished instead of repeated |
| DISCONNECT | It discards the will. If the close then drops an earlier publish, such as "offline" on the will's topic, nobody reports the client's end (`TestWillStandsIfACloseDropsAPublishToItsTopic`) |
| Reading on, behind a packet that waits | The driver meets the end of the stream and closes. A publisher that exits after its last write would lose all that waits for its rate. The drivers have no half-closed state |
| A queue with a limit | QoS 0 and MQTT 3.1.1 have no Receive Maximum, so it fills, and the searches behind it are still needed |

So `decoder` keeps the order, and decodes ahead without consuming: for a PINGREQ behind a throttled publish, for a DISCONNECT during a move or after a close, and for the input that preceded a token's expiry.

## Receipts in constant time

Each QoS 2 publish searched its connection's receipts seven times, and each PUBREL moved them. `receiptTable` now counts the low bits of the packet identifiers,
removes from the front, and knows whether it has a refusal. The PUBRELs of one save share a waiter.

| `BenchmarkQoS2Publishes` in µs per message, the median of 12 alternating runs on a shared core | 20 in flight | 1,000 in flight |
|---|---|---|
| Before | 3.7 | 8.4 |
| With a map of the packet identifiers | 3.4 | 2.4 |
| With the counts, one waiter, and the record's buffer at its final size | 2.8 | 1.7 |

On real processes: one persistent connection with 1,000 publishes in flight, a gateway on one core and three brokers on two, all shared with other work.
Four alternating runs, of which the later build also has faster brokers:

| Thousands of publishes/s, the median and the range | Before | After | The gateway's µs per publish |
|---|---|---|---|
| QoS 2, 1,000 topics | 41 (31 to 67) | 91 (78 to 101) | 14.0, then 5.2 |
| QoS 2, one topic | 61 (59 to 66) | 109 (107 to 129) | 11.4, then 4.3 |
| QoS 1, for comparison | 166 (149 to 183) | 200 (192 to 227) | 2.8, then 2.2 |

The target was 150,000/s, twice the rate of four dedicated cores. No such run was made. No function of the gateway stands out any more, and it is idle half of the time:
a window passes its save, its publishes and the save of its PUBRELs in turn, and a publish that arrives during a save stops the reads.

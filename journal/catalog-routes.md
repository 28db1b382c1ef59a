# Repair through broken links

## Problem

Reports and tables travelled only between each broker and the catalog's leader. With that one link dropped, the broker was `down` but kept its
leaderships and received no tables, so 205 of 1,024 shards were never repaired. In runs with real processes, one more crash paused topics for 21 s, two
crashes a minute apart lost 1,041 messages, and the `recover` command that `status` suggested lost 5,199.

## Reaching the leader

Only the chosen option was built; the others were rejected by argument.

| Option | Verdict |
|---|---|
| Move the catalog's leadership to a broker that all reach | There may be none, and two broken links could move it for ever. |
| Send reports and tables as frames on the data links | Registration, queries and Raft would each need their own forwarding, and a whole state would share a queue with publishes. |
| Another broker forwards the connection's bytes (chosen) | One mechanism below all catalog requests. The two ends speak the released protocol, so only the relay must be new. |

- Routes are probed with `describe` requests. Racing the real request over two routes would open a session twice, or repeat a `recover`.
- A relay uses its own route, up to four relays deep. The first version failed its test with two relays in a row: a relay whose dial failed did not
  search a route itself, and a session without a verified route waited out the registration timeout on the direct one.
- The session times out after 2.5 s and the data link after about 0.3 s, so a report that lacks the link to the first hop starts the search.

## The broken link itself

Relays alone would have made the first crash worse. The broker used to be marked `down` after 4 s, which at least moved the replicas that it did not lead. With its
reports arriving, it would have stayed in the placement for the 30 s of the partition rule, and a crash in that time stops every group that has both
ends of the link. The delay is now half the repair delay. To make so short a delay safe, both ends must report the link missing; one end also misses
a peer that is paused or starting. Of two equal ends, the catalog's leader stays.

The cost is that a link that is broken for 2 s moves one broker's replicas away and back. Separating only the two ends in the placement would move less, and was not built.

## No route at all

New connections can fail while the established links live on, and a broker of the previous release cannot relay.

| Option | Verdict |
|---|---|
| A broker without a session hands its leaderships over | It cannot tell this from an outage of the catalog, in which every broker would do so. |
| Followers close their links to a broker that is down | A group that needs that broker for its majority would stop. |
| The table lists the brokers that are down, and they count as quarantined (chosen) | Reuses the replacement of a slow leader, which needs a majority without it. |

Until then, `status` infers the leader from a quorum of its followers. Reports list the brokers that a broker or its gateways have links to, and `recover`
refuses those. The gateways needed no change, since they already announce their missing links to every broker. The refusal is retried for 5 s, because
that announcement follows a kill by up to 200 ms.

## Results

Single runs with real processes on a shared host. Packets between the catalog's leader and one broker are dropped; the longest pause now is the detection of that.

| Then | Before | After |
|---|---|---|
| A third broker is killed after 6 s (5 brokers) | No loss, a pause of 338 ms | No loss, 331 ms |
| A third broker is killed after 45 s (7 brokers) | 424 publishes refused, 21,211 ms | None refused, 303 ms |
| Two brokers are killed 60 s apart (7 brokers) | 1,041 messages lost, 68,401 ms | No loss, 311 ms |
| A kill, and `recover` of both brokers | 5,199 messages lost | The command is refused; no loss, 344 ms |

## Host names

A link dialer took whichever node answered for its target. When a restarted broker's name still led to its previous IP address and another node had that, the
broker was never dialed again. With a private hosts file that was updated 8 s late, it was not ready 20 s later in 3 of 3 rounds; now it is after 0.8 to 1.8 s.
The dialer accepts only the node that advertises the dialed address, or any broker at a seed.

Each misdirected dial replaces the dialer's session with the node that it reaches. Sending the dialer's handshake only after the other end's prevents that, but
delayed every new link: a resumed leader then always saw its followers' old sessions end before the new ones began, and lost its term (30 of 30 seeds, against 22).
So the handshake is withheld only after a first wrong answer, which costs one reset of that session.

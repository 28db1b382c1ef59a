# LIM10-1: one capped link between two hosts stalled publishes for as long as it lasted

- **State:** fixed
- **Test:** `TestCappedLinkBetweenTwoHostsIsBypassed` in `internal/testing/sim`

An independent model tester found it in 4 of 4 runs, and 9bf675b9 has it too. Three hosts of two nodes carry 5,000 publishes/s, and only the packets from host 0 to host 2 are capped to 5 Mbit/s.
Acknowledgments took 15 to 22 s, and up to 18,875 publishes were refused. Dropping all of those packets was harmless.

**Cause.** The third host finds both others fast, so no leadership moves, and the gateways must bypass the link. They took any offering follower that they did not find slow.
A follower on their own host is never slow, but forwards over the same link, which therefore stayed full.

**The same mistake elsewhere.** Feeds stayed on the local follower, whose entries waited in that link, as did the route that drops it as a commit point.
They also stayed there after the gateway's own session with the leader had timed out, since the follower's session lasts for 2 s of backlog.

**Fix.** A slow leader's proxy must be on another host, and an unlinked leader's is there if possible. Leaving a local proxy for a remote one repeats the pending proposals.
Feeds avoid a local follower while a remote proxy bypasses a quarantined or unlinked leader (`SharesBypassedLink`).

| Simulated cap, 8 seeds | Longest acknowledgment, s | Longest delivery, s |
|---|---|---|
| Before | 2.5 to 3.5 | 2.2 to 2.3 |
| Only a slow leader's proxy | 1.4 to 1.6 | 2.1 to 2.2 |
| Also the feeds of a quarantined leader | 1.4 to 1.6 | 0.5 to 2.2 |
| **Also an unlinked leader** | 1.4 to 1.7 | 0.5 to 0.6 |

24 further seeds took at most 1.8 s. The tester's script, which starts to measure 5 s after the cap, passed 3 of 3 runs with at most 0.31 s. So did its control, a cap in both directions, and one of 10 Mbit/s.
From the fault's start, single runs took at most 1.6 s with the script's cap, 0.8 s with one node per host, 0.9 s with four hosts, and 0.6 s with a loss of 10%.

**Cost.** While a leader is bypassed, its shards' proposals and feeds cross the network once more than through a local follower. A false suspicion repeats the proposals that are pending at a local proxy.

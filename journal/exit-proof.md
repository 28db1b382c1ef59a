# A proof that a gateway has exited

## Problem

After a gateway's kill, each phone's reconnect took 12.5 log entries and ten sequential round trips to brokers ([PRF-1](bugs/bug-PRF-1-reconnect-waits-for-a-dead-gateway.md)).
Eight entries were two notices to the dead owner of the session, and 250 ms of polls for its release. A will without a delay then stayed undecided for 5 s, since the owner might only have been paused.

## Design

**The proof.** A gateway that finds a session of another one asks one broker, the arbiter, whether the owner has exited (`peer/link/exit_proof.go`). A broker finds a gateway absent if it has no link with it, and one of these holds:

- Every address record of the gateway refuses a dial.
- Another incarnation with the same name, machine and address has linked.

The arbiter answers only if it and every broker that it is linked with find the gateway absent, and if the other end closed its own link or that incarnation exists.
A broker that links with the gateway again revokes its report, and the arbiter its proofs. A gateway ignores a proof while it is linked with a broker that the arbiter could not ask, and once its link with the arbiter has ended.

The first takeover does not wait for the answer, and sends its notices as before. The gateway keeps the answer for 30 s, for all shards. The arbiter follows from a hash of the gateway and the current second, so few brokers collect reports, and one that has no record of the gateway is soon replaced.
The three frames need only links of peer protocol 7 with all brokers, so they work before `finalize`.

No order and no stored message depends on the proof: the claim is conditional, and the producer's counters fence the old connection. A false proof causes repeated deliveries, a will after an unread DISCONNECT, and two open connections for some seconds.
It takes a firewall or a proxy that rejects a running gateway's traffic with all brokers.

**A wrong guess.** The first version took the word of the shard's leader alone, and never revoked it. I had thought that a false proof would only cause what the timeout caused in 9bf675b9. But that release still sent its notices, which reach a gateway over any link ([SES8-1](bugs/bug-SES8-1-rejected-link-passes-for-an-exit.md)).

**One entry for both wills.** After `finalize`, the creation of a will can name an earlier will of the same shard, which the same entry cancels or publishes (`wire.ReplacedWill`).
[Presence](mqtt-presence.md#options) had rejected that, because a handshake that then fails would leave no will. So the gateway admits the connection before that write, and its will then stands even without a CONNACK. That was already so once the separate cancellation had begun.
So a client that gives up during that write, after its earlier will was published, gets a second one. That breaks no promise: each will belongs to an admitted connection and is published once, as when a CONNACK is lost on its way.
The shared entry also saves an ordinary reconnect within a will's delay one round trip.
My first version replaced the last of several earlier wills, so a second interrupted handshake left two (`TestSecondInterruptedResumeLeavesOneWill`). Several are now cancelled separately, as before.

| Entries per reconnect, which wait for each other | Will with a delay | Without one |
|---|---|---|
| With the proof, before `finalize` | 4 | 5 |
| After it: a creation that conflicts and returns the record, the claim, and the will | 3 | 3 |

## Options

None of the rejected options was built.

| Question | Chosen | Rejected |
|---|---|---|
| The evidence | A closed link and a refused dial | A reset alone: a running gateway closes links after a pause or its own timeout, and a trunk reports a paused sibling as it does a dead one. A refusal alone: a firewall or a wrong advertised address gives one for a paused gateway. A timeout, as in the prototype |
| Whose evidence | All linked brokers', collected by one | A majority's: a gateway with one link left still gets its notices. Collected by each gateway: the loss of a zone would cost brokers × gateways × dead gateways frames |
| When a broker dials | When it is asked | At each link's end, which adds handshakes to an overload that ends links |
| How a gateway learns it | One query per dead gateway | A flag in the read's result: a commit point sends that, and it would need `finalize`. A broadcast: each restart would cost brokers × gateways frames |
| The first command | A creation, as before | A read, which would add a round trip to each new session. The conflict returns the same record |
| Two round trips | | Writing the will beside the claim. A later connection could then find a session that does not refer to a pending will |

## Measurements

`real-phones.toml` at 0.008 with a kill of one of three gateways: 8,993 phones resume on two cores, after their own wait of 1 s. The base is 1fd932e1, and the other columns add only this change, with the proof's first version.
The builds alternated on a quiet VM with 32 cores, and all runs were correct. CPU times cover 5 s from the first reconnect, with the idle cluster's work. Entries include about 2 per phone of other work, mostly the groups' heartbeats.

| Almost no traffic | Base | The proof | Both |
|---|---|---|---|
| Entries per reconnect | 14.1 | 6.5 | 5.6 |
| A gateway's µs per reconnect | 852, 848, 845 | 816, 845, 771 | 792, 790, 759 |
| The brokers' µs per reconnect | 958, 956, 956 | 747, 746, 715 | 696, 717, 680 |
| The phones' longest pause, s | 4.6, 4.8, 4.5 | 4.3, 4.4, 4.2 | 3.3, 4.4, 4.2 |
| The services' longest pause, s | 0.23, 0.20, 0.27 | 0.28, 0.26, 0.30 | 0.28, 0.19, 0.24 |

| With the workload's traffic | Base | Both |
|---|---|---|
| The phones' longest pause, s | 7.7, 7.6, 7.6 | 6.4, 7.1, 6.2 |
| The services' longest pause, s | 0.31, 0.31, 0.29 | 0.34, 0.22, 0.25 |

The kill of a whole host with trunks, of a broker and a gateway with 2,247 phones, paused them for 1.8 s before and 1.3 s after (one run each, on a busy VM). With one host of 9bf675b9 among three, it was 1.6 s, and correct.

**A wrong guess.** The prototype had suggested a gain of a quarter of the pause. It is about a tenth, and a sixth with traffic, because both surviving gateways are saturated and the polls were cheap for them.
In a profile after the change, sessions, wills, proposals and resumed subscriptions together take about a tenth of a gateway's CPU time, and 9 KB of allocations per reconnect, much of which is the connection's live state.
TLS and the token take half. With traffic, deliveries and publishes keep about 60% of the gateway. So the rest of the pause depends on [the handshakes](handshakes.md).

## What remains

A gateway whose machine has lost its power, or that hangs, has no proof. Its phones still cost the notices and the polls, and their wills without a delay stay undecided ([UNL-14](bugs/bug-UNL-14-will-of-an-unread-disconnect.md)).
That time is now 10 s instead of 5, as long as a hold lasts, since no killed gateway's will waits for it any more.

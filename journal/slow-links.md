# A backlog on a slow link

## Problem

A model tester ran a rider's page at 64 kbit/s against d4d5e483. It never resumed, because its keepalive expired before the first message. With a Message Expiry Interval and positions,
a phone that was behind got 0 locations and over 410 gap notices in 10 s.

## Frames and records

A browser delivers only whole WebSocket frames, and TLS only whole records. The loop made one frame of up to 128 KiB, in records of 16 KiB.

`BenchmarkBacklog` has the cost on a fast link: one loopback connection, with the client in the same process. The figures are MB/s, in three alternating runs, and in five for the last two rows.

| Size | TLS | TLS and WebSocket | First of 300 messages at 64 kbit/s |
|---|---|---|---|
| As before | 1,431 to 1,559 | 710 to 1,008 | 3.3 to 3.6 s; 12.0 s with WebSocket |
| 8 KiB | 1,201 to 1,474 | 567 to 916 | |
| 4 KiB | 892 to 1,257 | 642 to 865 | 0.4 s for both |
| 2 KiB | 1,082 to 1,180 | 610 to 694 | |
| As before, second series | 1,247 to 1,622 | 707 to 1,100 | |
| 4 KiB, and 16 KiB beyond 1 MiB in a second (chosen) | 1,382 to 2,071 | 735 to 956 | 0.4 s for both |

A fixed 4 KiB was expected to be nearly free, and cost a fifth. The chosen rule had 1.08 to 1.38 times the earlier throughput with TLS, and 0.86 to 1.04 times with WebSocket, whose frames are eight times smaller than before.

Two ways to tell a fast link were not built. Go's dynamic record sizing grows for good after 128 KiB, so it fails a phone whose backlog comes later. The kernel's delivery rate describes the path to a load balancer, not to the phone.
The chosen rule can be misled by a proxy that buffers over 1 MiB, and a record then takes 2 s.

## Notices of expired messages

Each expired message became a notice of about its own size, which took a slot of the client's Receive Maximum. So the client never gained on the backlog.

Merging a run into one notice is not enough. A client that is behind reads at the edge of the expiry. Its one free slot takes the notice, the next message expires while it waits, and so on.

| Option for the last free slot | Result |
|---|---|
| Wait for two slots | Not built: it fails at a Receive Maximum of 1, and other subscriptions can take each single slot |
| Exempt the waiting message from its expiry | Not built: a client that is late with its PUBACK would get a stale offer |
| Send the notice at QoS 0, directly before the message (chosen) | The message's acknowledgment covers both, and the saved cursor precedes the run until then |

The tester's phone now gets 158 locations and 129 notices in 10 s.

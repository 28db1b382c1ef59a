# Retry, reconnect and cost in the client

## Sending a topic again

A lost attempt makes every later attempt of its topic fail with "predecessor missing".

| Option | Result |
|---|---|
| Resend each publish when its own attempt fails | Not built. New publishes keep following doomed attempts, so under steady load everything is sent twice for good. |
| Rewind and resend the whole queue | Not built. Overload would resend up to 16 MiB per backoff, and N refusals would cost N² attempts. |
| Rewind, with a window of 1 that doubles per round trip | Built first. 1,000 publishes in 10 s of "busy" take at most 1,050 attempts (a test). |
| The same, with a window of 128 after an interruption | Chosen. |

The window of 1 looked free at loopback latency. In the simulator with 40 ms each way (one seed, 1,000 publishes/s, one topic
at 200/s, a broker killed), the slowest acknowledgment took 1.18 s with it and 0.88 s with 128. At 4,000 publishes/s it stayed at
1.9 s: those slowest publishes came 6 s after the kill, during the repair, and the window did not change them.

## Leaving a server

- Silence is counted in timer expirations, not in time, so a client that was paused itself does not blame the server.
- A paused server accepts connections. A short handshake timeout would break slow networks, so the client dials the next
  server as well after three times the previous handshake's duration.
- That delay was 30 to 400 ms for every client. When a machine's gateways die, every handshake is slow, and the second dials doubled the work:
  21,000 phones on two cores took 1.6 and 2.3 s to return, and 1.2 s twice with a delay of a twentieth of the keepalive, up to 1.5 s. Services are
  unchanged. A phone that meets a paused server now loses 1.5 s.
- Wrong: roles were assigned only at a handshake. A client with two connections that lost one then dialed for a role that the
  other already had. The simulator found a 4 s pause.

## CPU cost

The 32-core development VM with a load average of 19 to 28 from other work, so read ratios. `go test -bench . -benchtime 1x ./client`,
three runs: one connection, one gateway, three brokers. CPU is the client's process.

| Case | Time per message (µs) | CPU per message (µs) |
|---|---|---|
| Publish 32 B, one topic | 0.95 to 1.03 | 1.1 to 1.3 |
| Publish 200 B, one topic | 1.3 to 1.8 | 1.3 to 1.9 |
| Publish 200 B, 10,000 topics | 3.6 to 4.1 | 4.5 to 5.2 |
| Publish 4 KiB | 11 to 16 | 7.6 to 9.7 |
| Publish 64 KiB | 250 to 341 | 100 to 127 |
| Publish 1 MiB | 3,400 to 4,600 | 1,400 to 1,600 |
| Blocking publish, 200 B | 665, 761, 2,642 | 263 to 515 |
| Catch-up 32 B | 0.28 to 0.36 | 0.18 to 0.20 |
| Catch-up 200 B | 0.93 to 1.11 | 0.36 to 0.41 |
| Catch-up 200 B, a filter of 10,000 topics | 0.49 to 0.59 | 0.42 to 0.44 |
| Catch-up 1 MiB | 1,500 to 3,300 | 670 to 870 |

An idle connection with one subscription holds 9.2 KB of heap and stack, 2 KiB of it a read buffer that most messages fit: its writer goroutine, write buffer and event batch exist only while in use.

Many topics cost three times the CPU of one. The profile shows first touches of a publish and of its topic's queue, so the guess was
that 16 MiB of unresolved publishes exceed the cache. Wrong: buffers of 16, 4 and 1 MiB gave 3.9 to 4.3, 3.6 to 4.0 and 3.5 to 3.9 µs
(three alternating runs), and one thread gave 3.4 µs.

A second look, on a quieter VM (1.3 µs for one topic, 3.3 µs for 10,000), found two causes. With one thread, the cost is the working set: 2.6 to 3.9 µs with the
default buffer, which the benchmark keeps full, and 1.6 to 3.5 µs with 512 KiB. With several threads the buffer's size does not matter (3.1 to 3.2 µs), and
the profile is still the first touch of each record: the publisher, the writer and the reader run on different cores, and results arrive in the order of the shards, which defeats
the processor's prefetcher. A waiting publisher's 150 to 210 µs are the VM's cost of sleeping and waking threads: it is the same with one thread, and the
SDK's own functions are a small part of the profile.

Both experiments are in commit efabed5 and were removed in fba8708. Two alternating runs each, CPU time per message:

| Change | Before | After | Why it was removed |
|---|---|---|---|
| Prefetch the records of 32 results, 10,000 topics | 3.3, 3.2 µs | 3.1, 2.8 µs | A second parse of every read, for 9% |
| Write on the waiting publisher's goroutine | 210, 161 µs | 178, 156 µs | The write can block past the context, for a gain within the noise |

The commands had a larger one. Alternating runs, three each, CPU seconds of the command:

| Change | Before | After |
|---|---|---|
| `pub --json`, 1,000,000 short lines: batches instead of three channels per line, no `encoding/json` | 4.3 to 4.7 (2.6 to 2.7 s elapsed) | 1.8 (1.5 to 1.9 s) |
| `sub --json`, 500,000 messages of 200 B: no `encoding/json` | 3.1 to 3.2 (2.0 to 2.2 s) | 0.7 to 0.9 (1.0 to 1.2 s) |

The `pub` figure also includes two small SDK changes (no poll per publish while a writer runs, half-full hash tables) that were not timed alone.

A pool of reply channels shared by all connections crashed tests under `testing/synctest`, and would have crashed users' tests. Each
connection now keeps one spare channel.

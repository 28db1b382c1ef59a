# TLS and WebSocket without a goroutine per connection, and handshakes that do not stall delivery

## Problem

A TLS 1.3 handshake with a P-256 certificate takes a node about 0.55 ms, and a reconnect storm brings thousands at
once. Moving them to goroutines does not move them off the node's only core: each time the loop yields, every
runnable handshake goes first. Afterwards, a phone's connection should stay cheap.

## Handshakes

A limit on concurrent handshakes was rejected without building it. A handshake mostly waits for the network, so a
small limit lets a few silent clients block all others, and a large one does not protect the loop.

Instead the loop limits *steps*. A handshake's goroutine runs only when the loop grants it a step, until its socket
is not ready, and the loop grants one step per iteration. Token checks are started at the same pace.

An echo server on one core, 6,000 TLS connections from 1,000 parallel dialers, and a bystander that sends one
message per millisecond; three alternating runs on the shared development VM:

| | Bystander p50 | p99 | Maximum | Handshakes/s |
|---|---|---|---|---|
| Every ready handshake runs | 4.5, 4.4, 4.9 ms | 75, 78, 106 ms | 468, 414, 426 ms | 1,852, 2,062, 1,923 |
| One step per iteration | 0.23, 0.29, 0.28 ms | 1.9, 1.5, 1.7 ms | 7.8, 3.7, 4.0 ms | 2,042, 1,647, 1,660 |

Pacing costs up to a fifth of the handshake rate. A gateway with 17,000 phones needs about 10 s to take all of them
back. An RSA certificate makes each step longer; that was not measured.

## Established connections

`tls.Conn` does not treat a temporary read error as fatal and keeps its partial record. So after the handshake the
connection beneath it switches to memory buffers, and the loop decrypts and encrypts by itself. Everything queued for
a connection becomes one WebSocket frame and as few records as possible.

| Heap and stack bytes per idle connection, in this package | |
|---|---|
| TCP | 180 |
| WebSocket | 445 |
| TLS | 6,900 |

TLS misses the 2 KiB budget. `crypto/tls` keeps its cipher states and the buffers that the handshake grew, and has no
way to release them. Exporting the keys to a record layer of our own, or to kernel TLS, could fix that, but means
reimplementing key updates and alerts in security-critical code for about 100 MB on a full gateway. Not built.

# Leaving a paused gateway with a long keepalive

A phone's keepalive of 30 s saves its battery, and it also decided when the phone left a silent gateway: after 90 s, even with
unanswered publishes. A name with two address records had the same effect, since `net.Dial` moves on only when a connection fails.

## Options

| Option | Result |
|---|---|
| Leave when a request is unanswered | Not built. A shard without a leader holds publishes for 3 s, so every phone that uses it would move. |
| Ping, and close after a fixed timeout | Not built. No timeout is both under 2 s and above a mobile link's stalls. |
| Ping, dial a replacement, and move only if it answers first | Chosen. The replacement shares the client's link, so it loses the race unless the gateway is at fault. It also works behind one load balancer address. |
| Rotate over a name's addresses inside the dialer | Not built. The core would see one server, so it could neither dial two addresses at once nor learn their roles. Each address is a server instead. |

## Measured

The traffic of `failover.toml` at scale 0.004 (13,499 connections) for 22 s, with one of three gateways paused for 12 s. The servers
were the same and the generator's client alternated, on a shared 32-core VM with a load average of 25 to 55. The third pair overlapped with another run.

| Client | Unknown outcomes of phones | Slowest acknowledgment |
|---|---|---|
| Before | 2,395; 2,209; 2,355 | 12.5; 12.2; 12.3 s |
| With the probe | 0; 0; 0 | 1.12; 1.20; 1.14 s |

Phones that only receive still waited for the whole 12 s: they have no request to notice.

A reconnect storm delays answers too, so the probe could have multiplied its dials. With `reconnect-storm.toml` at scale 0.008, all
subscribing phones returning at once to one gateway core, the riders' resume p99 was 5.7, 2.7 and 2.1 s before and 2.8, 1.8 and 1.9 s with the
probe. That is within the noise, and the first pair overlapped with another run. A storm over several gateways was not measured.

## What was wrong at first

- A gateway under backpressure reads no pings, and sent a heartbeat every half keepalive. Phones would have left every overloaded
  gateway, so the heartbeat interval is now at most 500 ms.
- The first test expected no move at all after a stall of the phone's own link. A new connection can answer before the old one has
  retransmitted, and then the move is right. The test bounds the connections instead: at most 2 in 10 stalls of 2 s. Halving the remembered delay
  with each answer gave 3; shrinking it by a quarter, and passing it on to the replacement, holds on 100 seeds.
- After a name gained an address, the client dialed the paused one first and lost another 1.5 s (2.6 s instead of 1.1 s). New addresses now go first.
- A lookup without a limit used up the handshake timeout, so a restarted server was not found while the name service hung.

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

## The resulting rules for dials

| Event | What the client does |
|---|---|
| The server's process dies, or asks clients to move | Dials the next server at once |
| The server is silent | By default dials another server after 0.9 s, and moves if that answers first. Closes the connection two keepalive intervals after a ping: by default after 1.2 s, or 1.5 s if no other server is listed |
| The server is silent, a request is unanswered, and the keepalive is above the default | Pings after 400 ms and dials another server 700 ms later. It moves only if that server answers first, so a slow link or a shard without a leader causes no move. After slow answers it waits longer, up to 6 s, and further pings for the same request back off up to the keepalive. |
| The next server does not accept the TCP connection, and the keepalive is above the default | Dials up to seven more, one every 250 ms (two, 500 ms apart, while the old connection is open), and keeps the first that accepts |
| Servers reject 16 connections in a row, and the keepalive is above the default | Backs off to one dial in 2 to 4 s |
| The server is congested and asks for a write interval | With a keepalive above 2 s, holds publishes for up to 4 s or an eighth of the publish timeout, and sends them in one packet; 16 leave at once. An unanswered request causes a ping after 1 s instead of 400 ms. |
| The next server accepts but does not answer | Also dials the one after it, within 30 to 400 ms (1.5 s with a keepalive of 30 s or more), and uses the first to answer. With a keepalive above the default, the dials after the third back off to 30 s. |
| Only an isolated gateway admits the client | Stays, dials one more server about every second, and moves to the first that is not isolated. With a keepalive above 1 s, that interval grows to the keepalive. A group's member moves between its calls. |
| Every server fails | Retries each with a jittered backoff from 20 ms to 1 s |
| The server cannot verify the token yet, because its keys are unavailable | The same |
| The server lacks the ingress or the egress role | Opens a second connection when that role is first needed |
| A listed server belongs to another cluster | Skips it, unless the cluster was re-created at that address. A member of a consumer group then gets a `GapNoCheckpoint` notice first. |

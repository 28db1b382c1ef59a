# Publishing over HTTP

## Problem

A bridge in front of the cluster publishes under its own identity, so the callers' permissions, limits and bans are lost.

## Where requests are served

| Option | Verdict |
|---|---|
| Hand the socket to an `http.Server` | Not built: the connection would leave the gateway's memory accounts, connection limit and overload queue, and TLS and PROXY would need a second path. |
| **A handler on the event loop** | Chosen. It finds the end of a request in the driver's buffer, and `net/http` parses it. Each connection is a gateway client. |

The first byte tells a WebSocket upgrade, which is a GET, from the rest. A proxy mixes subjects on one connection, so a new token restarts the client's handshake.

An idempotency key is hashed into a producer ID with counter 1, so the shard's deduplication serves it, on any gateway and with no new format. It costs a producer record for 3 minutes.
Hashing the body too would publish a retry again if the caller regenerates a timestamp in it.

The WebSocket listener admits pages from loopback, but a POST is refused for any origin that is not listed: a plain form can send one.

## Results

curl against `hivelane dev` with 3 brokers and a gateway, on a shared machine with a load average of 35. One run each.

| | Plain | TLS and a token |
|---|---|---|
| 200 B, median of 200 on one connection | 1.2 ms | 1.0 ms |
| 1 MiB, the same | 5.6 ms | 9.3 ms |
| 20,000 of 200 B on 64 connections, with curl's core saturated | 1.4 s | 2.0 s |

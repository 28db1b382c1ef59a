# PER-2b: a large QoS 0 backlog hides whether its client has closed or pings

- **State:** open
- **Test:** `TestClosedConnectionWithABacklogIsNotReset` in `internal/gateway/mqtt`
- **Known issue:** A QoS 0 backlog above 32 KiB that waits for a rate limit gets a PINGRESP only after three quarters of the keepalive. That drops the unsent rest if the client has closed its socket, and is too late for a library with a shorter ping timeout. Use QoS 1.

The cost of [PER-2](bug-PER-2-rate-blocks-pings.md), reproduced on real processes with a receive buffer of 256 KiB, a backlog of 3 MB and 20 s, and a keepalive of 8 s.

Behind a closed TCP window, neither a FIN nor a PINGREQ arrives. A live client needs a write, and a closed socket answers one with a reset. So no fix serves both, short of
buffering any backlog. That of PER-2 stays: before it, a client that stayed connected lost its backlog, while a closed socket's unsent bytes were always lost at any delivery.

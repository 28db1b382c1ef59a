# UNL-29: silent connections without a token used up `--max-connections`

- **State:** fixed
- **Test:** `TestSilentConnectionsExcludeNoClient` in `internal/node/supervisor`

An independent model tester opened as many sockets as the limit, and 0 of 10 clients with a token got a CONNACK. Now all 10 do.

**Cause.** A connection counts from its accept, and at the limit the new one was refused. The host also told its balancer that it was full.

**Fix.** At the limit, a new client replaces a connection that has no token and waits for its own client (`driver/eventloop/eviction.go`). A node that has such a connection is not full.

| The connection | Gives way |
|---|---|
| Has not completed a ClientHello | At once, the oldest first |
| Has an answer from the node, and no token | 2 s after that answer |
| Waits for a step, a read or its token's verification | Never |

Closing the oldest anonymous connection would discard a storm's backlog. Without the 2 s, each arrival of a storm at the limit would discard the key exchange that the node has just made, and no handshake might finish. Neither variant was built.

**Cost.** At the limit, a client that needs over 2 s from the server's answer to its token can be closed. A sustained flood of complete ClientHellos still fills the backlog, so a balancer should limit the rate per address.

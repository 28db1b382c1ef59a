# UNL-29: silent connections without a token use up `--max-connections`

- **State:** open
- **Test:** `TestSilentConnectionsExcludeNoClient` in `internal/node/supervisor`
- **Known issue:** Anyone who reaches a client port can fill `--max-connections` with silent sockets, each for up to 20 s. Clients with a token are refused meanwhile, so limit the connections per address in the balancer.

An independent model tester opened as many sockets as the limit, and 0 of 10 clients with a token got a CONNACK.

**Cause.** A connection counts from its accept, and at the limit the new one is refused.

**Untried.** The node could close its oldest unauthenticated connection instead. In a reconnect storm, that must not discard the handshakes that have waited longest.

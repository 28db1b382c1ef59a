# PER-2b: a PINGREQ behind a large backlog is not answered in time

- **State:** documented, and no fault of the server: a stated limit for a client that is over 1 MiB beyond its rate at QoS 0.
- **Test:** `TestPingBeyondTheReadAheadWaits` in `internal/gateway/mqtt`
- **Behavior:** If over 1 MiB of MQTT publishes wait for a rate limit, or their gateway has no spare buffers, a PINGREQ behind them waits too. A client that then reconnects loses those at QoS 0. Use QoS 1.

The rest of [PER-2](bug-PER-2-rate-blocks-pings.md), as on 8b2de0e.

## Failed attempts

Unsolicited PINGRESPs need no search, but reset clients that had closed or never read ([ZMQ-1](bug-ZMQ-1-ping-resets-a-closed-publisher.md), [ZMQ-2](bug-ZMQ-2-unread-ping-resets-a-publisher.md)).

## Why no fix is possible

A gateway cannot buffer every backlog, and behind a closed TCP window neither a FIN nor a PINGREQ arrives. A live client then needs a write, which resets a closed one.

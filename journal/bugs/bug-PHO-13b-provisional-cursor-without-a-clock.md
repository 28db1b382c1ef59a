# PHO-13b: a provisional cursor without a broker's clock starts at the oldest message

- **State:** documented, and no fault of the server: it needs a loss beyond f, and only delivers earlier messages.
- **Test:** `TestProvisionalCursorStartsAtTheOldestMessageWithoutACommonClock` in `internal/gateway/mqtt`
- **Behavior:** If a shard was silent from a wildcard's SUBSCRIBE until its session's last save, and all nodes stop before it resumes, the session gets that shard's messages from before the SUBSCRIBE too. None is lost.

The rest of [PHO-13](bug-PHO-13-provisional-cursor-before-the-links.md), found while fixing it and reproduced in the simulator. Since [UNL-25b](bug-UNL-25b-wildcard-gets-earlier-messages.md), it takes a whole shard out of reach, and then a stop of all nodes.

## No complete fix is possible

The SUBACK may wait only 2 s for the shard (M17), so the shard never sees the SUBSCRIBE. Only a clock that both gateways can read orders it among the shard's messages, and wall clocks may be
wrong by any amount (G1). Whichever nodes' clocks the record has, all can be restarted or out of reach. A message just before the SUBSCRIBE and one just after the SUBACK then look the same.
The second must be delivered (B5), so the first is too.

Waiting for a broker without a limit would lock the client out for as long as a dead one is listed.

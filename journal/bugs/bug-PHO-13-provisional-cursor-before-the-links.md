# PHO-13: a wildcard that resumed just after an outage got messages from before its SUBSCRIBE

- **State:** fixed
- **Test:** `TestProvisionalCursorWaitsForALinkToARecordedBroker`, `TestProvisionalCursorKeepsItsStartAfterAPauseOfAllBrokers` in `internal/gateway/mqtt`
- **Change:** A wildcard session that resumes before a silent shard has answered keeps its start while its gateway's links return after an outage. Its CONNACK can wait up to 3 s for them.

Found by an independent model tester, in the fix of [K10b](bug-K10b-lagging-clock-and-outage.md): after a pause of all brokers, sessions got a message from 9 s before their SUBSCRIBE. No release had it.

## Cause

- The gateway read the record over its first new link, and had none yet to the brokers whose clocks the record has. It took them for restarted, and started at the oldest message.
  A trace showed that in each of 4 failures in 28 runs.
- Until a link's first echo, the upper bound of the broker's clock includes the time since the dial, up to 3 s. The simulator showed that.

## Fix

The handshake waits until one of those brokers has bounds within 1 s of each other, for at most 3 s, and only if one is linked or in the directory.
[PHO-13b](bug-PHO-13b-provisional-cursor-without-a-clock.md) is what remains.

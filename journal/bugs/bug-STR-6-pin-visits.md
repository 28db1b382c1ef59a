# STR-6: 1,000 wildcard sessions among 400,000 topics stalled brokers for 13 s

- **State:** fixed
- **Test:** `TestSessionsShareTheCommandsThatPinTheirFilters` in `internal/gateway/mqtt`. The test for peer protocol 5 was deleted with that mechanism.
- **Change:** New pins of wildcard sessions are paced, so they no longer pause other topics. Among 400,000 topics, three brokers admit about 15 new filters per second; no SUBACK or delivery waits for that.

Found by an independent model tester at 8b2de0e.

**Cause.** A new pin visits the shard's topics, in apply. One command is bounded, but each connection had 64 in flight, and nothing counted their work.

**Fix.** Leaders admit 2 million visits per second and broker, and answer "busy" beyond that. A gateway lets 8 connections pin a filter at a time, in turn. The rate of 15
follows from those constants. A late pin is as exact as an early one, since it looks back over the stored messages.

Starting the pin at the stream's end needs no visit, but was rejected: a cursor lags by up to 5 s, so a phone that subscribes and leaves would get a false gap.

`wildcard_pins_stall_brokers.py` exits with 0: the longest delivery took 607 and 971 ms in two runs, and 484 and 1,480 ms in its control, which sets no pin. All nodes shared 3 cores.

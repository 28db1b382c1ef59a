# UNL-17: a counter was forgotten within the window

- **State:** fixed
- **Test:** `TestCounterIsRememberedForTheWindow` in `internal/gateway/mqtt`

This file also covers UNL-18. An independent model reviewer repeated two publishes with counters after 200 s. One was stored twice, and the other got 0x83 although it was stored.

**Cause.** At QoS 1, a shard kept a counter for 3 minutes.

**Fix.** It keeps each counter for the retention window. A repetition below the topic's last counter that it does not find gets 0x80, which says that the first copy may have been stored.

**Cost.** Measured on one replica, with 1,000 phones that publish 200 B every 4 s for 20 minutes, and a window of 10 minutes. Their messages take 33.7 KB per phone.

| A phone's counters | Tables before | After |
|---|---|---|
| Are consecutive on one topic | 382 B | 382 B |
| Alternate between two topics | 4.7 KB | 17.0 KB |

A skipped counter starts a run of 32 B, and the queues of runs have spare capacity. QoS 1 without a counter, and Paho's repetitions after a PUBREL, are still stored twice: nothing identifies them.

# STR-2: subscribes to a large retained message took brokers to four times their limit

- **State:** fixed
- **Test:** `TestLargeResultsAreLimitedByTheSendQueue` in `internal/broker`, `TestRetainedMessagesThatAwaitASubscribeAreCharged` in `internal/gateway/mqtt`
- **Change:** Retained messages and session records are read with flow control, so a reconnect storm stays within the memory limits. Such a storm takes longer instead: 3,000 subscribes to 128 KiB took 4.3 s on 3 cores.

Found by an independent model tester at 8b2de0e.

**Cause.** Admission counted a command's own bytes. Each read was copied on every replica and queued for the gateway without a check. The gateway then kept
the answers uncharged, in its task queue and until the session was saved.

**Fix.** A result above 4 KiB becomes "busy" while the gateway's queue is above the limit at which fetches and scans yield. Only reads and conflicts have such
values, so a repetition is safe. That also covers pages of wildcards, session records and relayed results. A replica that does not answer copies nothing. The gateway
drops large answers while 8 MiB wait for their tasks, and charges those that a SUBSCRIBE keeps. No state changes, so no version gates it.

Sharing one read among a gateway's subscribers would be faster. It was not built: each has its own owner and pin, and needs a head from after its SUBSCRIBE.

| `retained_subscribe_storm.py`, limit 256 MiB, one run each | Reported at 8b2de0e | Now |
|---|---|---|
| 3,000 clients, 128 KiB | 641 to 795 MiB, 4.6 to 6.8 s | 147 MiB, 23 ms |
| 3 clients that list 1 MiB 1,000 times | 429 MiB, 15.6 s | 157 MiB, 39 ms |
| 1,000 clients, 1 MiB | 1,014 MiB | 156 MiB on a broker and 326 on the gateway, 73 ms |

In the last case the gateway closes about 700 clients, which the script does not read. It does the same at 8b2de0e when the message is published live.

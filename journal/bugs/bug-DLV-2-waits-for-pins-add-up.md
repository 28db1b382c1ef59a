# DLV-2: the waits of pipelined SUBSCRIBE packets for their pins added up

- **State:** fixed
- **Test:** `TestPipelinedSubscribesShareOneWaitForTheirPins` in `internal/gateway/mqtt`
- **Change:** Pipelined wildcard SUBSCRIBE packets wait up to 500 ms for their pins in all.

An independent model tester measured 3.7 s for 100 of them, instead of 0.5 to 0.75 s. It was a regression of a fix of [K19](bug-K19-false-gap-notices.md), and is in no release.

**Cause.** Requests are answered in batches of 16 wildcards, and each batch waited up to 500 ms for its pins. That exceeds the 2 s of M17, and the connection's publishes wait as long.

**Fix.** The timeout also starts for the requests behind the batch. The remaining pins are written after their SUBACKs, so a gateway's death just then is K19.

**Measured.** In the simulator with a round trip of 20 ms, the last SUBACK took 3.4 s before the fix, and under 1 s after it. On idle processes with 256 shards, it took 0.72 to 0.86 s before and 0.61 to 0.66 s after.

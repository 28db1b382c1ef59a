# QMQ-5: a drain's wait for a PUBACK used up a short `--shutdown-timeout`

- **State:** fixed
- **Test:** `TestDrainWithAShortTimeoutSavesTheSession` in `internal/gateway/mqtt`
- **Change:** A drain waits for an MQTT connection's deliveries for at most half of the remaining `--shutdown-timeout`.

Found by an independent model tester, in the fix of [PER-11](bug-PER-11-drain-stops-tls-subscribers.md). With a timeout of 1 s, a session got 50 acknowledged messages again, and its will came after 14 s.

**Cause.** The wait took 1 s whatever time remained, so the gateway exited before the final save.

**Fix.** The gateway knows when it will exit, and leaves half of that time for the save and the will.

**Scripts.** `short_drain_omits_final_save.py` and its control hold.

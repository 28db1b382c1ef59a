# HIST-5: the PUBREC of a repeated QoS 2 publish had no position

- **State:** fixed
- **Test:** `TestRepeatedPubrecHasThePosition` in `internal/gateway/mqtt`
- **Change:** With `positions`, the PUBREC of a repeated publish has its original position. It needs `finalize`, and each receipt grows by 16 bytes.

Found by an independent model tester, 74 times in a short run with plain reconnects. The gateway answered from a receipt, which had no position. Session
format 5 stores it. Asking the shard again was rejected, since it forgets the position sooner than the session does.

`pubrec_without_position.sh` and its control exit with 0.

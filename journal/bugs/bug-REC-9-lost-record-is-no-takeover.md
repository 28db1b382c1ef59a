# REC-9: a lost session record ended its connection with "session taken over"

- **State:** fixed
- **Test:** `TestLostSessionRecordIsNoTakeover` in `internal/gateway/mqtt`
- **Change:** If a session's record is lost beyond f, its connection closes without a reason code, so stock clients reconnect. It works before `finalize`.

Found by an independent model tester: DISCONNECT 0x8E on 14 of 300 connections after three of seven brokers were killed.

Every conflict of a save counted as a takeover. Now it does not if there is no record, or an inherited one that is not from a later connection; the test shows that the
latter had the same effect. The connection then also settles its own will, since no successor has.

`false_takeover_after_loss.py` exits with 0: the 14 connections close without a code. Its control exits with 0 too.

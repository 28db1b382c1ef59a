# ZMQ-6: a delivered publish got a definite refusal once its shard had forgotten the counter

- **State:** fixed
- **Test:** `TestRepetitionOfAForgottenCounterGetsNoDefiniteRefusal` in `internal/gateway/mqtt`
- **Change:** None: the known issue of PHO-5 covers it.

Found by an independent model tester, as a regression of the fix of [PHO-12](bug-PHO-12-refused-counter-stored-later.md). A phone returned after 185 s, and got 0x97 or 0x87 instead of 0x80. So did one after a loss beyond f.

**Cause.** A lookup without a result counted as proof if the session had been saved within 2 minutes. That says nothing about the age of the first copy.

**Fix.** A refused publish with the DUP flag always gets 0x80 again ([PHO-5](bug-PHO-5-stored-publish-gets-a-refusal.md)). The lookup and its fence stay.

**Scripts.** `forgotten_counter_is_refused.py` and `lost_shard_refuses_delivered.py` hold.

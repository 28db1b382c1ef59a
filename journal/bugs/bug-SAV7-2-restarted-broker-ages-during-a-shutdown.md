# SAV7-2: a broker that restarted during an unfinished shutdown let its shards age

- **State:** fixed
- **Test:** `TestNothingAgesWhileAShutdownIsReported` in `internal/testing/sim`

An independent model tester of the fix for OPS7-1 killed the host that ran the command, during the drain. Its new process admitted no client, but got a third of the
leaderships, and their time ran. 15 of 48 sessions and 13 of 48 messages expired before the command was repeated. Only the drain's call froze a broker.

A starting broker now also freezes its time for as long as its peers report a shutdown, which is the condition under which it admits no client.

# HIST-2: a late save moves a checkpoint back

- **State:** fixed
- **Test:** `TestLateCheckpointWriteUndoesNoLaterOne` in `internal/testing/sim`
- **Change:** A save or deletion that waited in a slow gateway no longer undoes a later one, also with the previous SDK and before `finalize`. A save costs a log read besides each write, and a connection's first save is answered with status 1, which a client of the raw protocol must repeat; the previous SDK logs that once and saves one interval later.

It was found by an independent model tester: after a host's pause, a checkpoint repeated up to 1,814 messages that a successful `SaveCheckpoint` had covered.

**Cause.** Each cursor was an unconditional `RecordPut`, so a save in a paused gateway's socket overwrote the one that its client had since made elsewhere. The simulator's test shows exactly that.

**Fix.** The gateway reads each record and swaps it (`filterfeed/checkpoint_save.go`), but only in a version that the connection knows. Any other is answered `StatusRetry`, and is known from that answer on. So a write needs
a client that was still there after the last change, and one that has left is not. The SDK keeps one save per subscription on a connection, so a second queued save cannot pass for the repetition.

Keeping the higher cursor was rejected, since `SaveCheckpointAt` with an earlier cursor would then report success and skip messages.

**Elsewhere.** The test also covers a late save after a deletion, and a late deletion after a save. The first fix trusted every forward move ([VSD-2](bug-VSD-2-late-forward-save.md)).

**Scripts.** `checkpoint_moves_back.sh` and its control exit with 0, in one run each. That script showed the bug in only one run of three, so the evidence is the test.
Beyond f, `random_faults` still shows repeats, on the previous release too. In both traced cases the save had begun within 40 ms before two brokers were killed, which is K9.

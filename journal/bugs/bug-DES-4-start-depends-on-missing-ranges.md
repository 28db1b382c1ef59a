# DES-4: a new checkpoint could get a false notice during a backfill

- **State:** fixed
- **Test:** `TestStartOfANewCursorWaitsForAMissingRange` in `internal/broker/topic`
- **Change:** A new checkpoint or group gets no false `no_checkpoint` notice from a replica that is still copying its messages. It needs no `finalize`.

Found by an independent model tester. It was found in the code.

`RecordGetOrStart` asks whether a rule has removed a match of the filter. If only a missing range could tell, that counted as a removal. The replica now answers "busy", and the gateway repeats the command.
A range that no replica has still counts as a removal. It was not run on real processes.

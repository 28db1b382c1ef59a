# DUR-11: the files of a long absent host brought expired messages back

- **State:** fixed
- **Test:** `TestFilesOfALongAbsentBrokerServeNoExpiredMessage` in `internal/testing/sim`
- **Change:** It takes effect at `finalize`.

Found by an independent model tester. With `--save all`, one host was down for 33 s before a power cut. After the start, it served 329 to 461 messages that had expired long before.

**Cause.** Each archive aged from its own last entry. The brokers exchanged only the time since the archiving, which is the same for all.

**Fix.** The archives of a generation exchange their last log time, and each ages from the highest. They also exchange their removals, since the log time alone misses a rule that was set during the absence. A loaded archive without a stop serves no reader until the other survivors have answered, or for 5 s.

**Cost.** After a power cut with `--save all`, a survivor that dies during the start delays reads of the old messages by up to 5 s.

`stale_files_serve_expired_messages.py` and its control exit with 0.

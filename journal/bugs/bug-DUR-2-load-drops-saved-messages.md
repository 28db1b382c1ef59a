# DUR-2: the load after a shutdown drops messages at 92% of the memory

- **State:** fixed
- **Test:** `TestStoppedArchiveIsLoadedAndReadAboveTheMemoryLimit`, `TestFullClusterStartsFromSlowDisksOrIsRefused` and `TestMessagesThatDoNotFitAfterAPowerCutAreReported` in `internal/testing/sim`, and `TestStartIsRefusedIfTheLastShutdownDoesNotFit` in `cmd/hivelane`
- **Change:** A shutdown writes `saved.memory` into each broker's data directory. A start with less memory than that needs exits with 2.

Two independent model testers found it; LIM-1 is the same bug. A start with `--cores 4` instead of 1 lost 5,448 to 9,621 of 17,000 messages. With unchanged settings, 1.2 million topics and disks of 10 MB/s, 46 to 65% of 50,000 were lost. Histories were empty without a gap, and neither the log nor `status` said so.

**Cause.** The load used the backfill's threshold of 92%. A backfill waits there, but the load skipped the range and never read it again. The inheritance, or a smaller share of the host's memory, brought every replica to that threshold.

**Fix.** A stopped archive loads whole, whatever the memory. A start whose limit would refuse publishes with the last shutdown's files is refused before it changes anything, unless the limit is that of the shutdown. `shutdown` refuses such a start beforehand, unless it has `--force`.
After a power cut, nothing has checked the size, so those files load up to the whole limit, without counting transient memory. A range beyond that is logged and reported as `messages_lost`. Readers and histories already have the power cut's notice.
The reserve for light clients extends to an eighth of the limit beyond what the start has stored.

**Failed attempt.** Without that floor, the broker had every message and refused their readers. A floor in the admission alone was not enough, since feeds and confirmations have a check of their own.

**Cost.** After a forced shutdown, or with the files of 9bf675b9, a broker can exceed `--memory-limit` until the saved messages expire.

# UNL-42: damage in a saved file showed only at the next start

- **State:** fixed
- **Test:** `TestDamageInASavedFileIsFoundBeforeTheNextStart` and `TestDamagedStateFileIsReplacedBeforeAPowerCut` in `internal/testing/sim`

An independent model reviewer found it among the limits that only the manual and the journal listed.

**Cause.** A running broker never read its files.

**Fix.** It remembers the size and the CRC-32C of each file, and reads the file again after a minute and then every 10 minutes, past the page cache.
A difference, or a read error in two passes, gives `save_failed`. The file's states are then saved again at once, and its messages at the next shutdown. The file stays until then, since its other records are usable.

**Rejected.** Decoding the records would allocate each whole file, and would miss a file that was cut between two records.

**Cost.** One more checksum of each written byte, off the event loop. The reads take at most 5% of the disk's time and 5 MB/s, so a pass over more than 3 GB takes longer than 10 minutes. A write waits for at most one read of 256 KiB.

The report also said that a host with a frozen disk does not exit. With a write that blocks in a pipe, a broker does exit (`TestFrozenDisksStopNeitherPublishesNorAnExit`).
No fix is possible for a thread that waits uninterruptibly in the kernel, which keeps any process from ending. Its third case is [UNL-42b](bug-UNL-42b-descriptor-shortage-is-a-failed-disk.md).

# UNL-42: damage in a saved file shows only at the next start

- **State:** open
- **Test:** `TestDamageInASavedFileIsFoundBeforeTheNextStart` in `internal/testing/sim`
- **Known issue:** A broker notices damage in a saved file only at its next start. Until then, `status` does not show that this copy is unusable. A host whose disk hangs in the kernel may not exit until the disk responds.

An independent model reviewer found it among the limits that only the manual and the journal listed.

**Cause.** A running broker never reads its files. A damaged state file was rewritten within ten simulated minutes, and a message file is only appended to.

**Untried.** The broker could verify its files in the background.

The report also said that a host with a frozen disk does not exit. With a write that blocks in a pipe, a broker does exit (`TestFrozenDisksStopNeitherPublishesNorAnExit`). A thread that waits uninterruptibly in the kernel keeps any process from ending, and no test shows that, since it would have to freeze one of the machine's file systems. Its third case is [UNL-42b](bug-UNL-42b-descriptor-shortage-is-a-failed-disk.md).

# STA10-2: `remove` refused a dead broker for surviving messages that did not exist

- **State:** fixed
- **Test:** `TestRemoveAcceptsAnUnheardSurvivorOnlyIfItsFilesHadNoMessages` in `internal/catalog/control`

An independent model tester found it in 3 of 3 runs. Within a retention window after a power cut with `--save state`, the catalog leader's host died and was replaced. `remove` refused it for the last copy of surviving messages.

**Cause.** `listLastArchiveHolders` assumed that a survivor without a report to the current catalog leader may have any archive, even one on record as having no messages. The fix of [LAS9-1](bug-LAS9-1-remove-of-the-last-survivor.md) made `remove` use that list.

**Fix.** It takes the record into account. A survivor whose files had messages, or that had yet to read them, still counts until they expire.

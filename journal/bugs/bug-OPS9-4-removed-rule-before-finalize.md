# OPS9-4: before finalize, a restart brought back the messages of a removed rule

- **State:** fixed
- **Test:** `TestRestartBeforeFinalizeServesNothingThatAFormerRuleHasExpired` in `internal/testing/sim`
- **Change:** Brokers of peer protocol 7 exchange their archives' removals before `finalize` too.

Found by an independent model tester. After one crash, 9 to 21 of 60 expired messages were served again, also after `finalize`. A rolling restart did the same, since a stop that the catalog admits saves nothing.

**Cause.** A file can lack the last removals of its archive, so a loaded archive gets them from the others with their summaries. That exchange waited for `finalize`, but happens only once per process.

**Fix.** It depends on the link's version instead. An archive applies no entry, so no replicas can diverge by it, and its file keeps the previous release's format.

That release rejects a file with more than 256 rules or purges. So until `finalize`, an archive merges none beyond that number, and then asks again (`TestArchiveMergesRulesBeyondThePreviousLimitOnlyAfterFinalize`).

**A second cause, also after `finalize`.** If a host was away during the rule and a shutdown followed, 2 to 9 messages were served just after the start, in 6 of 10 runs. A log in the brokers showed that the returning archive knew its age 30 ms before the next sweep sent the summaries. A stopped archive did not wait for those. It now waits for the survivors that are linked, and asks them at once (`TestLoadedStoppedArchiveWaitsForTheRemovalsOfLinkedSurvivors`). Three simulated scenarios did not reach that interval.

**Limits.** A survivor that is not linked yet is not awaited. A broker of 9bf675b9 neither sends nor receives removals. In a mixed cluster, the messages can thus return as in that release, until a broker whose file has the removal is upgraded.

**Cost.** A reader of a loaded archive waits one more round trip, and up to 5 s for a linked survivor whose own state is still pending.

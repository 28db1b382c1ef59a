# ZCO-2: a lagging survivor of the previous release serves purged messages

- **State:** open
- **Test:** `TestLaggingSurvivorOfThePreviousReleaseServesNoPurgedMessage` in `internal/catalog/processtest`
- **Known issue:** If a broker of 8b2de0e misses a purge and then survives a loss beyond f, readers get the purged messages from it until the window ends or it restarts.

Found by an independent model tester, against the fix of [COP-6b](bug-COP-6b-survivor-of-the-previous-release.md). It is [COP-5](bug-COP-5-lagging-survivor-undoes-a-purge.md) on a broker that lacks its fix.

Resumes always got those messages. New readers now do too, since they no longer skip that survivor. That fix stays, because skipped messages are worse.

**Untried.** A gateway could get the purges from an upgraded survivor, and filter the old one's results. A fetch result has no offsets, so a topic would need a scan.

# ZCO-2: a lagging survivor of the previous release served purged messages

- **State:** fixed
- **Test:** `TestLaggingSurvivorOfThePreviousReleaseServesNoPurgedMessage` in `internal/catalog/processtest`
- **Change:** After a loss beyond f, readers get no message from a survivor of 8b2de0e that an upgraded survivor has purged or expired. It needs an upgraded gateway and leader.

Found by an independent model tester, against the fix of [COP-6b](bug-COP-6b-survivor-of-the-previous-release.md). It is [COP-5](bug-COP-5-lagging-survivor-undoes-a-purge.md) on a broker that lacks its fix.

**Cause.** A gateway took the messages from whichever survivor had the most, and one of 8b2de0e learns of no purge.

**Fix.** While the route names an old archive, the gateway asks the upgraded brokers first. Their answers say how far the messages are removed, and the old survivor is asked only from there on. No frame changes.

If no reachable survivor has the purge, the case is [YCO-3b](bug-YCO-3b-isolated-replica-misses-a-purge.md).

# K35: a host that is slow when the load starts passes for an overload

- **State:** open
- **Test:** `TestOneHostIsSlowWhenTheLoadStarts` in `internal/testing/sim`
- **Known issue:** If one host is short of CPU time when the load rises, all gateways can throttle their publishers instead of avoiding it. Deliveries then take several seconds, and publishes are refused.

From the project's earlier records. The test reproduces it with twelve hosts, of which one needs six times as long per byte. Deliveries took 5.3 s within 6 s of the step. With that host stopped, the others carry the same load within the limit.

**Cause.** The goodput rises while a host is slow, which `link/overload.go` takes for an overload. That suspends the quarantine, and admission then limits all gateways to the pace of the slow host.
A host that was paused for a third of the time, at the same cost per byte, did no more harm than its stop.

**Attempt, not merged.** The overload counted as a congestion only while the baseline round trip was above 5 ms. In 16 seeds, the longest delivery fell from 4.3-5.5 s to 1.5-3.0 s, and nine still exceeded 2 s.
`TestOverloadOfUnequalHostsQuarantinesNone` passed for those seeds. But on real hardware the other hosts may stay below 5 ms in a true overload, where quarantines [cause unknown outcomes](slow-host-pauses.md#what-was-merged-and-what-could-not-be-removed). That could not be measured.

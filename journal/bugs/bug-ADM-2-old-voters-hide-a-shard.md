# ADM-2: a route of an abandoned catalog made a shard unavailable for good

- **State:** fixed
- **Test:** `TestRouteOfARebuiltCatalogPrevailsOverALaterGenerationOfTheOldOne` in `internal/peer/route`; `TestFinalizedLeaderAnnouncesARebuildOfTheCatalog` in `internal/broker`; `TestOnlyTheFirstRollbackDeliversAnError` in `internal/node`
- **Change:** After `recover --catalog`, gateways ignore the generations that returning old voters issue. A node that is only a gateway and has already followed one exits, to be restarted. It needs `finalize`.

Found by an independent model tester. Three old voters started without a link to the others, and re-created their shards. The other gateways then refused every publish there, while `status` was healthy.

**Cause.** Generations come from the clock, so the abandoned catalog's was the later one, and gateways kept its route.

**Fix.** A route names its catalog epoch, which orders different generations first.

In `old_voters_return.py` with `FAULT=pause`, all six gateways now publish and deliver. The script still exits with 1 because of [ADM-2b](bug-ADM-2b-old-voters-acknowledge-publishes.md).
The gateway's exit was checked with that script and `--broker-cores`, and has no test of processes.

# DUR-6: a process of the last shutdown stopped the next generation

- **State:** fixed
- **Test:** `TestProcessOfAnEarlierShutdownStopsNoLaterGeneration` in `internal/testing/sim`

Found by an independent model tester. A host was cut off during `shutdown`, and returned after the next start, before it counted as down. It was a founder of the
new generations, and its record still had the shutdown's phase. So it appended a stop to each shard that it came to lead, and those refused publishes for good.

A leader now stops only a group in which no member is a process that has registered since the shutdown began. The catalog adds no member while a shutdown runs, so such a
group was formed after a start. A stopping process also no longer counts toward the majority of founders that a new generation needs.

The first design recorded the next member ID with the phase. It needed a new field of the catalog's state, and so would not have worked before `finalize`. Leaving
the process out of the founders is not possible with three hosts.

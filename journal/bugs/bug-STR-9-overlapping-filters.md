# STR-9: one subject's overlapping filters stalled brokers for everyone

- **State:** fixed
- **Test:** `TestOverlappingFiltersOfOnePrincipalAreLimited` in `internal/broker`. The test for peer protocol 5 was deleted with that mechanism.
- **Change:** One principal's distinct patterns of `+` in filters of more than 6 levels may have 2,048 levels in total, and a further filter is refused. A service with more must use several subjects. For pins and stored filters, the limit needs `finalize`.

Found by an independent model tester at 8b2de0e. 8,192 filters with all combinations of `a` and `+` made each publish compare 4 million levels.

**Cause.** The trie follows every branch that matches a prefix, and nothing limited their number.

**Fix.** A topic matches one path per *shape*, the set of levels at which a filter has `+`. So the levels of a principal's distinct shapes bound its work, and any number of filters
of one shape stays free. `filter.CostAccount` counts that for feeds, pins and the filters of stored cursors. A pin or stored filter above the limit is only left out.

A limit on the levels or the `+` of one filter was rejected: 13 wildcards already give 8,192 branches, and it would refuse harmless deep filters. Comparing tails as bytes does not help against `+` in the tail.

`overlapping_filters_stall_brokers.py` asserts that every filter is accepted, so it cannot complete. Without that assertion it exits with 0, with a longest delivery of 93 ms; its control has 55 ms.

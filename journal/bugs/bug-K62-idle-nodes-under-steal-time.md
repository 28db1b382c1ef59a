# K62: admission can idle nodes under steal time

- **State:** not reproduced
- **Test:** `TestAdmissionIdlesNoNodeUnderStealTime` in `internal/testing/sim`
- **Change:** None.

From the project's earlier records. `window_limits_goodput_under_pauses.py` failed one run in eleven ([overload.md](../overload.md#cpu-steal)).

It passed three of three runs on five otherwise idle CPUs, with 2.3 to 3.0% of idle time against its limit of 8%. So few runs cannot exclude one failure in eleven.
Four runs on four shared CPUs had failed, but the generator had only one of those.

The test pauses three simulated nodes in the same way, and asserts the limit. It lost no capacity in four seeds, so no test shows the bug.

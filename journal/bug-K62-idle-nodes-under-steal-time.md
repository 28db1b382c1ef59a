# K62: admission can idle nodes under steal time

- **State:** open
- **Test:** `TestAdmissionIdlesNoNodeUnderStealTime` in `internal/testing/sim`
- **Known issue:** In an overload on machines that lose CPU time, admission at times leaves nodes idle for over 8% of their remaining time.

From the project's earlier records. `window_limits_goodput_under_pauses.py` failed one run in eleven ([overload.md](overload.md#cpu-steal)).

It failed four of four runs here, with 26 to 43% of idle time. Those runs prove little: they had four shared CPUs instead of six, of which the generator got one.
The test pauses three simulated nodes in the same way, and lost no capacity in four seeds. So the cause is not traced, and no fix was tried.

# FSD-2: the rider page lost the locations of a discarded tab

- **State:** fixed
- **Test:** `TestPageSurvivesRefusalsReloadsAndGaps` in `examples`, for the page's list of events, which has replaced its route
- **Change:** The rider example saves its position together with its route.

Found by an independent model tester in Chromium. After a hidden tab's process was killed, 79 locations were neither on the route nor counted as missed.

**Cause and fix.** The page saved its position at each message, but its route only when it was hidden or left. Both are now one value, saved after each change. The script, changed to read the position there, and its control exit with 0.

**Review of the replaced tests of `examples`,** by a model that had not written them: as strict for what the examples still do. The page's tests compare the whole list of events instead of counts, and still cover both refusals,
invalid payloads, a reload without a chance to save, both stale positions and a gateway's death. Locations are now latest-only, so only the newest is required.
One check had been lost, that Paho continues a group of the SDK; 098370e4 restores it in `internal/gateway/mqtt`.

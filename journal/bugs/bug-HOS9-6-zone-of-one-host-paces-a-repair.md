# HOS9-6: a repaired host with its own zone paced the next repair

- **State:** fixed
- **Test:** `TestRepairedHostWithItsOwnZoneDoesNotPaceTheNextRepair` in `internal/catalog/control`

Found by an independent model tester. It is the remainder of OPS9-2. With seven hosts in seven zones, the repair after a second crash took 11 to 13 s instead of 6.

**Cause.** A repaired broker counted toward a large loss while its zone was down, as a zone of one host is.

**Fix.** A zone counts as down only with several machines down, like a large loss itself.

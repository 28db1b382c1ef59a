# ADM-8: `recover --catalog` never succeeded on a slow disk

- **State:** fixed
- **Test:** `TestCatalogIsRebuiltOnASlowDisk` in `internal/catalog`
- **Change:** `recover --catalog` waits up to 15 s for the durable writes of each broker that has answered it.

Found by an independent model tester. With 200 ms per fsync, a survivor's change of epoch outlasted the call's 1 s, so it counted as unreachable.

`recovery_on_slow_disk.py` now exits with 0 at 200 and 500 ms, as does its control.

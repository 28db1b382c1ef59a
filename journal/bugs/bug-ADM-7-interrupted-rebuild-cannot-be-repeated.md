# ADM-7: `recover --catalog` could not be repeated if the named brokers had returned during it

- **State:** fixed
- **Test:** `TestInterruptedRebuildIsRepeatedWithoutNames` in `internal/catalog`
- **Change:** `recover --catalog` needs no names if every broker is running.

Found by an independent model tester. All brokers had abandoned the old catalog. The command then needed a name, and refused that of any running broker.

It now accepts none. `interrupted_recovery.py` and its control exit with 0.

# QMQ-7: a node sometimes took 512 MiB more memory at its start

- **State:** fixed
- **Test:** `TestHugePageHeapStaysUntouchedAfterACollectedBlock` in `internal/node/host`
- **Change:** A node's start no longer takes 512 MiB at times, whatever its `--memory-limit`.

Found by an independent model tester in 5 of 61 starts of a cluster, also on 8b2de0e: a broker with a limit of 128 MiB peaked at 530 MiB.

**Cause.** The request for huge pages allocates one block of 512 MiB that it never touches. But the runtime clears a whole block if it starts on pages that were used before.

**Fix.** It allocates 64 blocks of 8 MiB, so only those on used pages are cleared. The test failed in 10 of 10 runs before, and in none of 60 after. The script passed 60 of 60 runs.

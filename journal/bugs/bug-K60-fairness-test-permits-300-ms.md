# K60: the fairness test permitted a light client 300 ms

- **State:** fixed
- **Test:** `TestOverloadSlowsSubjectsEquallyAndNotALightClient` in `internal/gateway`
- **Change:** None for users. The test again compares the light client's whole wait with 20 ms, as the expected failure of K53.

From the project's earlier records. The system does not meet the 20 ms: see [K53](bug-K53-light-clients-share-the-queues.md). The limits of 300 ms in total and 20 ms at the gateway remain as ordinary assertions.

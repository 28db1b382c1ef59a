# K46: clients wait for seconds at twice the capacity

- **State:** no bug
- **Test:** `TestOverloadKeepsTheGoodput` in `internal/testing/sim`
- **Change:** None.

From the project's earlier records. At twice the capacity, a backlog grows by one second of work per second. So a publish must wait or be refused in any design, and `docs/guarantees.md` promises neither the 2 s nor the 5 ms there.

What must hold is checked: at three times the capacity the test keeps 90% of it as goodput, has no unknown outcome, and no failure from 10 s after the peak.
The waits of light clients are a bug: see [K53](bug-K53-light-clients-share-the-queues.md).

An independent model reviewer checked this verdict against the code and the promises, and agreed.

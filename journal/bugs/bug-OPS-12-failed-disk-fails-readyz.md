# OPS-12: a host that started beside a failed disk never became ready

- **State:** fixed
- **Test:** `TestFailedDiskPreventsAStopButNotReadiness` in `internal/catalog/control`
- **Change:** A failed disk no longer keeps restarted hosts out of the load balancer. The next host's SIGTERM and `safe-to-stop` still wait for that disk. It needs an upgraded catalog leader and no `finalize`.

A lead of an independent model tester, reproduced on real processes of both releases.

One of three hosts restarted on a full disk. It acknowledged publishes, and failed `/readyz` for all 20 s measured, although a disk fault should cost only the catalog vote.

Readiness required that the catalog can lose a voter, which concerns every host that starts while that disk is full. It now counts a running voter whose disk has failed. The check of a stop does not.

# K52: refusals continued for over 10 s after an overload

- **State:** not reproduced
- **Test:** `TestOverloadKeepsTheGoodput` in `internal/testing/sim`
- **Change:** None.

From the project's earlier records. 1ec3786 had passed only one run. `overload_recovery.sh` ran three times with rates of 30,000 and 200,000 publishes/s, because it had four CPUs instead of six.
The brokers' CPU was saturated in the peak, and the refusals ended within 10 s of it.

In the simulator, refusals ended within 6 s of 20 s at twice the capacity, for services and for phones. The test permits none from 10 s after a minute at three times the capacity.

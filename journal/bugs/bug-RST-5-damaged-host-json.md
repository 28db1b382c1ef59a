# RST-5: a damaged `host.json` keeps the whole host down

- **State:** fixed
- **Test:** `TestDamagedLayoutIsRebuilt` in `internal/node/supervisor`
- **Change:** A host with a damaged `host.json` logs that and starts the brokers that it finds in `--data-dir` and `--adopt`.

Found by an independent model tester. With an empty `host.json` after a crash of all hosts, one host exited with code 2, and all shards stayed unavailable because its broker was not proved gone.

`loadLayout` failed for a damaged file, although it rebuilds a missing one. It now treats an unreadable or invalid file as missing, and the host starts even if it cannot write a new one.
A file of a later format is still refused. `cluster.json` and `events.json` were already ignored if damaged.

`disk_faults_at_start.py` and its control exit with 0.

# FIE-7: full disks at a start were reported as a network fault

- **State:** fixed
- **Test:** `TestStatusNamesTheDisksThatFailAtAStartOfAllVoters` in `internal/catalog`

Found by an independent model tester. Without a leader, `status` matched the brokers' reports with the processes in the saved summary, which had all ended. So it listed running
brokers as unreachable, and none of their disk errors.

It now puts the answering processes in their place first, as a restore does.

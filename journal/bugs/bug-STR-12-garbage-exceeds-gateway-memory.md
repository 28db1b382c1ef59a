# STR-12: garbage took a gateway above its memory bound

- **State:** fixed
- **Test:** `TestGatewayHeapLimitLeavesRoomForTheProgram` in `internal/node/host`
- **Change:** A full gateway collects garbage 24 MiB earlier, so it stays within `--memory-limit` plus 64 MiB.

A lead of an independent model tester, reproduced in three of three runs on real processes: 193 to 197 MiB, against a bound of 192.

Clients that read no pongs filled the gateway's buffers, and HTTP requests then produced garbage. The collector's limit was the whole bound, although it does not count the program's 21 MiB.

`transport_input.py` now exits with 0, at 172 MiB in two runs. The additional collections were not measured.

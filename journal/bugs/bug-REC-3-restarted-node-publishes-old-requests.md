# REC-3: a restarted node publishes the HTTP requests that waited in its host's accept queue

- **State:** fixed
- **Test:** `TestRequestThatWaitedForARestartedNodeIsRefused` in `internal/gateway/httppublish`
- **Change:** On Linux, an HTTP request whose connection has waited 20 s for a gateway gets 503, also if that node has restarted meanwhile. This needs no `finalize`.

Found by an independent model tester. A host's only node hung for 210 s and was killed. Its successor published the requests from the start of the hang, whose keys had expired, after the clients' later messages on 60 of 60 topics.

The supervisor keeps the listener and its queue, and a gateway knew only its own process's pauses. It now asks the kernel for the connection's age when it accepts it, and applies the limit for a pause to that. macOS does not report the age.

MQTT already orders its connections by the same age. A native client publishes only after the gateway's Welcome. The wait of a pipelined request behind slow ones on its own connection is still not counted; that case was not run.

`http_request_waits_for_restart.py` and its control exit with 0.

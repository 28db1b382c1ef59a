# Redials on saturated CPUs

A cluster of 60 brokers and 940 gateways on one machine did not recover from a kill ([idle-cost.md](idle-cost.md)). Redials without a backoff were the suspect.
They are one cause of three. With the changes here, clusters recover from a pause of all brokers, but that one still does not recover from a kill ([SAT-1](bugs/bug-SAT-1-shared-cpus-stay-saturated.md)).

## Causes

The small case is `dev --brokers 18 --gateways 180 -- --spin off` without a load. All brokers get SIGSTOP for 4 s. Dials are the kernel's count of active opens.

1. **Abandoned dials.** A gateway replaced its connection every 1.4 s. The broker accepted each one too late, and still started a session on it, with all routes. The next one replaced that session. Open connections grew from 3,600 to over 80,000.
2. **The catalog's discovery.** A gateway without a leader asks up to 20 brokers per round, and each failure started a search for a relay with four more connections. Those were about half of all dials.
3. **The gateways' other work.** With 9 of 18 brokers killed or stopped and idle CPUs, a gateway used 21 to 28 ms per second instead of 8, and received routes were the largest part of its loop's work. This is unchanged.

## Options

These are single runs on two or three CPUs that other work shared, so they show the dial rates and little else. A row includes the earlier ones.

| Change | Dials/s | Result |
|---|---|---|
| None | 5,900 to 7,300 | No recovery |
| The handshake's timeout doubles to 5.2 s, and an abandoned dial starts no session | 5,800 to 6,500 | No recovery. The wrong guess was that the links made all dials |
| A gateway's discovery searches no relay; the wait for the first heartbeat doubles too | 1,000 to 2,100 | No recovery: sessions started, and then timed out. The longer wait was dropped, since it delays the detection of failures |
| Instead of that wait, a backoff of 1 to 8 s after short sessions | 800 to 1,800 | One of two runs recovered, after 20 s |

The final version (`link/timeout_backoff.go`) is narrower than the last row:

- **Only timeouts count.** After a reset, a gateway must be back before it counts as isolated.
- **The limit grows with the number of links that time out,** from the fifth on. A small cluster and a single bad link keep the timing that [K38](bugs/bug-K38-second-slow-broker.md) needs. Brokers do not back off.
- **After a handshake's timeout, the wait is on an open connection.** A broker that resumes finds one from every gateway. It is at most 5 s old, since no frame may be older than 10 s.

## Results

A cluster has recovered once its dials have stopped and its CPU use is as before, in steps of 5 s. Deliveries were not checked. The large case has `hivelane verify` as its load.

| Case | Before | After |
|---|---|---|
| Small, 5 CPUs, of which it uses 2 when idle; three alternating runs each | Two had not recovered after 35 s, and one did after 15 s | After 10, 15 and 10 s |
| Small, 3 CPUs, saturated before the pause | No recovery; 4,000 to 7,300 dials/s | No recovery in two runs; 1,300 to 1,800 dials/s |
| Large, 32 cores, of which it uses 16 before the fault; one kill | No recovery in 30 s; dials rose to 65,000/s, and connections to 250,000 | No recovery in 40 s; 10,000 to 15,000 dials/s, and at most 55,000 connections |
| Large; the pause of all brokers | Not run | Recovered after 20 s |

In the first 5 s after the kill, the gateways' CPU use tripled at only 3,700 dials/s. So redials do not start that collapse.

**Cost.** After several timeouts in a row on many links, a gateway can take up to 8 s to redial a broker that is well again. With TLS between nodes, the driver's own handshake still ends after 3 s and is repeated within 500 ms; that was not measured.

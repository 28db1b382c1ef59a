# The best configuration of each peer

A ratio to NATS means something only if NATS runs as well as it can. All figures: NATS 2.15.3, `backend.toml`, 6 server
cores, a 32-core VM that ran nothing else, one run of 3 s each, p99 of the worst group in ms. Single short runs: they rank
configurations and are not capacities. Scale 0.1 is 150,000 publishes/s and 309,000 deliveries/s.

## Core NATS

| Servers | Subject cache | Scale 0.03 | 0.1 | 0.2 |
|---|---|---|---|---|
| 1 | on (default) | 1.45 | 1,703 (8% steal) | |
| 2 | on | 0.95 | 287 (8% steal) | |
| 3 | on | 1.27 | 117 | |
| 6 | on | 1.56 | 9.2 | |
| **1** | **off** | 0.62 | 2.97 | 35 |
| 2 | off | 0.54 | 6.5 | |
| 3 | off | 0.93 | 13.6 | 194 |
| 6 | off | 1.55 | 2.93 | 117 |

The first guess, one server with its defaults, was the worst configuration: it collapsed at scale 0.1 with 40% of its cores
idle, and would have flattered Hivelane severalfold. The cache holds 1,024 subjects and the workload has 40,000, so nearly
every publish misses and takes the cache's write lock. More servers hid that by dividing the lock.

`GOGC` on one server at scale 0.1: 100 gave 3.03, 400 gave 2.97 and 2000 gave 2.02. The default here is 1000, with a memory
limit so that JetStream cannot exhaust the host. A topic is one subject token, so a lookup is one hash probe.

### With phones

`peak.toml` on 20 cores, one run of 10 s each, p99 in ms of the small topics and of surge:

| Servers | Scale 0.02 | 0.035 | 0.05 |
|---|---|---|---|
| 7 | | 2.5; 23 | |
| 10 | 1.1; 18 | 27; 27 | 12; 34 |
| 20 | 1.7; 12 | 4.3; 17 | 94; 72, with lost messages |

A server writes a topic's fan-out from one goroutine, so more servers shorten it, and that is the default with hot topics. Fewer servers suit the small topics. Try both.

## JetStream, 3 replicas in memory

| Servers | Streams | Scale 0.005 | 0.015 | 0.03 |
|---|---|---|---|---|
| 3 | 1 | 2.54 | 21.4 | |
| 3 | 3 | 2.54 | 9.4 (12.4 with the cache on) | 26.6 |
| 3 | 6 | 1.83 | 11.3 | |
| 3 | 24 | 2.90 | 12.7 | |
| **6** | **6** | | 6.1 | |

Subscribers use the stream's republish feature and read the stream only to resume or to fill a jump. Consumers were not
measured: the workloads would need one per subscription, tens of thousands, with churn.

## NATS's MQTT listener

It speaks MQTT 3.1.1, and creates a JetStream consumer for each QoS 1 subscription, so the default limit of 1,000 consumers had to
go. `peak.toml` with TLS on 3 cores of a shared VM, one run each: QoS 0 is correct at scale 0.001. QoS 1 is correct at 0.0002, and
at 0.001 its publishes and subscribes time out, with one server or three. 71% of that server's profile is the deletion of consumers,
each of which checks the stream's messages against the other consumers. The workload's churn is therefore its limit.

## Not tried

Leaf nodes, route pool sizes, JetStream's batch publishing, and other server counts for the workloads with phones, where the
file limit already forces one server per 17,000 connections.

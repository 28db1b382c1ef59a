# Figures that were wrong

A tester used the dashboard as an operator would, and found seven wrong answers. Each figure had been taken from the nearest counter, which measured something else.

| Shown | Cause | Now |
|---|---|---|
| No lag for an MQTT subscriber that was 52 s behind | Deliveries counted only until they were sent | They count until they are acknowledged. Each one in flight keeps its timestamp, in 8 bytes |
| Healthy for 3.5 s without a gateway, after the catalog's leader died too; and for 5 s with hung gateways | Only the catalog's sessions listed gateways, and a new leader waits 8 s for them | Each broker reports the gateways whose links it has lost, and a majority decides. In one run each: critical throughout, and critical after 1.9 s |
| After a pause of the serving node, its old answer as live | The page stamped an answer with its arrival | The page repeats a request after 4 s, and the node repeats a sample that spans a pause |
| `partitioned` between `down` and `up` | A broker reports before it has dialed its peers | It stays `down` for its first 2.5 s without links |
| 100 publishes/s on a topic that refused all | Results do not name their topic | While an operator watches, ingress wraps the sinks of that topic's publishes, and counts the refusals by reason |
| No message on a topic with a retained one | Only the retention window was read | The retained message is listed too |
| A filter's whole lag on each of its topics, and no row for an absent consumer | A gateway knows only filters | See below |

## Lost gateways

The first idea was that each broker reports the roles to which it has no link. That is one byte, but a new cluster would be critical from its first gateway's session until the
next reports. A list of lost links says nothing about a gateway that is only starting, and is empty while nothing fails.

## The lag in one topic

Groups and checkpoints are measured exactly, by the brokers' existing backlog query with the topic in place of the filter. A connected wildcard has no such cursor: its unhandled
messages can be in the SDK, in flight or behind the gateway. But it catches up in the order of age, so the topic's leader counts the messages that are newer than the filter's oldest unhandled one.
That is marked as an estimate.

The first version derived that message's time from the lag, and showed 0 for an SDK subscriber: its lag is as old as its last report. The timestamp itself is now passed on.

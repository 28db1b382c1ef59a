# A first deployment from the manual alone

**Question.** Can an engineer who has read only the README, `docs/`, `--help` and `go doc` build and operate a service?
A model that had not seen the code tried it once, at e5258069.

## The run

Three hosts with two nodes each, TLS and tokens ran in network namespaces on three shared CPUs, with the files of
`deploy/` and without systemd. Ten drivers (Paho Python 1.6.1, MQTT 5, QoS 1 with counters) connected through HAProxy.
Two Go dispatchers in a group offered each trip to an absent driver for 1 s, then to a present one, and assigned it with
a conditional publish. Go riders requested 10 trips/s, followed the location latest-only, and read the state's history.

Under that load, a host was cut off and killed, a dispatcher was killed, and the host was replaced. An invalid request
became a dead letter and was redelivered. The token key was rotated twice, and the cluster was shut down and started.

| Check | Result |
|---|---|
| Trips requested and completed | 1,137 of 1,137, and the dead letter's |
| Trips assigned or driven twice | 0 |
| Riders whose states differed from the history or the driver's record, or whose locations went back | 0 |
| Gap notices, errors of Go publishes, lost MQTT sessions | 0 |

Pauses and the completeness of the locations were not measured, and no two assignments raced.

## What failed

**Paho Python loses publishes that have a counter.** One driver was closed with 0x83 after the host's failure. The
library sends a new publish ahead of its queue while it awaits a CONNACK, [as was known](mqtt-stock-clients.md), so the
queued ones have lower counters and are refused. The manual recommended counters without saying so. Each row is one run
of 800 publishes to one topic, with `hivelane disconnect` called four times:

| Publisher | `on_publish` calls | Stored |
|---|---|---|
| With a counter | 272, until the library's thread ended ([K33](bugs/bug-K33-tls-clients-stop.md)) | 142 |
| Without one | 800 | 800, with 4 inversions |
| With a counter, and waiting for each PUBACK | 800 | 800, in order |

The gateway acknowledged nothing falsely, and cannot store the older publishes without breaking their order. So the
manual now gives the last row's rule, and the close names the counter instead of an unknown outcome. The gateway
has since learned to [restore the order](mqtt-overtaking.md).

| Step or message | Fault | Change |
|---|---|---|
| Recipe "Assigning once" | The token that the page prescribed may not publish its topic. | It names another token. |
| Load balancer, step 1 | `credentials --host` refuses an existing set. | The step and the error name `--renew`. |
| `--check-config` | It fails with the shipped `host.toml`, since only the unit sets `--data-dir`. | The upgrade has the whole command. |
| Replacing a machine | `remove` is refused until the repair has ended, and the services' server lists were not mentioned. | Both are steps. |
| `shutdown` | It said "This cannot be undone", although it loses nothing. | It says that it cannot be cancelled. |
| `status`, `drain`, `placement`, `/readyz` | "Group" meant a shard, and "4 brokers have registered, and the cluster has 3 founders" gave no reason to wait. | Reworded |
| f, loss beyond f, ingress, egress | The SDK's page and the recipes used them before any definition. | Concepts defines them. |

## The shortened manual

The same model then compared the manual with that of 098370e4: the users' and operators' pages in full, and the others
by their quoted identifiers. `guarantees.md` promises no less. Restored were the JSON fields of `groups`, the refusal to
upgrade before the previous finalize, a pause of 2.05 s in the systemd run, the end of sessions after a power cut, and
six smaller rules and formats. The benchmark's report fields remain a reference to their declaration.

# The reproduction scripts before each release

## The scripts before the sixth version

The testers' reports on 8b2de0e and d4d5e483 have a script for each find. A model that wrote none of the code ran all of them at 41f1ee7c, and again at fd89fed7, on six CPUs of a busy machine.
Each script has its report's commit and directory. The load tests of d4d5e483 had the CPUs alone, and the others ran up to twelve at a time.

| | Cases | Pass at 41f1ee7c | Pass at fd89fed7 |
|---|---|---|---|
| Scripts of 8b2de0e | 87 | 84 | 84 |
| Scripts of d4d5e483 | 28 | 21 | 23 |
| Further cases that their variables select | 11 | 9 | 9 |
| Adapted copies | 8 | 8 | 7 |

They found one regression, [REG-1](bugs/bug-REG-1-handshake-share-feeds-itself.md), and no new loss or wrong answer. The soak had 2 minutes of load instead of 30, and the upgrades started from d4d5e483. Only one control was run.

### Those that do not pass

The release d4d5e483 fails each of these scripts too. For the first, that is the result of its report.

| Script | Result | Reason |
|---|---|---|
| d4d5e483 `stress/wildcard_sessions_collapse_the_cluster.sh` | A pause of 19.8 s at 41f1ee7c | REG-1. It passes since fd89fed7. |
| 8b2de0e `mqtt/client_library_faults.py`, all three cases | Two repeats and a loss at QoS 2 | Faults of libmosquitto and Paho, which [K12](bugs/bug-K12-repeats-by-client-libraries.md) and [the manual](../docs/mqtt.md#qos-2-deliveries) describe. |
| 8b2de0e `restore/renewal_after_peer_ca_rotation.py` | The renewal is refused | It omits the step that [RST-6](bugs/bug-RST-6-renewal-after-new-peer-ca.md) added to the manual. A copy with that step passes. |
| 8b2de0e `stress/overlapping_filters_stall_brokers.py` | Incomplete | The limit of [STR-9](bugs/bug-STR-9-overlapping-filters.md) refuses its filters. A copy that accepts refusals passes, with a pause of 58 ms. |
| d4d5e483 `adoption/planned_stop_loses_state.py` | The last second's state is lost, or the retained message is marked | Two SIGTERMs count as a power cut. A copy with `hivelane shutdown` loses nothing. Another one signals 15 s after the publish: the retained message survives, and the session that lacks a message ends. |
| d4d5e483 `adoption/location_rule_ends_session.py` | The session ends | Its rule lacks `--mqtt-delivery latest`. With that, the event arrives and the connection stays open. |
| d4d5e483 `adoption/mqtt_member_concurrency.py` | 26 of 100 requests in 19 s | Its member does not set `group_concurrency`. With that, all arrive before the first call ends. |
| d4d5e483 `stress/second_crash_needs_an_operator.sh` | About 8,000 refusals | Two crashes before the repair are a [loss beyond f](../docs/cluster.md#losing-a-shards-majority). With 8 s between them it passes. |
| d4d5e483 `stress/reconnect_storm_publishes_wills.sh` | The last of 12,000 phones returns after 9.6, 7.9 and 7.4 s, against a limit of 3 s | A [missed aim](handshakes.md#the-cost-of-a-connect): one core cannot make that many TLS handshakes in 2 s. No will is published. d4d5e483 took 7.4 s, and published 4,523. |
| d4d5e483 `stress/services_wait_behind_phone_handshakes.sh` | Services pause for 3.9, 2.1, 2.7 and 1.3 s; d4d5e483 for 5.7 s | They share a process with 9,000 dialing phones, in which a TCP dial took up to 2.7 s. So it passed in one of four runs. |
| A copy of that script, whose services have their own process | 0.20, 0.96 and 0.44 s at 41f1ee7c; 0.28, 1.14, 0.22 and 0.28 s with REG-1's fix | All keep the original's 2 s, but so does d4d5e483, with 1.7 s. So the copy's limit is 1 s, which one run missed. The spread was not traced. |

Where a script has several figures, the first is of 41f1ee7c, and the others have REG-1's fix.

`adoption/http_precondition_ignored.py` of d4d5e483 passes because both requests are refused. A copy with `?retain=true` requires the statuses 200 and 412, and passes too.

### Files that are no checks

| Kind | Files |
|---|---|
| Libraries and helper programs | Each `common.py` and `harness.py`; `corecheck`, `hostcheck`, `sdkcheck`, `stresscheck` and their runners; the small clients and providers; `adoption/ridehail` |
| Measurements and patches, which assert nothing | d4d5e483 `limits/`, `design-review/`, `stress/handshake_queue.patch`, and `performance/` except `wildcard_resume.sh` |
| Replaced | 8b2de0e `design/differential_test.go` no longer compiles beside its successor, `TestRestoredReplicasApplyIdentically`, which passes. |

## The scripts of 9bf675b9, before the seventh version

A model that wrote none of the fixes ran the scripts of the reports on 9bf675b9 at 77fc778a, and again at 242a7fa0. They ran about nine at a time, on four CPUs of a busy machine.
This run omits the nine scripts of overload and `performance/`, and the random load generators. The upgrade started from 9bf675b9.

| | Cases | Pass at 77fc778a | Pass at 242a7fa0 |
|---|---|---|---|
| Unchanged scripts | 116 | 104 | 105 |
| Their controls | 116 | 110 | 110 |
| Further cases that their variables select | 10 | 10 | Not run |
| Adapted copies | 10 | 10 | 10 |
| Their controls | 10 | 10 | 10 |

They found no regression. Each script that failed at 77fc778a was run again alone, and failed again, except the last two below. A star marks the six whose controls fail for the same reason.

| Script | Result | Reason |
|---|---|---|
| `leads/gap_notice_follows_retained_messages.py` | 200 newer messages precede the notice | [UNL-21](bugs/bug-UNL-21-notice-follows-retained-messages.md), which is open. |
| `adoption/ca_rotation_closes_all_phones.py` \* | HAProxy does not start | It does not install the new `hivelane.lua`. With that, no phone is closed. |
| `field/ca_rotation_closes_balanced_clients.py` \* | The same | With that file, the balancer keeps accepting clients. |
| `field/balancer_reload_ends_silence_detection.py` \* | The same | With that file, the silent host's connections close after 0.6 s at 77fc778a. |
| `adoption/error_event_has_no_id.py` \* | The stream does not start | An empty `after` gets 400. A copy that omits it gets all 60 messages, and 55 from 9bf675b9. |
| `field/error_event_erases_resume_position.py` \* | The same | A copy that omits it misses no message, and all from 9bf675b9. |
| `leads/running_gateway_isolates_brokers_after_restore.py` \* | The catalog has no leader | A restore from snapshots now needs `recover --catalog`. With that, no node is isolated. |
| `core/recorded_purge_removes_later_messages.py` | `purge` exits with 1 | It now does so while a broker is down. A copy that expects that code reads all 100 later messages. |
| `field/kubernetes_shutdown_does_not_stop.py` | Two hosts keep running, with a `lost` gap | It lacks the manifests' `--wait-after-shutdown`. With that, all stop, without a gap. |
| `leads/gateway_crash_repeats_messages_after_dead_letter.py` | No dead letter within 20 s | Five attempts now take at least that long. A copy with `--max-attempts 4` has no repetition, and has one on 9bf675b9. At 242a7fa0 the original's member did not join. That step alone failed in 2 of 60 runs, because the script does not wait for its gateway, which closes clients until it has joined. |
| `record/connect_waits_on_a_restarting_host.py` | A CONNECT waits for 3.3 and 3.1 s, in 2 of 6 runs; 1.1 s alone | It takes two of four hosts away, so the session's shard can lack a majority. A host that joins within its first second then holds the CONNECT for 2 s more. A copy counts a wait only if another host can answer: at most 1.3 s in 32 rounds. Those rounds did not meet the wait of 3 s, so its cause is inferred from the logs of one other run. It fails narrowly on 9bf675b9, with 2.0 s. |
| `stress/shutdown_locks_out_consumers.sh` | Incomplete in one run | 1,439 publishes of its setup were refused as overload, beside eight other scripts. It passed alone, and at 242a7fa0. |

`clients/catch_up_times_out_publishes.sh` passes, but its acknowledgment took 15 s at 77fc778a, as [API-10b](bugs/bug-API-10b-proxy-hides-a-slow-link.md) describes.

At a3f1d8f3, the 34 scripts of `core/`, `operations/`, `mqtt/` and `release/` and the Kubernetes one passed, two of them as adapted copies. One first met that run's timeout of 100 s, which is its usual duration.

At 77e097ae, another model ran the scripts, further cases and adapted copies again, fourteen at a time on six CPUs, without controls. The first eleven scripts of the table failed, and the rest passed, with one exception: 31,638 publishes of the setup of `stress/shutdown_drops_saved_messages.sh` were refused as overload. It passed alone. `stress/shutdown_locks_out_consumers.sh` ran only with CPUs of its own.

## The scripts of 8b2de0e and d4d5e483, before the seventh version

A model that wrote none of the fixes ran them at edb523db, on a busy machine. The load tests of d4d5e483 had three or six CPUs alone, except `second_crash_needs_an_operator.sh`. The others ran up to eleven at a time on three CPUs.
The upgrades started from 9bf675b9, and the soak had 2 minutes of load instead of 30. No control was run.

| | Cases | Run | Pass |
|---|---|---|---|
| Scripts of 8b2de0e | 87 | 87 | 84 |
| Scripts of d4d5e483 | 28 | 26 | 20 |
| Further cases that their variables select | 10 | 10 | 8 |
| Adapted copies, written anew | 12 | 12 | 12 |

They found no regression. The release 9bf675b9 fails each script of this table too, except the first.

| Script | Result | Reason |
|---|---|---|
| d4d5e483 `field/forbidden_publish_blocks_client.py` | Incomplete | Its fifth CONNECT gets the return code 5 of [UNL-38](bugs/bug-UNL-38-forbidden-publish-loops-for-ever.md), which the changelog lists. A copy requires that code for this CONNECT only, and gets all three permitted messages. |
| 8b2de0e `mqtt/client_library_faults.py`, all three cases | Two repeats and a loss at QoS 2 | [K12](bugs/bug-K12-repeats-by-client-libraries.md), as before. |
| 8b2de0e `restore/renewal_after_peer_ca_rotation.py` | The renewal is refused | It omits the manual's step that copies the CA's key. A copy with that step passes. |
| 8b2de0e `stress/overlapping_filters_stall_brokers.py` | Incomplete | The limit of [STR-9](bugs/bug-STR-9-overlapping-filters.md) refuses its filters. A copy that accepts refusals has a pause of 162 ms. |
| d4d5e483 `adoption/planned_stop_loses_state.py` | Incomplete, since `retained` reports a possible loss and exits with 1 | Two SIGTERMs count as a power cut. A copy with `hivelane shutdown` loses nothing. Another one signals 15 s after the publish: the retained message survives, and the session that lacks a message ends, as on 9bf675b9. |
| d4d5e483 `adoption/location_rule_ends_session.py` | The session ends | Its rule lacks `--mqtt-delivery latest`. With that, the event arrives and the connection stays open. |
| d4d5e483 `adoption/mqtt_member_concurrency.py` | 26 of 100 requests in 19 s | Its member does not set `group_concurrency`. With that, all arrive. |
| d4d5e483 `stress/second_crash_needs_an_operator.sh` | About 8,000 refusals, as on 9bf675b9 | Two crashes before the repair are a loss beyond f. With 8 s between them it passes. |
| d4d5e483 `stress/reconnect_storm_publishes_wills.sh` | The last of 12,000 phones returns after 7.4 s, against a limit of 3 s; on 9bf675b9 after 11.2 s | [UNL-43](bugs/bug-UNL-43-phones-wait-for-their-handshakes.md), which is open. A copy without that limit, and so less strict, shows that no will is published. It took 7.9 s. |

`stress/services_wait_behind_phone_handshakes.sh` passed its one run, with a pause of 0.55 s. The copy whose services have their own process had 0.76 s, against its limit of 1 s.
The copy of `adoption/http_precondition_ignored.py` gets the statuses 200 and 412.

Three scripts that count as passed failed their first run:

| Script | First run | Second run |
|---|---|---|
| 8b2de0e `groups/late_puback_acknowledges_other_message.py` | The runner had not set `NODE_PATH`. | Passes with it. |
| 8b2de0e `stress/wildcard_pins_stall_brokers.py` | A publish of its setup was refused, beside ten other scripts on saturated CPUs. | Alone, a pause of 134 ms. |
| d4d5e483 `adoption/group_call_blocks_other_trips.py` | 460 of 750 calls started late, on the same CPUs. | Alone, none. |

Two scripts of d4d5e483 were not run. `stress/large_broker_kill_delays_mqtt_clients.sh` needs 30 GB of memory, and the run had 12.
`performance/wildcard_resume.sh` needs five consecutive CPUs. A copy that pins no node resumed its sessions in 0.1 s.

## All three sets, with the seventh version's final code

At 430499dd, 272 cases ran once, fourteen at a time on 13 CPUs of a busy machine, without controls. They are the scripts of the sections above, their further cases and the adapted copies.
248 passed. 21 failed for the reasons above. `large_broker_kill_delays_mqtt_clients.sh` ran this time, and passed.

Three more were incomplete in their setup on saturated CPUs, and passed alone: `start_without_a_host_overfills_brokers.sh` and `shutdown_doubles_topic_memory.sh`, whose fill had refusals, and `wills_wait_for_rolling_restart.py`, whose first connection was reset.

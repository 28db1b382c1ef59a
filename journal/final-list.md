# What was fixed since 8b2de0e, and what was not

[bugs.md](bugs.md) has every ID. At d4d5e483, 434 were fixed, 11 were no bug, 6 were not reproduced, and 66 were open. The fixed ones include regressions of other fixes, and a suffix such as `b` usually marks a part of one bug.
The latest testers still found new bugs, so expect more; [leads-open.md](leads-open.md) has their untraced leads.

An independent model reviewer classified the open bugs, except the last ones found: HMQ-1, LEA-3, PAU-10, PAU-11. Each table has the worst first, and the [known issues](../docs/known-issues.md) have the triggers and tests.

## No time for an attempt

| ID | Reason |
|---|---|
| [ADM-3b](bugs/bug-ADM-3b-exact-restore-keeps-its-vote.md) | Proof covers the vote; avoiding the returning broker's exit was never attempted |
| [FMQ-4b](bugs/bug-FMQ-4b-no-room-for-one-delivery.md) | Listed attempt is FMQ-4's kept fix; the rest is only reasoned |
| [QFX-2](bugs/bug-QFX-2-will-precedes-the-bans-sweep.md) | Proof covers only entries already appended, not the next term's first entry |
| [LOG-2c](bugs/bug-LOG-2c-progress-of-many-wildcards.md) | Argument excludes only a single record; further records were never tried |
| [YCO-3b](bugs/bug-YCO-3b-isolated-replica-misses-a-purge.md) | Proof assumes only replicas know a purge; the catalog could inform lone survivors |
| [K18b](bugs/bug-K18b-unreported-call-repeats.md) | File admits that the third case is fixable; nothing was built |
| [ADM-9b](bugs/bug-ADM-9b-long-election-on-slow-disks.md) | Partial fix only; one transaction for term and vote was never built |
| [K35](bugs/bug-K35-slow-host-passes-for-overload.md) | Partial fixes only; the trial for the rest changed the simulator, not Hivelane |
| [K42](bugs/bug-K42-listeners-wait-for-their-keepalive.md) | Impossible for MQTT 3.1.1; MQTT 5's Server Keep Alive was never tried |
| [K54](bugs/bug-K54-large-payloads-delay-small-topics.md) | No fix was built; the trial changed only the test's client |
| [CAT-1](bugs/bug-CAT-1-catch-up-competes-with-its-feed.md) | A feed that carries only the heads was not built |

## Tried and failed

| ID | Reason |
|---|---|
| [MQTT-2b](bugs/bug-MQTT-2b-expired-session-and-offline-queue.md) | Marking every key broke new clients' Session Present; undone |
| [K9](bugs/bug-K9-state-reverts-beyond-f.md) | Leader-only acknowledgments ran: 21 ms instead of 1 ms, and still incomplete |
| [PER-2b](bugs/bug-PER-2b-ping-behind-a-large-backlog.md) | Unsolicited PINGRESPs reset clients (ZMQ-1, ZMQ-2); undone |
| [XMQ-8b](bugs/bug-XMQ-8b-long-outage-drops-last-publish.md) | Unlimited retries filled the gateway; longer ones only move the limit |
| [XMQ-7b](bugs/bug-XMQ-7b-retry-under-another-client-id.md) | Counter fence locked out valid retries for 186 s |
| [K12](bugs/bug-K12-repeats-by-client-libraries.md) | Single PUBREL lost messages and was undone; Paho's repetition is indistinguishable |
| [RCD-2e](bugs/bug-RCD-2e-qos2-before-a-late-confirmation.md) | Omitting the repetition lost messages (XMQ-1); undone |
| [ZRE-1](bugs/bug-ZRE-1-retained-message-precedes-the-gap-notice.md) | Early notice lost messages (GDE-1, GDE-2); undone |
| [PER-3b](bugs/bug-PER-3b-refresh-behind-throttled-publishes.md) | Early refresh caused GIN-1 and GIN-3; undone. Adoption at the expiry is untried |
| [K16](bugs/bug-K16-repeated-deliveries.md) | Save before each delivery broke the latency limit; QoS 0 part is impossible |
| [HMQ-1](bugs/bug-HMQ-1-offline-qos2-sessions-fill-the-reserve.md) | A lower limit closed the sessions of FMQ-4 once; limiting them without a close is untried |
| [FMQ-2](bugs/bug-FMQ-2-pins-fill-the-brokers.md) | Lower pin limit caused GIN-2 and was undone; proportional variant failed too |
| [CON-8b](bugs/bug-CON-8b-many-waiting-shards.md) | Raised limits ran on processes: pause remained, heap grew to 226 MiB |
| [PHO-7b](bugs/bug-PHO-7b-many-sessions-at-the-share.md) | Exemption for wills filled the brokers (YMQ-4); some limit must remain |
| [WPA-1b](bugs/bug-WPA-1b-round-trip-above-the-producers-window.md) | Wider window broke the recovery from an overload |
| [WPA-1c](bugs/bug-WPA-1c-varying-delay-passes-for-a-queue.md) | Five attempts ran; the last lengthened K28's catch-up |
| [K29](bugs/bug-K29-leaders-rotate-on-slow-links.md) | Several variants ran; the pause stayed, and the best would break G14 |
| [K33](bugs/bug-K33-tls-clients-stop.md) | FIN and RST both ran; each stops some client. Longer drain wait untried |
| [PAU-8](bugs/bug-PAU-8-mqtt-resumes-on-a-degraded-gateway.md) | Rejecting MQTT clients left those that connect once without a CONNACK |
| [PAU-7b](bugs/bug-PAU-7b-many-phones-wait-on-an-outlier.md) | Simultaneous moves worked in simulation; left out for the risk of reconnect storms |
| [PAU-2](bugs/bug-PAU-2-several-starved-nodes.md) | Skipping the pre-vote still failed six of 400 seeds |
| [PAU-4](bugs/bug-PAU-4-three-slow-brokers-in-a-row.md) | Limited catch-up failed 9 seeds instead of 1; three newer seeds are untraced |
| [PAU-5](bugs/bug-PAU-5-failover-on-a-distant-network.md) | Removing overdue followers from chains lengthened another pause to 2.1 s |
| [K37](bugs/bug-K37-lost-zone-with-jitter.md) | Shorter link timeout and no admission ran; pauses stayed above 2 s |
| [K41](bugs/bug-K41-phones-lose-a-zone.md) | Eight dials exceeded the back-off test's limit |
| [K43](bugs/bug-K43-phone-on-a-delayed-gateway.md) | Heartbeats every 100 ms left all 20 seeds above the limit |
| [K44](bugs/bug-K44-pauses-add-up.md) | Suspicion after 500 ms ran; left out for the risk in overloads |
| [K45](bugs/bug-K45-pauses-under-a-cap.md) | Fixed window left pauses of 50 to 95 s; per-topic fairness not built |
| [K47](bugs/bug-K47-new-delay-holds-phones.md) | Higher threshold left the 3.7 s and broke the pacing test |
| [K48](bugs/bug-K48-service-falls-behind.md) | Admitting the first dial left 2.2 s and would defeat load balancers |
| [K51](bugs/bug-K51-dead-gateway-holds-leases.md) | Shorter lease overlapped running calls after a gateway's pause |
| [K53](bugs/bug-K53-light-clients-share-the-queues.md) | Queue of 15 ms lowered the goodput below G17's 90% |
| [K61](bugs/bug-K61-weakened-tests.md) | Limit of 100 ran and lengthened pauses to 3 to 5 s |

## No fix is possible, or another promise forbids it

| ID | Reason |
|---|---|
| [K3](bugs/bug-K3-recover-of-running-brokers.md) | Partition is indistinguishable from a crash; fencing conflicts with O5 and O15 |
| [ADM-2b](bugs/bug-ADM-2b-old-voters-acknowledge-publishes.md) | Indistinguishable from a power loss, after which O13 requires unaided re-creation |
| [K4](bugs/bug-K4-libmosquitto-loses-qos2.md) | Same packets as from a correct client whose PUBCOMP was lost |
| [K7](bugs/bug-K7-acknowledgment-before-work.md) | A worker that finished before its crash sends the same bytes |
| [K5b](bugs/bug-K5b-unread-qos0.md) | Read and unread QoS 0 messages give the server identical input |
| [K6](bugs/bug-K6-valid-dead-letter.md) | Valid and invalid messages give identical results; W10 requires the dead letter |
| [SES-6c](bugs/bug-SES-6c-closed-connect-of-unknown-age.md) | Abandoned and prompt CONNECTs arrive as identical segments without a time |
| [K13](bugs/bug-K13-repeated-publish-stored-twice.md) | QoS 1 repetition is indistinguishable; QoS 2 remainder needs unbounded records (X19) |
| [PHO-5](bugs/bug-PHO-5-stored-publish-gets-a-refusal.md) | Earlier storage is unknowable; each of MQTT's three answers breaks a promise |
| [SES-9](bugs/bug-SES-9-paho-go-repeats-qos2.md) | Library defect; a lost PUBREC and a lost PUBLISH are indistinguishable |
| [RCD-2d](bugs/bug-RCD-2d-late-subscribe-after-a-repeated-absence.md) | Both kinds of client send identical packets; either alternative loses a message |
| [PHO-13b](bugs/bug-PHO-13b-provisional-cursor-without-a-clock.md) | No clock orders the SUBSCRIBE (G1, M17); B5 forces the delivery |
| [K15](bugs/bug-K15-shared-subscription-outlives-sessions.md) | W15 and MQTT 5 require opposite behavior |
| [K19](bugs/bug-K19-false-gap-notices.md) | An exact answer needs all expired topics (X19); B8 forces the notice |
| [CORE-8b](bugs/bug-CORE-8b-many-idle-topics-of-a-filter.md) | G4 needs unbounded state, X19 forbids it; an unlimited build confirmed the growth |
| [K26b](bugs/bug-K26b-restart-with-less-memory.md) | G8, X19 and B1 exclude every option |

## Checks at ce770e6c

The full CI and 100,000 new simulator seeds passed. So did 168 of the 169 reproductions and controls of 8b2de0e; the other is K12. The speed was not measured again.

Two tests are weaker than those that they replaced: `TestAnnouncementOfACallEndsAtItsOwnTimeout` does not check that an announcement stops, and `TestLateAnswersIdleNoHandler` has no late save.

Records of 30 minutes at f = 1 and f = 2 had no violation in 68 million deliveries and 401 faults, and the soak passed. SDK clients paused for at most 1.9 s. Other pauses were not judged or traced: MQTT reached 3.3 s, and groups 5.6 s, above the 3.5 s of K51.

# Bugs

Each bug that was known at 8b2de0e or found since. Its file has who found it, how it showed, its cause, the fix or the failed attempts, and the cost.
The open ones are the [known issues](../docs/known-issues.md); `TestKnownIssuesAreTheOpenBugsAndTheExpectedFailures` keeps the lists equal.
A documented one is behavior of MQTT or of a client library, or an intended deviation: the manual states it, and an ordinary test asserts it.
An unmet one is a speed target that only a benchmark shows.
[final-list.md](final-list.md) says why the bugs of d4d5e483 stayed open; the later ones' files say it themselves.

## Outcomes since 9bf675b9

- **Tried and failed, or fixed only in part (36):** CAT-1, CLI7-3b, CLI9-7b, DSN-1b, DSN-2b, K29, K33, K37, K41, K43, K44, K45, K47, K48, K53, K54, LIM10-2b,
  LIM-3c, LIM-8, MOB-4c, MQT9-3b, MQT9-7c, PAU-2, PAU-4, PAU-5, REC10-2b, SAT-1, UNL-21, UNL-25c, UNL-31c, UNL-43, UNL-46, UNL-47, WPA-1b, WPA-1c, WPA-3.
- **No fix is possible, by the argument in the file (21):** ADM-2c, ADM-3d, CLI9-9b, CLI10-1, HOS9-3b, K1b, K3, K9f, K26b, K42, LAS9-2b, MOB-4b, MQT7-2c,
  PAH-1b, PAH-2, PHO-7b, PHO-14, RTY-3b, UNL-14, UNL-40b, YCO-3c.
- **Not reached: what remains had no real attempt (10):** API-10b, FIN10-1, GRP7-6d, HOS9-2b, HOS9-3c, LAS10-3, MOB-6b, PAU-15b, SIM10-4, UNL-34.
- **Fixed, including bugs that other fixes had caused (282):** ADM-14b, ADO-3, ADO-5, API-1, API-2, API-4b, API-5, API-7, API-9, API-14, API-15, ARC7-1, ARC7-2,
  ARC7-3, ARC7-4, ARC7-5, CLI7-1, CLI7-2, CLI7-2b, CLI7-3, CLI7-4, CLI7-5, CLI9-1, CLI9-3, CLI9-4, CLI9-5, CLI9-6, CLI9-7, CLI9-8, CLI9-9, COG-1, COG-2, COG-3,
  COG-4, COG-5, COG-6, COG-7, COG-8, COG-9, COG-9b, COG-9c, COG-10, COG-11, COG-12, DSN-1, DSN-1c, DSN-1d, DSN-2, DSN-3, DSN-3b, DSN-4, DSN-L4, DSN-P1, DUR-1,
  DUR-2, DUR-3, DUR-4, DUR-5, DUR-6, DUR-7, DUR-8, DUR-9, DUR-10, DUR-11, FIE-1, FIE-2, FIE-3, FIE-4, FIE-5, FIE-6, FIE-7, FIE-8, FMQ-4c, GRP7-1, GRP7-1b,
  GRP7-1c, GRP7-2, GRP7-3, GRP7-4, GRP7-5, GRP7-6, GRP7-6b, GRP7-6c, GRP7-6e, GRP7-7, GRP8-1, GRP8-2, GRP8-6, GRP9-1, GRP9-2, GRP9-3, GRP10-1, GRP10-2, GRP10-3,
  GRP10-4, HOS9-1, HOS9-2, HOS9-3, HOS9-4, HOS9-5, HOS9-6, HST-P0, K9e, K61, LAS9-1, LAS9-2, LAS10-1, LAS10-2, LAT10-1, LEAD-4, LEAD-5, LEAD-6, LEAD-8, LED10-1,
  LED10-2, LED10-3, LED10-4, LED-1, LIM8-1, LIM8-2, LIM8-3, LIM10-1, LIM10-2, LIM-3, LIM-3b, LIM-4, LIM-5, LIM-6, LIM-7, LIM-8b, MOB-1, MOB-2, MOB-3, MOB-4,
  MOB-5, MOB-6, MOB-7, MOB-8, MOB-9, MOB-10, MQT7-1, MQT7-2, MQT7-2b, MQT7-3, MQT7-4, MQT9-3, MQT9-4, MQT9-5, MQT9-7, MQT9-7b, OPE-1, OPE-2, OPE-3, OPE-4,
  OPE-5, OPE-6, OPE-7, OPE-8, OPE-9, OPR7-1, OPR7-2, OPR7-3, OPR7-3c, OPR7-4, OPS7-1, OPS7-2, OPS7-3, OPS7-5, OPS7-7, OPS9-1, OPS9-2, OPS9-3, OPS9-4, OPS9-5,
  OPS9-6, OPS9-7, OPS10-1, OPS10-2, OPS10-3, OPS10-5, PAC9-1, PAU-7b, PAU-8, PAU-12, PAU-14, PAU-17, PRF-1, PRF-3, PRF-4, PRF-5, RCK-1, RCK-2, RCK-4, REC7-1,
  REC7-2, REC7-3, REC9-1, REC9-2, REC10-1, REC10-2, REG-2, REL-1, REL-1b, REL-2, RTR-1, SAV7-1, SAV7-2, SAV7-3, SAV7-3b, SAV7-4, SAV7-5, SAV7-6, SDK10-1,
  SES8-1, SIM10-2, SIM10-3, SIM-EXP, SIM-LAT, STA9-1, STA9-1b, STA9-1c, STA9-2, STA9-3, STA9-4, STA9-5, STA9-6, STA10-1, STA10-2, STA10-3, STA10-4, STP-1,
  TOP-1, TOP-1b, TOP-3, TOP-4, TOP-5, UNL-3, UNL-4, UNL-4b, UNL-5, UNL-5b, UNL-5c, UNL-9, UNL-10, UNL-12, UNL-13, UNL-15, UNL-16, UNL-17, UNL-20, UNL-24,
  UNL-25b, UNL-27, UNL-28, UNL-29, UNL-29b, UNL-30, UNL-31, UNL-31b, UNL-32, UNL-32b, UNL-33, UNL-37, UNL-38, UNL-39, UNL-40, UNL-41, UNL-42, UNL-42b, UNL-45,
  UNL-49, UNL-53, UPG-4b, WEB-1, WEB-2, WEB-3, WEB-4, WEB-5, WEB-6, WEB-6b, WEB-7, WEB-7b.

## All bugs

| ID | State | What happened | Tests |
|---|---|---|---|
| [ADM-1](bugs/bug-ADM-1-remove-unlists-a-running-gateway.md) | fixed | `remove` kept a former broker and unlisted the running gateway with its name | `TestRemovalOfABrokerKeepsTheRunningGatewayWithItsName`, `TestGatewayWithTheNameOfAStoppedBrokerRepeatsNoEvent`, `TestHostWithAFormerBrokerAndADeadGateway` |
| [ADM-2](bugs/bug-ADM-2-old-voters-hide-a-shard.md) | fixed | A route of an abandoned catalog made a shard unavailable for good | `TestRouteOfARebuiltCatalogPrevailsOverALaterGenerationOfTheOldOne`, `TestFinalizedLeaderAnnouncesARebuildOfTheCatalog`, `TestOnlyTheFirstRollbackDeliversAnError` |
| [ADM-2b](bugs/bug-ADM-2b-old-voters-acknowledge-publishes.md) | fixed | Old voters that returned seconds before their link to the rebuilt catalog acknowledged publishes | `TestOldVotersOfARebuiltCatalogRecreateNothingUntilTheyFindIt`, `TestRecreationWithoutASurvivorWaitsUntilAbsentBrokersAreHeardOrLost` |
| [ADM-2c](bugs/bug-ADM-2c-old-voters-cut-off-for-long.md) | open | Old voters that stay cut off from the rebuilt catalog for 30 s acknowledge publishes | `TestRecreationWithoutASurvivorProceedsAfterTheTimeout` |
| [ADM-3](bugs/bug-ADM-3-restored-backup-keeps-its-vote.md) | fixed | A backup that was copied over its directory kept its catalog vote | `TestBackupThatIsRestoredOverItsDirectoryHasNoVote` |
| [ADM-3b](bugs/bug-ADM-3b-exact-restore-keeps-its-vote.md) | fixed | Voters on restored volume snapshots undid catalog changes, and made another broker exit | `TestWitnessOfARollbackKeepsItsReplicasUntilTheRebuild`, `TestRolledBackCatalogIsReportedAndRebuiltFromTheSurvivor` |
| [ADM-3c](bugs/bug-ADM-3c-restored-files-keep-their-vote.md) | fixed | A directory that `rsync --delete` had restored kept its catalog vote | `TestBackupThatReplacesTheFilesOfItsDirectoryHasNoVote` |
| [ADM-3d](bugs/bug-ADM-3d-rollback-without-a-witness.md) | open | A rollback of the catalog goes unnoticed until a broker with a lost change returns | `TestRollbackWithoutAReachableWitnessIsReported` |
| [ADM-4](bugs/bug-ADM-4-replicas-stay-outside-their-zone.md) | fixed | Replicas that had left their zone for lack of room never returned | `TestReplicasReturnToTheirZoneOnceItHasRoom` |
| [ADM-5](bugs/bug-ADM-5-late-purge-removes-newer-messages.md) | fixed | A broker that was cut off during a purge ran it later, and removed newer messages | `TestDelayedPurgeRequestKeepsTheDeadlineOfItsCommand`, `TestBrokerPurgesNothingForAnExpiredTicket` |
| [ADM-5b](bugs/bug-ADM-5b-ticket-outlives-its-caller.md) | fixed | A purge request stayed valid for up to 10 s after its command had ended | `TestPurgeOutlastsTheTicketOfAnUnansweredRequest`, `TestDelayedPurgeRequestKeepsTheDeadlineOfItsCommand` |
| [ADM-6](bugs/bug-ADM-6-stop-beside-a-broken-link.md) | fixed | Beside one broken link, the only host that reached both others was safe to stop | `TestBrokenLinkBetweenFollowersCountsAsOneFailure` |
| [ADM-7](bugs/bug-ADM-7-interrupted-rebuild-cannot-be-repeated.md) | fixed | `recover --catalog` could not be repeated if the named brokers had returned during it | `TestInterruptedRebuildIsRepeatedWithoutNames` |
| [ADM-8](bugs/bug-ADM-8-rebuild-on-a-slow-disk.md) | fixed | `recover --catalog` never succeeded on a slow disk | `TestCatalogIsRebuiltOnASlowDisk` |
| [ADM-9](bugs/bug-ADM-9-no-election-on-slow-disks.md) | fixed | Voters with slow disks elected no leader of the catalog | `TestVotersWithSlowDisksElectALeader` |
| [ADM-9b](bugs/bug-ADM-9b-long-election-on-slow-disks.md) | fixed | An election of the catalog on slow disks delayed repairs | `TestTermAndVoteAreStoredInOneTransaction`, `TestVoterWithASlowDiskIsNamedAndReplaced` |
| [ADM-9c](bugs/bug-ADM-9c-slow-votes-repeat-the-election.md) | fixed | An election of the catalog on slow disks took many rounds | `TestElectionWaitsForTheSlowVoteOfASupporter` |
| [ADM-10](bugs/bug-ADM-10-rule-beyond-the-stored-limit.md) | fixed | `retention set` confirmed a rule that the shards could not store | `TestRuleThatTheShardsCannotStoreIsRefused` |
| [ADM-11](bugs/bug-ADM-11-rule-waits-during-an-outage.md) | fixed | Messages outlived a retention rule while their shard had no leader | `TestRetentionRuleExpiresMessagesDuringAnOutage`, `TestRetentionRuleCountsAnOutageThatHasEnded`, `TestUnsetRulesMakeRoomAfterAnOutage` |
| [ADM-11b](bugs/bug-ADM-11b-leader-without-the-age-of-a-message.md) | fixed | Some messages still outlive their retention rule after an outage | Deleted with the support for 8b2de0e |
| [ADM-12](bugs/bug-ADM-12-status-counts-a-shard-twice.md) | fixed | `status` named more re-created shards than the cluster has | `TestStatusCountsARecreatedShardOnce` |
| [ADM-13](bugs/bug-ADM-13-rebuild-misses-a-running-broker.md) | fixed | `recover --catalog` failed on an outdated route or after a pause | `TestRebuildFindsABrokerBehindALoopOfRelays`, `TestRebuildSurvivesOrExplainsALostConnection` |
| [ADM-14](bugs/bug-ADM-14-shutdown-omits-a-new-gateway.md) | fixed | `shutdown` omitted a gateway that had just started | `TestShutdownEndsAGatewayThatTheCatalogListsLate` |
| [ADM-14b](bugs/bug-ADM-14b-commands-omit-a-new-gateway.md) | fixed | `clients`, `disconnect` and `ban` omitted a gateway that had just joined | `TestClientsIncludeTheGatewaysThatTheCatalogDoesNotList`, `TestBanIsNotConfirmedByALinkedGatewayWithoutASession` |
| [ADO-3](bugs/bug-ADO-3-orphaned-will-after-a-power-cut.md) | fixed | An orphaned will marked a connected phone as offline | `TestWillThatItsSessionDoesNotNameMarksNoConnectedClient` |
| [ADO-5](bugs/bug-ADO-5-manuals-worker-awaits-its-own-publish.md) | fixed | The manual's MQTT.js worker hung on its own publish | `TestManualsMQTTJSWorkerCanAwaitAPublish` |
| [API-1](bugs/bug-API-1-successors-after-a-shutdown-or-a-repair.md) | fixed | `WithRetained` skips the messages after a retained one across a shutdown | `TestReadOfSuccessorsContinuesThroughAShutdown`, `TestSuccessorsAreReadFromTheArchivesOfTwoShutdowns`, `TestSuccessorsDoNotWaitForABackfill`, `TestEachReaderOfStateGetsARetainedMessageAndAllLaterOnesUnderFaults` |
| [API-2](bugs/bug-API-2-empty-history-has-no-position.md) | fixed | The history of an unknown topic had no position | `TestReadHistory` |
| [API-4b](bugs/bug-API-4b-first-window-of-a-service.md) | fixed | A service's first send window was too large for a slow link | `TestAnswerPassesABacklogBehindAProxyOrAtAServicesStart` |
| [API-5](bugs/bug-API-5-slow-link-refuses-a-bulk-producer.md) | fixed | A bulk producer on a slow link loses messages | `TestBurstOnASlowLinkIsAcknowledged` |
| [API-7](bugs/bug-API-7-history-page-transfers-the-rest.md) | fixed | A page of a history transfers far more than its limit | `TestSubscriptionEndsAtItsMessageLimit` |
| [API-9](bugs/bug-API-9-state-of-a-slow-consumer-is-starved.md) | fixed | Live messages starved the retained state of a slow latest-only consumer | `TestLatestOnlyStateHasCurrentValuesAndNoLiveMessageBeforeTheMarker` |
| [API-10b](bugs/bug-API-10b-proxy-hides-a-slow-link.md) | open | Behind a buffering proxy, an answer waits for the proxy's buffer | `TestAnswerPassesABacklogBehindAProxyOrAtAServicesStart` |
| [API-14](bugs/bug-API-14-latest-only-filter-delivers-a-purged-message.md) | fixed | A latest-only filter delivered a purged message | `TestLatestOnlyFilterDropsAPurgedMessageThatWaits` |
| [API-15](bugs/bug-API-15-read-retries-use-up-the-rate.md) | fixed | The SDK's retries of one read use up the token's rate | `TestUnansweredReadUsesNoRate` |
| [APP-1](bugs/bug-APP-1-presence-never-ready.md) | fixed | After a re-creation, every new `WithRetained` subscription gets a `lost` gap | `TestInheritedRetainedMessageWithoutASuccessorNeedsNoNewSubscription` |
| [APP-2](bugs/bug-APP-2-sub-stops-saving.md) | fixed | One unavailable shard stops the periodic saves of `sub --checkpoint` | `TestSubKeepsSavingBesideAnUnavailableShard` |
| [APP-3](bugs/bug-APP-3-save-writes-nothing.md) | fixed | `SaveCheckpoint` succeeds without a write after another client has changed the checkpoint | `TestExplicitSaveRestoresUnmovedCursors` |
| [APP-4](bugs/bug-APP-4-unfinished-handshakes.md) | fixed | Unfinished TLS handshakes take a gateway to 1.9 times its memory limit | `TestLargeUnfinishedHandshakesAreLimited`, `TestReadBeneathTLSEndsWithItsRecord` |
| [APP-5](bugs/bug-APP-5-command-outlives-sub.md) | fixed | The command of a killed `sub --group` keeps running beside the next holder | `TestCommandEndsWithAKilledSub` |
| [APP-6](bugs/bug-APP-6-backlog-omits-survivors.md) | fixed | After a re-creation, `groups` omits the pending messages and dead letters that survived | `TestSurvivingMessagesReachNewReadersAndKeepTheirBrokerRunning` |
| [APP-9](bugs/bug-APP-9-refresh-changes-subject.md) | fixed | A refreshed token of another subject stores publishes twice | `TestRefreshKeepsTheSubject`, `TestLateTokenDoesNotReplaceANewerOne` |
| [ARC7-1](bugs/bug-ARC7-1-hung-broker-in-the-second-wait.md) | fixed | A stopping host killed its hung broker although the stop had become unsafe | `TestHungBrokerOfAStoppingHostIsKeptWhileItsStopIsUnsafe`, `TestHostWhoseBrokerHangsDuringTheDrainStopsIfThatIsSafe` |
| [ARC7-2](bugs/bug-ARC7-2-finalize-overfills-brokers.md) | fixed | The copies of archives that `finalize` starts overfill the brokers | `TestCopiesOfArchivesAtTheFinalizationRefuseNoPublish` |
| [ARC7-3](bugs/bug-ARC7-3-stopping-hosts-wait-for-each-other.md) | fixed | Hosts that got SIGTERM during their start waited for each other | `TestStopWaitsForTheVerdictOfABrokerThatLoadsItsFiles`, `TestHostsThatAreTerminatedDuringTheirStartStopInTurn`, `TestStopThatHasBecomeUnsafeDuringTheDrainWaits` |
| [ARC7-4](bugs/bug-ARC7-4-new-generation-on-exiting-brokers.md) | fixed | SIGTERM during the start after a shutdown turned it into a loss | `TestShardsAreNotRecreatedOnAMajorityOfStoppingBrokers`, `TestStopCheckIncludesAChangeThatIsBeingCommitted` |
| [ARC7-5](bugs/bug-ARC7-5-restart-just-after-a-start.md) | fixed | A restart in the first seconds after a start made a broker refuse publishes | `TestRestartJustAfterAStartStaysBelowTheRefusalOfPublishes` |
| [CAT-1](bugs/bug-CAT-1-catch-up-competes-with-its-feed.md) | open | A filter's catch-up competes with its own feed | `TestFilterCatchesUpWithAFeedOfHalfItsLink` |
| [CLI7-1](bugs/bug-CLI7-1-refused-publish-misroutes-an-alias.md) | fixed | A refused publish misrouted a topic alias | `TestRefusedPublishMisroutesNoTopicAlias`, `TestTopicAliasZeroGetsADisconnectWithoutAPuback` |
| [CLI7-2](bugs/bug-CLI7-2-attempts-restart-the-expiry.md) | fixed | Each attempt restarts a message's expiry | `TestWaitForTheRateLimitCountsTowardTheExpiry` |
| [CLI7-2b](bugs/bug-CLI7-2b-wait-of-a-retained-publish.md) | fixed | A retained message's expiry omits the wait of its publish | `TestWaitOfARetainedPublishCountsTowardItsExpiry`, `TestHeldRetainedPublishCarriesItsAge`, `TestRetainedMessageExpiresByItsAge` |
| [CLI7-3](bugs/bug-CLI7-3-throttled-client-outlives-its-token.md) | fixed | A throttled connection outlived its token, and got no deliveries | `TestBacklogAtAnExpiryIsLimitedUnlessItHasARefresh` |
| [CLI7-3b](bugs/bug-CLI7-3b-close-follows-the-expiry-late.md) | open | A throttled connection closes up to 10 s after its token's expiry | `TestThrottledConnectionWithoutARefreshClosesAtItsExpiry` |
| [CLI7-4](bugs/bug-CLI7-4-successors-use-up-the-rate.md) | fixed | A publisher above its rate limit gets only a part of that rate | `TestSuccessorOfARefusedPublishUsesNoRate` |
| [CLI7-5](bugs/bug-CLI7-5-publisher-forges-possibly-stale.md) | fixed | A publisher could forge `possibly_stale` | `TestPublisherCannotForgeThePossiblyStaleMark` |
| [CLI9-1](bugs/bug-CLI9-1-leaving-member-cancels-the-check.md) | fixed | Failed messages expired beside a leaving member, or after the success of a part of their batch | `TestFailedMessagesBecomeDeadLettersBesideALeavingMember`, `TestRestOfAFailedBatchBecomesDeadLettersAfterTheSuccessOfItsFirstPart` |
| [CLI9-3](bugs/bug-CLI9-3-large-publish-refuses-its-successors.md) | fixed | On a slow link, one large publish gets the rest of a burst refused | `TestUnsentPublishWaitsForTheAnswerToALargeOne` |
| [CLI9-4](bugs/bug-CLI9-4-subscribe-at-qos2-omits-a-retained-message.md) | fixed | A repeated SUBSCRIBE at QoS 2 omitted a retained message | `TestRepeatedSubscribeSendsTheRetainedMessageOfAnUnreleasedDelivery` |
| [CLI9-5](bugs/bug-CLI9-5-qos2-session-ends-late.md) | fixed | A QoS 2 session with a gap ended only after 60 s | `TestSessionWithAnExpiredQoS2DeliveryEndsPromptly` |
| [CLI9-6](bugs/bug-CLI9-6-failure-at-the-edge-of-the-window.md) | fixed | After one failure at the edge of the window, a topic made no more dead letters | `TestMessagesThatFailAtTheEdgeOfTheWindowBecomeDeadLetters` |
| [CLI9-7](bugs/bug-CLI9-7-reconnect-drops-publishes-before-a-disconnect.md) | fixed | A reconnect in a failover dropped the publishes before a normal DISCONNECT | `TestPublishesBeforeADisconnectOutlastAReconnectInOrder`, `TestLastPublishOnTheWillsTopicPrecedesTheNextConnection`, `TestLatePublishOfADeadGatewayDelaysOnlyItsTopic`, `TestFailedConditionOfALatePublishDropsNoOther` |
| [CLI9-7b](bugs/bug-CLI9-7b-unsaved-list-of-late-publishes.md) | open | A reconnect can drop a publish before a DISCONNECT if the list of late publishes is not saved | `TestPublishBeforeADisconnectOutlastsAReconnectInAnOutageOfBothShards`, `TestPublishesToSeveralTopicsOutlastAReconnectAtFullBrokers` |
| [CLI9-8](bugs/bug-CLI9-8-late-puback-of-a-failed-call.md) | fixed | After a reconnect, the PUBACK of a failed call acknowledged its repetition | `TestPubackOfAFailedCallAcknowledgesNoRepetitionAfterAReconnect` |
| [CLI9-9](bugs/bug-CLI9-9-retry-request-after-its-puback.md) | fixed | A retry request that followed its PUBACK was ignored | `TestRetryRequestThatWaitsForAReplayMakesADeadLetter`, `TestCloseInAReplayGivesUpTheCallsThatItHasAcknowledged`, `TestSlowCallOfAResumedMemberDelaysNoOtherTopic`, `TestCopiesOfAcknowledgedMessagesAreBoundedAndFreed`, `TestRetryRequestAfterItsPubackIsAnError` |
| [CLI9-9b](bugs/bug-CLI9-9b-request-dropped-in-a-replay.md) | open | MQTT.js drops a queued retry request whose PUBACK it has sent | `TestRetryRequestThatItsClientDropsInAReplayIsHonored` |
| [CLI10-1](bugs/bug-CLI10-1-member-that-ignores-probes.md) | open | The replay of a member that ignores probes lasts until its next ping | `TestIdleMemberThatIgnoresProbesGetsNoDeadLetter` |
| [CLI-1](bugs/bug-CLI-1-will-after-session-expiry.md) | fixed | A will followed the next connection's messages if its delay equalled the session expiry | `TestWillPrecedesAConnectionRightAfterItsSessionsEnd` |
| [CLI-2](bugs/bug-CLI-2-group-gap-before-save.md) | fixed | An MQTT member's gap is acknowledged for its group before anyone is told | `TestGroupKeepsItsGapUntilTheMembersSessionHasEnded` |
| [CLI-3](bugs/bug-CLI-3-interrupted-creation.md) | fixed | After an interrupted MQTT creation, a group skips everything up to the next join | `TestCreationIsStoredWholeOrNotAtAll` |
| [CLI-4](bugs/bug-CLI-4-overlapping-notices.md) | fixed | Completed QoS 2 deliveries repeat if two gap notices overlap | `TestAcknowledgedNoticeIsNotRepeatedWhileAnotherIsPending` |
| [CLI-5](bugs/bug-CLI-5-refusal-reorders-qos2.md) | fixed | A refusal for memory reordered an MQTT 3.1.1 session's QoS 2 publishes | `TestRepeatedQoS2PublishFollowsAPredecessorWithANewCounter` |
| [CLI-6](bugs/bug-CLI-6-retained-will-at-quota.md) | fixed | A retained will left the old status at the retained quota | `TestRetainedWillReplacesTheStateOfAFullShard` |
| [CLI-7](bugs/bug-CLI-7-lost-membership.md) | fixed | Beyond f, an MQTT member's group skips messages from after the recovery | `TestLostGroupSkipsNoLaterMessage` |
| [CLI-8](bugs/bug-CLI-8-retained-scan-restarts.md) | fixed | A wildcard session with short connections never finishes its retained messages | `TestShortConnectionsReceiveAllRetainedMessages` |
| [CLI-9](bugs/bug-CLI-9-evicted-backlog.md) | fixed | `groups` reported an evicted group's acknowledged messages as pending | `TestBacklogOfAnEvictedGroupStartsAtItsCursorAndOmitsItsDeadLetters` |
| [CLI-10](bugs/bug-CLI-10-sub-ignores-sigterm.md) | fixed | `sub` does not exit at SIGTERM while its stdout is blocked | `TestSubAfterASignalWaitsOnlyForAStdoutThatIsRead` |
| [CLI-11](bugs/bug-CLI-11-answered-subscribe-charged.md) | fixed | An answered SUBSCRIBE stayed charged, so idle clients were evicted | `TestAnsweredSubscribeIsNotChargedAsABuffer` |
| [CLI-12](bugs/bug-CLI-12-ended-wills-fill-a-shard.md) | fixed | The records of ended wills filled their shard | `TestEndedWillsLeaveNoRecords` |
| [CLI-13](bugs/bug-CLI-13-subscribe-at-memory-limit.md) | fixed | A full gateway answers a light client's SUBSCRIBE with a final failure code | `TestSubscribeAtAFullGatewayClosesOnlyALightClient` |
| [CLI-14](bugs/bug-CLI-14-own-dead-letter-pending.md) | fixed | A group's own dead letter counted as pending | `TestBacklogOfAnEvictedGroupStartsAtItsCursorAndOmitsItsDeadLetters` |
| [COG-1](bugs/bug-COG-1-shutdown-skips-redeliveries.md) | fixed | A shutdown made a group skip its redelivered dead letters | `TestSelectAllCoversRedeliveriesOfEveryGroup` |
| [COG-2](bugs/bug-COG-2-serial-retries.md) | fixed | A few failing messages starved the retries of valid ones (also ADO-1) | `TestFewInvalidMessagesDelayNoBatchConsumer` |
| [COG-3](bugs/bug-COG-3-hanging-call-stops-the-group.md) | fixed | One hanging message removed every member for good | `TestHangingCallEndsAsADeadLetterAndDelaysNoOtherTopic` |
| [COG-4](bugs/bug-COG-4-gateway-restart-stops-all-topics.md) | fixed | A gateway's restart stopped a member's topics for its longest call (also ADO-2) | `TestRestartOfAGatewayDelaysNoTopicBehindASlowCall` |
| [COG-5](bugs/bug-COG-5-slow-call-blocks-retries.md) | fixed | A slow call blocked another topic's retry, or all of the member's topics | `TestLastAttemptOfABatchHandlerStopsNoTopicBehindASlowCall` |
| [COG-6](bugs/bug-COG-6-late-seek-delivers-less.md) | fixed | A seek during a failover delivers less than was asked for | `TestSeekDeliversNoLessAfterALateAnswer`, `TestDiscardEndsAfterAPauseOfItsGateway`, `TestGatewayCountsTheDelayOfAGroupCommand`, `TestSeekCountsAPauseOfTheAdminNode` |
| [COG-7](bugs/bug-COG-7-purged-messages-reach-the-handler.md) | fixed | A group's member gets purged messages from its gateway's queues | `TestPurgeReachesTheQueuesOfAMember`, `TestPurgeRecallsTheDeliveriesThatAWorkerHasNotStarted` |
| [COG-8](bugs/bug-COG-8-power-cut-drops-dead-letters.md) | fixed | After a power cut, a saved message is neither delivered nor a dead letter | `TestPowerCutLeavesEachSavedMessageDeliveredOrADeadLetter` |
| [COG-9](bugs/bug-COG-9-failed-delete-discards-dead-letters.md) | fixed | A `group delete` that fails has discarded the dead letters | `TestFailedDeletionKeepsTheDeadLetters` |
| [COG-9b](bugs/bug-COG-9b-deletion-leaves-dead-letters.md) | fixed | A shard's failure after a group's deletion leaves dead letters | `TestDeletionLeavesNoDeadLettersIfAShardStallsAfterItsCommit` |
| [COG-9c](bugs/bug-COG-9c-delayed-discard-of-a-deleted-group.md) | fixed | The delayed discard of a deleted group removed a dead letter of its successor | `TestDelayedDiscardOfADeletedGroupKeepsTheDeadLetterOfItsSuccessor` |
| [COG-10](bugs/bug-COG-10-short-calls-time-out.md) | fixed | Calls within the timeout timed out | `TestCallsWithinTheTimeoutDoNotTimeOut` |
| [COG-11](bugs/bug-COG-11-seek-after-a-shutdown.md) | fixed | A seek after a shutdown repeats the whole archive, with a false notice | `TestSeekAfterShutdownsStartsInTheArchive`, `TestSeekOnRepairedReplicasRepeatsNoOlderMessage` |
| [COG-12](bugs/bug-COG-12-result-beyond-a-dropped-report.md) | fixed | A call's result beyond a dropped report makes the next owner panic | `TestResultBeyondTheStoredProgressIsDeliveredAgain` |
| [CON-1](bugs/bug-CON-1-slow-seek-skips-messages.md) | fixed | Beside a hung node, `group seek --to DURATION` skips messages of that time | `TestSeekCountsTheSearchForAGateway` |
| [CON-2](bugs/bug-CON-2-slow-instance-cannot-save.md) | fixed | An instance with a long round trip cannot save a shared checkpoint | `TestSaveSucceedsAlthoughAnotherInstanceSavesInEachRoundTrip` |
| [CON-3](bugs/bug-CON-3-overlap-stops-periodic-saves.md) | fixed | Beside an overlapping instance, the previous SDK saves nothing | `TestUnrepeatedSavesStoreTheShardsThatNoOtherInstanceHas` |
| [CON-4](bugs/bug-CON-4-paused-sub-uses-an-expired-token.md) | fixed | A `sub` that is paused across its token's expiry exits | `TestTokenIsReloadedBeforeEachDial` |
| [CON-5](bugs/bug-CON-5-orphaned-handler-outlives-sub.md) | fixed | A handler whose parent has exited outlives a killed `sub` | `TestOrphanedHandlerEndsWithAKilledSub` |
| [CON-6](bugs/bug-CON-6-count-omits-cursors.md) | fixed | `sub --count` with several filters omits cursors | `TestSubPrintsTheCursorOfEveryFilterAtItsCount` |
| [CON-7](bugs/bug-CON-7-source-replaces-a-refreshed-token.md) | fixed | A running call of a token source replaces the token of `RefreshToken` | `TestRunningSourceCallDoesNotReplaceARefreshedToken` |
| [CON-8](bugs/bug-CON-8-waiting-shard-stops-its-member.md) | fixed | One waiting shard with a backlog stops its member's other shards | `TestWaitingShardsBacklogDelaysNoOtherShard` |
| [CON-8b](bugs/bug-CON-8b-many-waiting-shards.md) | fixed | Many waiting shards with large messages stop their member's other shards | `TestSlowCallsWithLargeMessagesDelayNoOtherShard` |
| [CON-9](bugs/bug-CON-9-concurrent-call-outlasts-its-timeout.md) | fixed | A hung concurrent call keeps its topics for almost twice the timeout | `TestConcurrentCallTimesOutFromItsOwnStart` |
| [CON-10](bugs/bug-CON-10-slow-instance-moves-a-checkpoint-back.md) | fixed | In a repartitioning, a slow old instance moves the whole checkpoint back | `TestOnlyAnExplicitCursorMovesACheckpointBack` |
| [COP-1](bugs/bug-COP-1-checkpoint-backlog-of-a-lost-shard.md) | fixed | `groups` omitted a lost shard's new messages from a checkpoint's backlog | `TestCheckpointBacklogIncludesALostShardOfItsPartition`, `TestUnmeasuredBacklogIsNullInJSON` |
| [COP-2](bugs/bug-COP-2-latest-of-an-older-survivor.md) | fixed | `WithLatest` started at the oldest survivor's last message | `TestLatestReaderStartsAtTheNewestMessageOfAllSurvivors` |
| [COP-3](bugs/bug-COP-3-failover-after-a-recreation.md) | fixed | A failover within 10 s of a re-creation ended publishes as unknown | `TestFailoverSoonAfterARecreationAcknowledgesItsPublishes`, `TestRecreatedShardCountsTheTimeThatARetrySpentOnTheLinks` |
| [COP-4](bugs/bug-COP-4-silent-survivor-is-killed.md) | fixed | A survivor that hung across a change of the catalog's leader was killed | `TestSurvivorThatANewLeaderHasNotHeardIsNotSafeToStop` |
| [COP-5](bugs/bug-COP-5-lagging-survivor-undoes-a-purge.md) | fixed | A lagging survivor served purged messages, and was counted instead of the advanced one | `TestLaggingSurvivorAdoptsAPurgeAndIsNotCounted` |
| [COP-6](bugs/bug-COP-6-previous-release-admits-a-survivor.md) | fixed | In a mixed cluster, the last survivor of a re-creation was safe to stop | `TestSurvivorWithoutAReportIsNotSafeToStop` |
| [COP-6b](bugs/bug-COP-6b-survivor-of-the-previous-release.md) | fixed | A survivor of the previous release hid its messages from new readers | `TestEarliestStartIncludesTheMessagesOfASurvivorOfThePreviousRelease`, `TestLatestStartFindsTheMessageOfASurvivorOfThePreviousRelease` |
| [COP-6c](bugs/bug-COP-6c-previous-release-admits-its-own-stop.md) | fixed | A survivor of the previous release can admit its own stop | `TestSurvivorOfThePreviousReleaseRefusesItsOwnStop` |
| [COP-7](bugs/bug-COP-7-internal-messages-keep-a-survivor.md) | fixed | No purge released a survivor once a consumer group had run | `TestArchiveWithOnlyInternalMessagesIsNotReported` |
| [COP-8](bugs/bug-COP-8-slow-link-and-broken-link.md) | fixed | A host with one slow link paused its clients when its other link broke | `TestHostWithASlowLinkLosesItsOtherLink` |
| [CORE-1](bugs/bug-CORE-1-will-divergence.md) | fixed | Replicas published a will at different log entries | `TestRestoredReplicasApplyIdentically`, `TestWillsHaveTheSameOffsetsOnAReplicaFromASnapshot`, `TestBackfillCopiesNothingFromADivergedReplica`, `TestSnapshotDiscardsTheMessagesOfADivergedReplica`, `TestPresenceTrafficSeeds`, `TestDivergedReplicasAreReportedAndRebuilt` |
| [CORE-2](bugs/bug-CORE-2-earliest-cursor.md) | fixed | An earliest filter has no cursor for unscanned shards | `TestEarliestFilterThatStopsAtItsConfirmationIsToldOfEveryMiss` |
| [CORE-3](bugs/bug-CORE-3-archive-fills-survivor.md) | fixed | The survivor of a re-creation kept a whole window beside the new generation | `TestArchivedMessagesExpireOneWindowAfterTheirPublish` |
| [CORE-4](bugs/bug-CORE-4-purge-skips-archives.md) | fixed | A purge skipped the messages that survived a re-creation | `TestPurgeAndUsageCoverArchives`, `TestRetentionRuleCoversArchives`, `TestPurgeRemovesTheMessagesThatSurvivedARecreation` |
| [CORE-5](bugs/bug-CORE-5-purge-ends-idle-epoch.md) | fixed | A purge ended the epoch of idle topics | `TestPurgeKeepsTheEpochAndThePinOfTopicsWithoutMessages` |
| [CORE-6](bugs/bug-CORE-6-full-disk-start-blocks-recreation.md) | fixed | A start on a full disk blocks a later re-creation | `TestStartOnAFailedDiskLeavesItsSuccessorAProof` |
| [CORE-7](bugs/bug-CORE-7-unavailable-shard-slows-catch-up.md) | fixed | One unavailable shard slowed a filter's catch-up of the others | `TestUnavailableShardDoesNotSlowACatchUpUnderARule` |
| [CORE-8](bugs/bug-CORE-8-filter-keeps-no-epoch.md) | fixed | An idle topic gets a new epoch beside a filter | `TestIdleTopicOfAFilterGetsANewEpoch` |
| [CORE-8b](bugs/bug-CORE-8b-many-idle-topics-of-a-filter.md) | documented | A filter keeps the epochs of a limited number of idle topics | `TestIdleTopicOfAFilterGetsANewEpoch` |
| [DES-1](bugs/bug-DES-1-retained-page-depends-on-erasure.md) | fixed | A page of retained messages depended on how far a replica had erased | `TestRestoredReplicasApplyIdentically` |
| [DES-2](bugs/bug-DES-2-busy-during-backfill.md) | no bug | A replica with missing ranges answers "busy" where a complete one acknowledges | `TestRestoredReplicasApplyIdentically` |
| [DES-3](bugs/bug-DES-3-stale-pin-deadline.md) | fixed | Replicas diverged without any expiring retained message | `TestRestoredReplicasApplyIdentically` |
| [DES-4](bugs/bug-DES-4-start-depends-on-missing-ranges.md) | fixed | A new checkpoint could get a false notice during a backfill | `TestStartOfANewCursorWaitsForAMissingRange` |
| [DLV-1](bugs/bug-DLV-1-drain-repeats-qos0.md) | fixed | A drain repeated QoS 0 messages | `TestDrainRepeatsNoQoS0MessageWithADelayedAcknowledgment` |
| [DLV-2](bugs/bug-DLV-2-waits-for-pins-add-up.md) | fixed | The waits of pipelined SUBSCRIBE packets for their pins added up | `TestPipelinedSubscribesShareOneWaitForTheirPins` |
| [DSN-1](bugs/bug-DSN-1-repair-overloads-the-survivors.md) | fixed | The repair of a lost zone overloads the survivors | `TestRepairOfAZoneOverloadsNoSurvivor` |
| [DSN-1b](bugs/bug-DSN-1b-late-return-on-capped-links.md) | open | A zone's return can overload capped links | `TestZoneReturnsOnFullLinks` |
| [DSN-1c](bugs/bug-DSN-1c-paced-repair-leaves-two-voters.md) | fixed | A paced repair leaves shards with two voters for too long | `TestHostPausesSoonAfterTheReturnOfAnotherZonesBrokers` |
| [DSN-1d](bugs/bug-DSN-1d-proxies-overload-the-survivors.md) | fixed | Proxies for a slow survivor overload the others | `TestSlowLeaderHasAProxyOnlyWithAFastMajority` |
| [DSN-2](bugs/bug-DSN-2-two-slow-hosts-in-different-zones.md) | fixed | Two slow hosts stall the shards that they share | `TestTwoSlowHostsInDifferentZonesKeepThePauseLimit` |
| [DSN-2b](bugs/bug-DSN-2b-shards-of-two-slow-hosts-can-collapse.md) | open | The shards of two slow hosts can pause for far longer than their speed requires | `TestBacklogDoesNotAlternateBetweenTwoCappedHosts` |
| [DSN-3](bugs/bug-DSN-3-unjoined-host-holds-clients.md) | fixed | A host that had not joined held its clients without an answer | `TestHostThatHasNotJoinedClosesItsClients` |
| [DSN-3b](bugs/bug-DSN-3b-status-wait-before-the-join.md) | fixed | `status --wait` succeeds through a node that has not joined | `TestStatusWaitsUntilTheAskedNodeHasJoined` |
| [DSN-4](bugs/bug-DSN-4-needed-survivor-is-quarantined.md) | fixed | A survivor that every majority needs is treated as a slow host | `TestBrieflySlowSurvivorOfAZoneLossKeepsThePauseLimit` |
| [DSN-L4](bugs/bug-DSN-L4-stalls-move-every-trunk.md) | fixed | Each stall of a node moves its trunks there and back | `TestStallsOfNoisyNodesCauseFewDials` |
| [DSN-P1](bugs/bug-DSN-P1-three-busy-hosts-recover-late.md) | fixed | Three busy hosts recover late after one was starved | `TestGoodputReturnsAfterOneOfThreeBusyHostsWasStarved` |
| [DUR-1](bugs/bug-DUR-1-recorded-purge-removes-later-messages.md) | fixed | A recorded purge removed messages that were published after it | `TestRecordedPurgeSparesLaterMessagesAtEachLoad`, `TestArchivesOfThePreviousReleaseOpenWholeDespiteTheirPurges` |
| [DUR-2](bugs/bug-DUR-2-load-drops-saved-messages.md) | fixed | The load after a shutdown drops messages at 92% of the memory | `TestStoppedArchiveIsLoadedAndReadAboveTheMemoryLimit`, `TestFullClusterStartsFromSlowDisksOrIsRefused`, `TestMessagesThatDoNotFitAfterAPowerCutAreReported`, `TestStartIsRefusedIfTheLastShutdownDoesNotFit` |
| [DUR-3](bugs/bug-DUR-3-start-doubles-the-topics-memory.md) | fixed | A start after a shutdown doubles the memory of the topics | `TestIdleTopicsNeedNoSecondRecordAfterARestart`, `TestInheritedHeadsAnswerAsTheRecordsOfVersion6`, `TestOfflineConsumersHaveMissedNothingAfterThreeWindowsAndTwoShutdowns` |
| [DUR-4](bugs/bug-DUR-4-frozen-disk-blocks-the-cluster.md) | fixed | One frozen disk blocks a start, a repair or the readers | `TestFrozenDiskBlocksNoStartAfterAShutdown`, `TestFrozenDiskBlocksNoStartAfterAPowerCut`, `TestFrozenDiskBlocksNoRepair`, `TestFrozenMessageFilesBlockNoReaderAfterAPowerCut`, `TestShardWaitsForSlowDisksThatHaveItsOnlyFiles` |
| [DUR-5](bugs/bug-DUR-5-restart-loads-removed-messages.md) | fixed | A restarted broker filled with the removed messages of its files | `TestRestartedReplicaErasesThePurgedMessagesOfItsFiles`, `TestBackfillErasesRemovedMessagesWhenMemoryIsShort` |
| [DUR-6](bugs/bug-DUR-6-old-process-stops-the-next-generation.md) | fixed | A process of the last shutdown stopped the next generation | `TestProcessOfAnEarlierShutdownStopsNoLaterGeneration` |
| [DUR-7](bugs/bug-DUR-7-many-purges-make-an-archive-unloadable.md) | fixed | Over 256 purges around a shutdown made an archive unloadable | `TestArchiveWithThePurgesOfSeveralGenerationsLoads`, `TestArchivesOfThePreviousReleaseOpenWholeDespiteTheirPurges` |
| [DUR-8](bugs/bug-DUR-8-late-host-applies-a-removed-rule.md) | fixed | A late host expired its saved messages by a rule that was unset | `TestLateBrokerAppliesNoOutdatedRule` |
| [DUR-9](bugs/bug-DUR-9-second-shutdown-does-not-end.md) | fixed | A second shutdown within a window did not end | `TestFinalSaveOfAnArchiveIsNotRepeated`, `TestShutdownEndsWhateverOneBrokerDoes` |
| [DUR-10](bugs/bug-DUR-10-power-cut-after-a-move.md) | fixed | A move deleted the saved messages before the new replicas had saved them | `TestPowerCutAfterAMoveKeepsTheSavedState`, `TestFailingDiskDoesNotBlockAMove` |
| [DUR-11](bugs/bug-DUR-11-stale-files-serve-expired-messages.md) | fixed | The files of a long absent host brought expired messages back | `TestFilesOfALongAbsentBrokerServeNoExpiredMessage` |
| [FIE-1](bugs/bug-FIE-1-error-event-erases-the-position.md) | fixed | An `error` event erased an event stream's position | `TestEventStream`, `TestExampleOfTheManualResumesAfterItsTokenIsRefused` |
| [FIE-2](bugs/bug-FIE-2-kubernetes-undoes-a-shutdown.md) | fixed | Kubernetes restarted the hosts after a shutdown | `TestHostCanWaitForSIGTERMAfterAShutdown` |
| [FIE-3](bugs/bug-FIE-3-systemd-undoes-a-shutdown.md) | fixed | Systemd restarted a host that a shutdown had ended before it was ready | `TestHostThatWasNeverReadyNotifiesSystemdAtAShutdown` |
| [FIE-4](bugs/bug-FIE-4-unreadable-files-count-as-lost.md) | fixed | Unreadable saved files counted as lost, and were then deleted | `TestShardsWaitForUnreadableFiles` |
| [FIE-5](bugs/bug-FIE-5-new-server-ca-empties-the-balancer.md) | fixed | A new server CA took every host out of the balancer | `TestBalancerKeepsItsHostsAfterTheServerCAIsReplaced` |
| [FIE-6](bugs/bug-FIE-6-reloaded-balancer-misses-silent-hosts.md) | fixed | After a reload of HAProxy, a silent host's connections stay open | `TestReloadedBalancerClosesTheConnectionsOfASilentHost` |
| [FIE-7](bugs/bug-FIE-7-full-disks-look-like-a-network-fault.md) | fixed | Full disks at a start were reported as a network fault | `TestStatusNamesTheDisksThatFailAtAStartOfAllVoters` |
| [FIE-8](bugs/bug-FIE-8-http-preconditions-and-expiry.md) | fixed | HTTP reads refused preconditions, and a key hid another expiry | `TestKeyCoversTheExpiryUnlessItPrecedesTheUpgrade` |
| [FIN10-1](bugs/bug-FIN10-1-restored-archive-omits-expired-state.md) | open | The archive of a restored broker omits the expired state of a latest-only filter | `TestLatestOnlyFilterHasExpiredStateAfterOneBrokerIsRestored` |
| [FLD-1](bugs/bug-FLD-1-line-feed-in-header.md) | fixed | A line feed in a header stops libmosquitto's subscribers | `TestStockClientsReceiveMessagesWithAnyHeader` |
| [FLD-2](bugs/bug-FLD-2-topic-blocks-wildcards.md) | fixed | One client's topic name stops other clients' wildcard subscriptions | `TestTopicWithARejectedCharacterIsRefused`, `TestStoredTopicWithARejectedCharacterIsEscaped` |
| [FLD-3](bugs/bug-FLD-3-jwks-dead-connection.md) | fixed | A dead connection kept a removed key valid for 15 minutes | `TestFetchAfterATimeoutUsesANewConnection` |
| [FLD-4](bugs/bug-FLD-4-binary-headers-in-json.md) | fixed | `sub --json` corrupts binary headers | `TestPubAndSub` |
| [FLD-5](bugs/bug-FLD-5-hung-credential-file.md) | fixed | A blocked read of a credential file stopped all handshakes | `TestHungFileStopsNoHandshake` |
| [FLD-6](bugs/bug-FLD-6-jwks-redirect.md) | fixed | Keys were trusted after a redirect to plain HTTP | `TestFetchFollowsOnlyRedirectsWithTLS` |
| [FLD-9b](bugs/bug-FLD-9b-serial-pubrels.md) | fixed | Each repeated QoS 2 delivery took a round trip | `TestRepeatedQoS2DeliveriesAreReleasedWithinAFewRoundTrips` |
| [FLD-L1](bugs/bug-FLD-L1-stale-catalog-entries.md) | fixed | A catalog voter keeps uncommitted entries below an installed snapshot | `TestEntryAfterAnInstalledSnapshotDropsTheEarlierLog` |
| [FMQ-1](bugs/bug-FMQ-1-publish-waits-for-later-pubacks.md) | fixed | MQTT subscribers that also publish deadlocked on a full gateway | `TestPublishDoesNotWaitForTheMemoryThatLaterPubacksFree` |
| [FMQ-2](bugs/bug-FMQ-2-pins-fill-the-brokers.md) | fixed | The pins of wildcards fill small brokers | `TestPinsOfUnsubscribedWildcardsDoNotFillTheBrokers` |
| [FMQ-3](bugs/bug-FMQ-3-failover-makes-a-connect-look-late.md) | fixed | A failover made a client ID's newest CONNECT look late | `TestReconnectInAFailoverIsNotTakenForALateConnect` |
| [FMQ-4](bugs/bug-FMQ-4-qos2-resume-at-full-brokers.md) | fixed | At full brokers, a QoS 2 session was closed at each resume until its messages had expired | `TestQoS2SessionResumesAtFullBrokers` |
| [FMQ-4b](bugs/bug-FMQ-4b-no-room-for-one-delivery.md) | fixed | A session's record may have no room for a single QoS 2 delivery | `TestQoS2SessionResumesAtBrokersWithoutAReserve` |
| [FMQ-4c](bugs/bug-FMQ-4c-earlier-session-has-no-reservation.md) | fixed | A session of an earlier release had no space for QoS 2 at full brokers | `TestQoS2SessionOfThePreviousReleaseResumesAtFullBrokers` |
| [FOP-1](bugs/bug-FOP-1-drained-host-gains-brokers.md) | fixed | A drained host took replicas after a restart with more cores | `TestNewBrokerOfADrainedHostIsDrained` |
| [FOP-2](bugs/bug-FOP-2-finished-copy-delays-an-alert.md) | fixed | After a restart, `HivelaneRedundancyLost` took three minutes instead of one |  |
| [FOP-3](bugs/bug-FOP-3-no-health-metrics-without-a-voter.md) | fixed | A large cluster without a running voter exported no health | `TestLargeClusterExportsItsHealthWithoutAVoter` |
| [FOP-4](bugs/bug-FOP-4-lag-ratio-ignores-a-short-rule.md) | fixed | A consumer's share of the window ignored its messages under a shorter rule | `TestWindowRatioIsThatOfTheMessageClosestToItsExpiry` |
| [FSD-1](bugs/bug-FSD-1-first-cursor-of-a-checkpoint.md) | fixed | The first cursor of a checkpoint subscription was empty | `TestFirstCursorOfACheckpointIsItsStart` |
| [FSD-2](bugs/bug-FSD-2-discarded-tab-loses-its-route.md) | fixed | The rider page lost the locations of a discarded tab | `TestPageSurvivesRefusalsReloadsAndGaps` |
| [FSD-3](bugs/bug-FSD-3-early-revocation-skips-the-wait.md) | fixed | A join during a takeover skips the wait for a running call | `TestTakeoverThatEndsEarlyLeavesItsWaitToTheNextHolder` |
| [FSD-4](bugs/bug-FSD-4-running-notice-is-not-announced.md) | fixed | The shards of a running gap notice move without waiting for it | `TestCallWithAGapNoticeAnnouncesItsShards`, `TestMovedWorkerKeepsTheShardsOfItsGapNotice` |
| [FSD-5](bugs/bug-FSD-5-replacement-in-a-full-group.md) | fixed | A group of 512 refused the replacement of a member that had left | `TestFullGroupAdmitsOnlyTheReplacementOfAMember` |
| [FSD-6](bugs/bug-FSD-6-checkpoint-refused-during-a-refresh.md) | fixed | A checkpoint's write is refused during a pending token refresh | `TestSaveThatNeedsAPendingTokenIsNotRefused` |
| [FSD-7](bugs/bug-FSD-7-presence-after-a-ban.md) | no bug | The presence recipe lacked the step after a ban |  |
| [FSD-8](bugs/bug-FSD-8-refusal-outlives-its-token.md) | fixed | The refusal of a replaced token could close a Conn | `TestRefusalOfAReplacedTokenDoesNotCloseTheCore` |
| [GCO-1](bugs/bug-GCO-1-rule-set-again-expires-early.md) | fixed | A broker that missed a rule's removal expired messages early | `TestRuleThatWasSetAgainUnnoticedStartsAgain` |
| [GCO-2](bugs/bug-GCO-2-archive-ignores-the-outage.md) | fixed | A rule did not count an outage that ended with a re-creation | `TestArchiveCountsTheOutageBeforeItsRecreation` |
| [GCO-3](bugs/bug-GCO-3-isolated-host-raises-an-outage-alert.md) | fixed | A host that was cut off raised `HivelaneShardsUnavailable` |  |
| [GCO-4](bugs/bug-GCO-4-drained-host-changes-its-address.md) | fixed | A drained host with a new address and more cores took replicas | `TestNewBrokerOfADrainedHostIsDrained` |
| [GCO-5](bugs/bug-GCO-5-previous-survivors-messages-return.md) | fixed | The expired messages of a survivor of the previous release can return | `TestSurvivorOfThePreviousReleaseFollowsARetentionRule` |
| [GDE-1](bugs/bug-GDE-1-endless-notice-under-a-rule.md) | fixed | A wildcard that subscribed again at each gap notice got the same notice forever | `TestSubscribeAtEachGapNoticeGetsTheSurvivorsOfARetentionRule` |
| [GDE-2](bugs/bug-GDE-2-wildcard-stays-at-the-windows-edge.md) | fixed | A wildcard that subscribed again at each gap notice stayed at the window's edge | `TestSubscribeAtEachGapNoticeLeavesTheEdgeOfTheWindow` |
| [GIN-1](bugs/bug-GIN-1-backlog-searches-stall-a-gateway.md) | fixed | The searches of throttled MQTT backlogs stalled a gateway | `TestBacklogSearchesTakeTurnsWithOtherWork` |
| [GIN-2](bugs/bug-GIN-2-fallback-of-pins-fills-the-brokers.md) | fixed | A few wildcards made small brokers keep all expired topics | `TestWildcardsBelowTheLimitOfPinsKeepNoExpiredTopics` |
| [GIN-3](bugs/bug-GIN-3-early-refresh-refuses-a-backlog.md) | fixed | An early token refresh refused publishes that would have passed in time | `TestNarrowerRefreshJustBeforeTheExpiryFollowsTheBacklog` |
| [GRP7-1](bugs/bug-GRP7-1-restart-drops-retry-delay.md) | fixed | A gateway's restart discarded a running call's retry delay and attempt | `TestRestartOfAGatewayKeepsTheRetryDelayOfARunningCall` |
| [GRP7-1b](bugs/bug-GRP7-1b-late-failure-is-not-counted.md) | fixed | A failure after the end of its join is not always counted | `TestSecondHandoverKeepsTheRetryDelayOfALateFailure` |
| [GRP7-1c](bugs/bug-GRP7-1c-late-failure-of-a-batch.md) | fixed | A batch's late failure counts only for each topic's first message | `TestLateFailureOfABatchCountsForEachMessage`, `TestLateFailureCountsTheFurtherMessagesOfEachTopic` |
| [GRP7-2](bugs/bug-GRP7-2-rule-change-misses-failed-messages.md) | fixed | A changed retention rule made failed messages expire, or become dead letters early | `TestChangedRetentionRuleAppliesToFailedMessages` |
| [GRP7-3](bugs/bug-GRP7-3-shutdown-makes-dead-letters.md) | fixed | A shutdown made dead letters of the messages that waited for a retry | `TestDowntimeDoesNotAgeAFailedMessage` |
| [GRP7-4](bugs/bug-GRP7-4-backlog-blocks-retries.md) | fixed | A backlog of other topics blocked retries, and failed messages expired | `TestFullQueuesLetNoFailedMessageExpire`, `TestRetryIsQueuedBesideAFullBacklog` |
| [GRP7-5](bugs/bug-GRP7-5-expired-redelivery-removes-dead-letter.md) | fixed | An MQTT member removed a redelivered dead letter that it never got | `TestExpiredRedeliveryKeepsItsDeadLetter` |
| [GRP7-6](bugs/bug-GRP7-6-queued-retries-expire.md) | fixed | Failed messages expired while their retry waited behind other calls | `TestExpiringRetryIsRecalledFromItsWorker` |
| [GRP7-6b](bugs/bug-GRP7-6b-group-without-members.md) | fixed | A failed message of a group without members expires without a dead letter | `TestFailedMessageOfAGroupWithoutMembersBecomesADeadLetter`, `TestFailedBatchOfAGroupWithoutMembersBecomesDeadLetters` |
| [GRP7-6c](bugs/bug-GRP7-6c-old-timestamp-of-a-failed-message.md) | fixed | An old timestamp made a failed message a dead letter early, or let it expire | `TestOldTimestampDoesNotDecideWhenAFailedMessageIsGivenUp` |
| [GRP7-6d](bugs/bug-GRP7-6d-failed-messages-still-expire.md) | open | Under a retention rule, a failed message can still expire without a dead letter | `TestFailedMessageBecomesADeadLetterIfItsGatewayLearnsOfARuleLate` |
| [GRP7-6e](bugs/bug-GRP7-6e-failed-messages-outlast-their-gateway.md) | fixed | Failed messages expired after a gateway's restart, in an MQTT client's queue, or in large numbers | `TestFailedMessageOfAGroupWithoutMembersOutlastsItsGateway`, `TestVacancyCheckOutlastsAnOutageOfTheHomeDuringAPlaceholder`, `TestRetryThatExpiresInAWorkerWithoutRecallBecomesADeadLetter`, `TestFailedMessagesBeyondTheRoomOfAShardBecomeDeadLettersBeforeTheyExpire`, `TestMessageWithAnOldTimestampUnderARuleIsGivenUpByTheTimeOfItsFirstFailure`, `TestFailedMessageBecomesADeadLetterIfNoWorkerReturnsAfterAShutdown` |
| [GRP7-7](bugs/bug-GRP7-7-new-group-is-not-found.md) | fixed | `group delete` said that a new group did not exist | `TestReadBarrierWaitsForEntriesThatFollowersHaveAcknowledged` |
| [GRP8-1](bugs/bug-GRP8-1-vacancy-check-is-dropped.md) | fixed | A group without members drops its check, and failed messages expire | `TestVacancyCheckContinuesUntilTheShardHasRoomForMoreDeadLetters`, `TestVacancyCheckOutlastsAnIsolationOfItsGateway`, `TestVacancyCheckFollowsANewRetentionRule` |
| [GRP8-2](bugs/bug-GRP8-2-purge-of-notifications-fails.md) | fixed | The purge of notifications makes a valid purge fail | `TestPurgeOmitsTheNotificationsThatShardsCannotAccept` |
| [GRP8-6](bugs/bug-GRP8-6-all-topics-blocked-at-the-limit.md) | fixed | At the limit of dead letters, valid messages expire if all topics are blocked | `TestMessageBehindAFailingOneOutlastsTheLimitIfAllTopicsAreBlocked` |
| [GRP9-1](bugs/bug-GRP9-1-copies-of-a-deleted-group.md) | fixed | A re-created group received the redeliveries of the deleted one | `TestGroupGetsNoRedeliveryOfADeletedOneWithItsName` |
| [GRP9-2](bugs/bug-GRP9-2-late-failure-survives-a-seek.md) | fixed | A call from before a seek or a deletion counted as a failed attempt | `TestFailureOfACallFromBeforeASeekOrADeletionIsNoAttempt` |
| [GRP9-3](bugs/bug-GRP9-3-pause-counts-as-a-long-call.md) | fixed | A paused worker's crash made dead letters of valid messages under a short retention | `TestSilenceOfACrashedWorkerIsNoPartOfItsCall` |
| [GRP10-1](bugs/bug-GRP10-1-slow-call-fills-the-share.md) | fixed | Beside other groups' backlogs, one slow call stops a member's other topics | `TestSlowCallStopsNoOtherTopicWithoutAShare` |
| [GRP10-2](bugs/bug-GRP10-2-share-limits-running-calls.md) | fixed | Other groups' backlogs cut a member's concurrency to a tenth | `TestEveryCallGetsAMessageWithoutAShare` |
| [GRP10-3](bugs/bug-GRP10-3-exception-for-an-empty-directory.md) | fixed | The manual's exception for an empty directory omitted its condition | None |
| [GRP10-4](bugs/bug-GRP10-4-evictions-hide-a-hanging-call.md) | fixed | While a gateway evicts, a hanging MQTT call never counts an attempt | `TestGatewaysCloseCountsAnAttemptOnlyForAnOverdueCall`, `TestOnlyAClientsFaultClosesItsMembersAsFailed` |
| [GRP-1](bugs/bug-GRP-1-late-puback.md) | fixed | After a reconnect, a worker's late PUBACK acknowledges another message | `TestLatePubackOfACleanSessionAcknowledgesNoOtherMessage`, `TestNextConnectionsNeverUseAnUnacknowledgedPacketID` |
| [GRP-2](bugs/bug-GRP-2-dead-letter-after-seek.md) | fixed | A dead letter after a seek passed for a duplicate | `TestMessageThatIsGivenUpAgainAfterASeekIsANewDeadLetter` |
| [GRP-3](bugs/bug-GRP-3-deletion-undone.md) | fixed | A paused gateway undoes `group delete` | `TestPausedGatewayDoesNotUndoADeletion`, `TestPausedJoinDoesNotUndoADeletion` |
| [GRP-3b](bugs/bug-GRP-3b-delayed-creation.md) | fixed | A write on a throttled link leaves records of a deleted group | `TestDelayedCreationLeavesNoRecordAfterADeletion`, `TestCreationOutlastsAConcurrentDeletion` |
| [GRP-4](bugs/bug-GRP-4-needless-too-large.md) | fixed | One retry made a large message a dead letter | `TestRetryOfALargeMessageMakesNoDeadLetterWhileAMemberAcceptsItsSize` |
| [GRP-5](bugs/bug-GRP-5-starved-member.md) | fixed | One group starves another on a connection, and the healthy worker is ended as hung | `TestMemberSharesTheReceiveMaximumWithOtherSubscriptions`, `TestTimeoutExcludesTheCallsOfOtherSubscriptions` |
| [GRP-6](bugs/bug-GRP-6-redelivery-to-no-group.md) | fixed | `group redeliver` succeeded for a group that does not exist | `TestRedeliveryToAnAbsentGroupFails` |
| [GRP-7](bugs/bug-GRP-7-leave-holds-shards.md) | fixed | A leaving member stopped all of its shards until its slowest call returned | `TestConsumerGroups` |
| [GRP-8](bugs/bug-GRP-8-dead-letters-of-another-group.md) | fixed | A group was shown and redelivered another group's dead letters | `TestRedeliveryOmitsTheDeadLettersOfAnotherGroupWithTheSameName`, `TestDeadLettersAreCountedByTheirGroupInSteps` |
| [GRP-L1](bugs/bug-GRP-L1-seek-keeps-backlog.md) | fixed | `seek --to latest` keeps more than 100 ms of backlog after a wait | `TestSeekToLatestKeepsNoBacklogAfterAWait` |
| [GRP-L2](bugs/bug-GRP-L2-messages-before-the-notice.md) | fixed | A group that has lost all its records delivers new messages before its gap notice | `TestNewGroupGetsOneNoticeForAllRemovedMessages` |
| [GSD-1](bugs/bug-GSD-1-early-cursor-passes-a-notice.md) | fixed | The save of an early cursor passes a notice | `TestSaveOfTheFirstCursorKeepsTheNoticeOfANewCheckpoint` |
| [GSD-2](bugs/bug-GSD-2-queue-discards-a-burst.md) | fixed | A handler's queue discards a burst that fitted into the socket | `TestBurstThatFitsIntoASocketPausesNoHandler` |
| [GSD-3](bugs/bug-GSD-3-queued-backlog-delays-other-subscriptions.md) | fixed | A handler's queued backlog delays the other subscriptions | `TestQueuedBacklogDelaysNoOtherSubscription` |
| [GSD-4](bugs/bug-GSD-4-fast-handler-gets-one-message-per-turn.md) | fixed | A fast handler gets one message for each call of a slow one | `TestFastHandlerKeepsItsPaceBesideASlowOne`, `TestQueuedEventsCountTowardTheLag` |
| [HIST-1](bugs/bug-HIST-1-qos2-reordering.md) | fixed | One client's QoS 2 publishes were stored out of order | `TestRepeatedQoS2PublishFollowsAPredecessorWithANewCounter` |
| [HIST-2](bugs/bug-HIST-2-checkpoint-moves-back.md) | fixed | A late save moves a checkpoint back | `TestLateCheckpointWriteUndoesNoLaterOne` |
| [HIST-3](bugs/bug-HIST-3-stale-latest.md) | fixed | `WithLatest` starts with a message that is not the newest | `TestLatestIsTheNewestAcknowledgedMessageWhileTheFeedLags` |
| [HIST-4](bugs/bug-HIST-4-newest-connection-taken-over.md) | fixed | A client's only open connection was closed as taken over | `TestLateConnectReplacesNoLaterConnection` |
| [HIST-5](bugs/bug-HIST-5-pubrec-without-position.md) | fixed | The PUBREC of a repeated QoS 2 publish had no position | `TestRepeatedPubrecHasThePosition` |
| [HMQ-1](bugs/bug-HMQ-1-offline-qos2-sessions-fill-the-reserve.md) | fixed | Sessions that leave with QoS 2 deliveries in flight can get all publishes refused | `TestSessionsThatLeaveWithQoS2DeliveriesRefuseNoLightPublisher` |
| [HOS9-1](bugs/bug-HOS9-1-heartbeat-confirms-a-ban.md) | fixed | `ban` took a heartbeat of the previous release for a confirmation | `TestHeartbeatOfThePreviousReleaseConfirmsNoBan` |
| [HOS9-2](bugs/bug-HOS9-2-memory-holder-outlives-a-planned-exit.md) | fixed | The memory holder kept the binary busy after a planned exit | `TestMemoryHolderEndsBeforeAPlannedExit` |
| [HOS9-2b](bugs/bug-HOS9-2b-binary-is-busy-after-a-crash.md) | open | A broker's binary is busy for a moment after its crash | `TestExecutableIsFreeAfterAKill` |
| [HOS9-3](bugs/bug-HOS9-3-publishers-clock-decides-expiry.md) | fixed | The publishing gateway's wall clock decided the expiry of a saved message | `TestPublishersWrongWallClockShiftsNoExpiryAcrossAStop`, `TestMedianReplacesOnlyAWrongWallClock` |
| [HOS9-3b](bugs/bug-HOS9-3b-slow-clock-of-two-hosts.md) | open | A wrong clock delays the expiry of saved messages while a host is missing | `TestSlowWallClockOfOneOfTwoStartedHostsDelaysNoExpiry` |
| [HOS9-3c](bugs/bug-HOS9-3c-previous-release-uses-no-median.md) | open | A gateway of the previous release expires saved messages by one wall clock | `TestPreviousReleaseDropsNoSavedMessageAfterAStartWithAWrongClock` |
| [HOS9-4](bugs/bug-HOS9-4-disconnect-ignores-a-paused-gateway.md) | fixed | `disconnect` and `clients` exited with 0 beside a paused gateway | `TestClientsNameAnUnreachableGatewayUnlessItIsDead` |
| [HOS9-5](bugs/bug-HOS9-5-first-broker-advises-recover.md) | fixed | The first broker of a planned start advised `recover` | `TestFirstBrokerToStartReportsNoRestore` |
| [HOS9-6](bugs/bug-HOS9-6-zone-of-one-host-paces-a-repair.md) | fixed | A repaired host with its own zone paced the next repair | `TestRepairedHostWithItsOwnZoneDoesNotPaceTheNextRepair` |
| [HST-P0](bugs/bug-HST-P0-running-node-without-a-pid.md) | fixed | A host listed a node that had exited as running | `TestNodeWithoutAProcessIsNotRunning` |
| [HTP-1](bugs/bug-HTP-1-conflict-after-a-loss-lacks-its-mark.md) | fixed | A repeated conditional publish got an unmarked 412 after a loss | `TestUnknownKeyIsReportedAsPossiblyLostAfterARecreation` |
| [K1](bugs/bug-K1-lost-connack.md) | fixed | A client that missed one CONNACK got no notice of a gap | `TestGapIsReportedUntilTheClientSubscribes` |
| [K1b](bugs/bug-K1b-subscribe-with-an-unread-connack.md) | open | A SUBSCRIBE beside an unread CONNACK hides a gap | `TestSubscribeWithAnUnreadConnackHidesNoGap` |
| [K2](bugs/bug-K2-copies-of-isolated-brokers.md) | fixed | With copies of two isolated brokers' directories, both sides acknowledge | `TestCopiesDoNotProveTheirOriginalsGone` |
| [K3](bugs/bug-K3-recover-of-running-brokers.md) | open | `recover` of brokers that are cut off but running loses what they still acknowledge | `TestRecoverOfRunningBrokersLosesWhatTheyAcknowledge` |
| [K4](bugs/bug-K4-libmosquitto-loses-qos2.md) | documented | libmosquitto loses a QoS 2 delivery when its connection breaks | `TestQoS2DeliveryResumesAtItsStage` |
| [K5](bugs/bug-K5-qos0-skipped-after-a-resume.md) | fixed | A persistent session skipped QoS 0 messages after a gateway's death | `TestQoS0MessagesFollowAResumeAfterTheGatewayDies`, `TestQoS0IsRepeatedOnceAfterTheGatewayDies` |
| [K5b](bugs/bug-K5b-unread-qos0.md) | documented | A QoS 0 message that its client never reads is lost without a notice | `TestArrivedQoS0MessageIsNotRepeated` |
| [K6](bugs/bug-K6-valid-dead-letter.md) | fixed | A valid message can become a dead letter, and expire as one | `TestValidMessageOutlastsALongOutage` |
| [K7](bugs/bug-K7-acknowledgment-before-work.md) | documented | A group member at QoS 0, or with an `async` MQTT.js listener, loses messages in a crash | `TestAcknowledgedMessageIsNotRedelivered` |
| [K8](bugs/bug-K8-election-admits-second-stop.md) | fixed | A catalog election during a safe stop admits a second host | `TestOnlyOneOfTwoConcurrentStopsIsAdmitted` |
| [K9](bugs/bug-K9-state-reverts-beyond-f.md) | fixed | Beyond f, retained messages, sessions and idempotency keys reverted without a notice | `TestRetainedMessageFromBeforeALossIsMarkedUntilItIsReplaced`, `TestInheritedSessionDeliversItsBacklogAndEnds`, `TestUnknownKeyIsReportedAsPossiblyLostAfterARecreation` |
| [K9b](bugs/bug-K9b-committed-entries-unused.md) | fixed | Survivors discarded entries that their logs proved committed | `TestHeadsOfBothChainsKeepAMessageThatOnlyTheFailedReplicasHadApplied`, `TestFenceNamesOnlyAnEntryThatAQuorumHasStoredInItsTerm` |
| [K9c](bugs/bug-K9c-unproven-records-unused.md) | fixed | A surviving leader discarded the sessions and checkpoints at the end of its log | `TestSurvivingLeaderPassesOnAcknowledgedRecordsThatItHasNotApplied` |
| [K9d](bugs/bug-K9d-unproven-removals-and-keys-unused.md) | fixed | A surviving leader discarded the removals of retained messages and the idempotency keys at the end of its log | `TestUnprovenRemovalOfARetainedMessageIsInherited`, `TestUnprovenIdempotencyKeyPublishesNothingAgain` |
| [K9e](bugs/bug-K9e-lost-retained-message-without-a-mark.md) | fixed | Beyond f, the loss of a topic's only retained message had no notice | `TestLossOfATopicsOnlyRetainedMessageIsReported` |
| [K9f](bugs/bug-K9f-lost-retained-message-without-positions.md) | open | Beyond f, an MQTT 3.1.1 subscriber is not told of a lost retained message | `TestLossOfATopicsOnlyRetainedMessageIsReported`, `TestSubackReportsThatARetainedMessageMayBeLost` |
| [K10](bugs/bug-K10-wildcard-start-by-wall-clock.md) | fixed | A wildcard session skipped messages if it resumed on a gateway whose clock was behind | `TestWildcardResumesAtItsSubscribeOnAGatewayWithALaggingClock` |
| [K10b](bugs/bug-K10b-lagging-clock-and-outage.md) | fixed | A lagging clock and an outage together moved the start of a wildcard | `TestWildcardResumesAtItsSubscribeWithALaggingClockAndAnOutage`, `TestWildcardResumesAtItsSubscribeAfterAStepOfItsGatewaysClock`, `TestWildcardResumesAtItsSubscribeWithoutTheBrokersOfItsSave`, `TestTopicResumesOnAGatewayWithALaggingClock` |
| [K11](bugs/bug-K11-late-messages-in-overload.md) | not reproduced | Two overloaded fleets reported lost messages | `TestOverloadWithFaultsLosesNoMessage` |
| [K12](bugs/bug-K12-repeats-by-client-libraries.md) | documented | Paho stores a QoS 2 publish twice, and libmosquitto repeats deliveries | `TestPublishAfterItsPubrelIsANewMessage`, `TestEachRepeatedPublishGetsAPubrel`, `TestNoCopyOfARepeatedQoS2DeliveryOutlivesItsRelease` |
| [K13](bugs/bug-K13-repeated-publish-stored-twice.md) | documented | A repeated MQTT publish can be stored twice | `TestUnrecognizableRepetitionIsANewMessage`, `TestQoS2RepetitionIsRecognizedUntilTheSessionExpires`, `TestQoS2RepetitionIsRecognizedAfterConnectionsHaveExtendedTheSession`, `TestSavedQoS2OutcomesFreeTheirProducerRecords` |
| [K14](bugs/bug-K14-keys-lost-in-recreation.md) | fixed | A retry was stored twice after its shard was re-created | `TestRepeatedPublishGetsItsOriginalPositionAfterTwoRecreations`, `TestQoS2PublishIsStoredOnceAcrossTheRecreationOfItsTopicsShard` |
| [K14b](bugs/bug-K14b-qos2-with-an-inherited-session.md) | fixed | A QoS 2 publish was stored twice after its session's shard was re-created | `TestQoS2RepetitionIsRecognizedWithAnInheritedSession`, `TestQoS2PublishIsStoredOnceAcrossTheRecreationOfBothShards` |
| [K15](bugs/bug-K15-shared-subscription-outlives-sessions.md) | documented | A shared subscription outlives its last session | `TestSharedSubscriptionKeepsItsBacklog` |
| [K16](bugs/bug-K16-repeated-deliveries.md) | documented | A QoS 0 message can repeat, and a repeated QoS 1 delivery can change its identifier | `TestGatewayDeathRepeatsDeliveriesSinceTheSave`, `TestGatewayDeathRepeatsAWildcardDeliveryWithANewPacketID`, `TestNextConnectionsNeverUseAnUnacknowledgedPacketID` |
| [K17](bugs/bug-K17-evicted-start.md) | fixed | An evicted group that started at the end got older messages | `TestEvictedGroupThatStartedAtTheEndGetsNoOlderMessage` |
| [K18](bugs/bug-K18-drain-timeout-repeats-call.md) | fixed | A drain that times out runs a group's call twice | `TestCallThatOutlastsItsGatewayIsNotRepeated`, `TestLateAcknowledgmentPassesExactlyItsMessages`, `TestInterruptedBatchDelaysAllOfItsShards` |
| [K18b](bugs/bug-K18b-unreported-call-repeats.md) | fixed | A drain that times out repeats a call whose result is not reported | `TestDefaultDrainOutlastsAPermittedCall` |
| [K18c](bugs/bug-K18c-leaving-member-sends-no-report.md) | fixed | A member that leaves after an interrupted call does not report it | `TestLastCallOfAMemberThatOutlastsItsGatewayIsNotRepeated`, `TestLateAcknowledgmentOutlastsItsMember` |
| [K18d](bugs/bug-K18d-long-call-overlaps-its-repeat.md) | fixed | A call that outlasts its gateway by 30 s overlaps its repeat | `TestCallThatOutlastsItsGatewayByMinutesIsNotRepeated`, `TestInterruptedCallEndsWithItsWorkerOrTimeout` |
| [K19](bugs/bug-K19-false-gap-notices.md) | documented | A session without a pin gets a false gap | `TestSessionAmongManyPinsHasNoFalseGap` |
| [K20](bugs/bug-K20-takeovers-at-start.md) | fixed | `hivelane_trunk_takeovers_total` counts 2 to 8 at a start without a fault | `TestStartWithoutAFaultTakesNoTrunkOver` |
| [K21](bugs/bug-K21-shared-dead-letter-topic.md) | fixed | Before a finalization, groups of one name shared one dead-letter topic | `TestDeadLetterWithEvidence`, `TestNewNodeEntersOnlyAFinalizedCluster` |
| [K22](bugs/bug-K22-forged-dead-letter.md) | fixed | A client can forge a dead letter, and so a redelivery | `TestClientCannotPublishADeadLetter`, `TestClientCannotMarkAMessageAsARedelivery` |
| [K23](bugs/bug-K23-headers-outside-byte-rate.md) | fixed | `bytes_per_second` omitted the headers | `TestPropertiesCountAgainstTheByteRateOfTheToken` |
| [K24](bugs/bug-K24-no-limit-per-address.md) | no bug | No limit applies per address |  |
| [K25](bugs/bug-K25-no-revocation.md) | no bug | A peer certificate or a single token cannot be revoked |  |
| [K26](bugs/bug-K26-small-broker-falls-behind.md) | fixed | A small broker that was paused while the others filled up left its shards without redundancy | `TestHostFailsBesideReplicasWithoutTheMemoryToCatchUp` |
| [K26b](bugs/bug-K26b-restart-with-less-memory.md) | open | A broker that restarts with too little memory leaves shards without redundancy | `TestBrokerThatRestartsWithLessMemoryLeavesNoShardUnderReplicated` |
| [K27](bugs/bug-K27-broken-link-on-a-slow-network.md) | fixed | A broken link on a slow network and a crash stopped shards | `TestBrokerCrashesAfterALinkHasBrokenOnASlowNetwork` |
| [K28](bugs/bug-K28-no-catch-up-under-a-cap.md) | fixed | A restarted host may not catch up under a lasting cap | `TestRestartedHostCatchesUpUnderALastingCap` |
| [K29](bugs/bug-K29-leaders-rotate-on-slow-links.md) | open | Leaders rotate on saturated slow links | `TestOneElectionEndsAFailoverOnSaturatedSlowLinks` |
| [K30](bugs/bug-K30-distance-passes-for-congestion.md) | fixed | A cluster with a long idle round trip stayed congested forever | `TestCongestionEndsOnADistantNetwork` |
| [K31](bugs/bug-K31-removal-search-restarts.md) | fixed | A filter's search for a removed match did not end in a huge shard | `TestSearchForARemovedMatchEndsWhileARuleAdvances`, `TestSearchOfSeveralStepsHasAGapExactlyIfAMatchIsRemovedMeanwhile` |
| [K32](bugs/bug-K32-group-waits-for-its-heartbeat-shard.md) | fixed | A whole group pauses while the shard of its heartbeats is unavailable | `TestGroupContinuesWithoutTheShardOfItsHeartbeats` |
| [K33](bugs/bug-K33-tls-clients-stop.md) | open | With TLS, `mosquitto_sub` and Paho Python stop when their gateway is killed | `TestStockClientsReconnectWithTLSAfterAGatewaysDeath`, `TestStockClientsReconnectWithTLSAfterADrain` |
| [K34](bugs/bug-K34-exit-under-pauses.md) | not reproduced | One node exited under pauses | `TestOverloadWithFaultsLosesNoMessage` |
| [K35](bugs/bug-K35-slow-host-passes-for-overload.md) | fixed | A host that is slow when the load starts passes for an overload | `TestOneHostIsSlowWhenTheLoadStarts`, `TestOneOfFourHostsIsSlowWhenTheLoadStarts` |
| [K36](bugs/bug-K36-stale-proxy-offer.md) | fixed | A gateway kept proposing to a follower without a leader | `TestProxyWithdrawsItsOfferWhateverTheGatewayLists` |
| [K37](bugs/bug-K37-lost-zone-with-jitter.md) | open | A lost zone on a network with 200 ms of jitter pauses for over 2 s | `TestLostZoneOnACongestedNetworkKeepsThePauseLimit` |
| [K38](bugs/bug-K38-second-slow-broker.md) | fixed | A second slow broker pauses delivery while the first still has a backlog | `TestSecondBrokerIsDelayedBeforeTheBacklogOfTheFirstHasDrained` |
| [K39](bugs/bug-K39-delayed-gateway-and-kill.md) | not reproduced | A gateway's delay and a kill paused for 2.32 s | `TestGatewayIsDelayedAndABrokerIsKilled` |
| [K40](bugs/bug-K40-clients-stay-on-isolated-gateway.md) | fixed | Clients move from a degraded gateway to an isolated one, and stay there | `TestClientsPreferADegradedGatewayToAnIsolatedOne` |
| [K41](bugs/bug-K41-phones-lose-a-zone.md) | open | Phones pause for over 2 s after a zone's loss | `TestSuspectedConnectionPassesAWholeLostZone`, `TestPhonesLoseAZoneBelowTheCapacity` |
| [K42](bugs/bug-K42-listeners-wait-for-their-keepalive.md) | open | A client that only listens leaves a silent machine at its keepalive | `TestPhonesLoseAZoneBelowTheCapacity`, `TestListeningPhoneLeavesASilentGateway` |
| [K43](bugs/bug-K43-phone-on-a-delayed-gateway.md) | open | A listening phone waits for a delayed gateway | `TestListeningPhoneLeavesADelayedGateway` |
| [K44](bugs/bug-K44-pauses-add-up.md) | open | The pauses of consecutive failures add up | `TestPauseAfterThreeSilentGatewaysInARow`, `TestPauseAfterTwoCutOffGatewaysInARow` |
| [K45](bugs/bug-K45-pauses-under-a-cap.md) | open | Topics pause for a minute under a lasting cap | `TestRestartedHostCatchesUpUnderALastingCap` |
| [K46](bugs/bug-K46-latency-beyond-the-capacity.md) | no bug | Clients wait for seconds at twice the capacity | `TestOverloadKeepsTheGoodput` |
| [K47](bugs/bug-K47-new-delay-holds-phones.md) | open | A new delay with a rising demand holds phones for seconds | `TestNewDelayWithARisingDemandHoldsNoPhone` |
| [K48](bugs/bug-K48-service-falls-behind.md) | open | A service falls behind after its round trip jumps | `TestServiceKeepsUpAfterItsRoundTripJumps`, `TestNewDelayWithARisingDemandHoldsNoPhone` |
| [K49](bugs/bug-K49-pauses-on-busy-machines.md) | fixed | A capped broker on a saturated machine pauses for over 2 s | `TestCappedBrokerOnABusyMachine` |
| [K50](bugs/bug-K50-link-stall.md) | not reproduced | A healthy link stalled for 1 s | `TestStalledLinkBesideAFailover` |
| [K51](bugs/bug-K51-dead-gateway-holds-leases.md) | fixed | A dead gateway's group members hold their topics for up to 3.5 s | `TestGroupMovesTheTopicsOfADeadGateway`, `TestTopicsOfAnMQTTMemberMoveSoonAfterItsGatewaysDeath` |
| [K52](bugs/bug-K52-refusals-after-an-overload.md) | not reproduced | Refusals continued for over 10 s after an overload | `TestOverloadKeepsTheGoodput` |
| [K53](bugs/bug-K53-light-clients-share-the-queues.md) | open | Light clients wait in an overload | `TestOverloadSlowsSubjectsEquallyAndNotALightClient` |
| [K54](bugs/bug-K54-large-payloads-delay-small-topics.md) | open | Large payloads delay small topics | `TestLargeMessagesDelayNoSmallTopic` |
| [K55](bugs/bug-K55-resident-memory.md) | no bug | Resident memory exceeds `--memory-limit` | `TestLargeResultsAreLimitedByTheSendQueue` |
| [K56](bugs/bug-K56-first-overview-waits.md) | fixed | The first overview waited for a hung catalog leader | `TestFirstOverviewWaitsForAHungCatalogLeaderOnlyInTheInspection`, `TestFirstOverviewDoesNotWaitForTheSessionWithAHungCatalogLeader` |
| [K57](bugs/bug-K57-verify-omits-wills.md) | fixed | `hivelane verify` passed beside diverging replicas | `TestReplicasAgreeOnWillsAfterARestart`, `TestWillsAreChecked` |
| [K58](bugs/bug-K58-exemptions-of-the-promise-check.md) | fixed | Two exemptions of the promise check had no second review | `TestRepeatedPublishGetsItsOriginalPositionAfterTwoRecreations`, `TestRepeatedPubrelSucceeds` |
| [K59](bugs/bug-K59-lost-zone-test-permits-3-s.md) | fixed | The lost zone's test permitted 3 s | `TestLostZoneOnACongestedNetworkKeepsThePauseLimit` |
| [K60](bugs/bug-K60-fairness-test-permits-300-ms.md) | fixed | The fairness test permitted a light client 300 ms | `TestOverloadSlowsSubjectsEquallyAndNotALightClient` |
| [K61](bugs/bug-K61-weakened-tests.md) | fixed | Three tests checked less than before | `TestWindowDelaysOnlyRetriesAfterBusy` |
| [K62](bugs/bug-K62-idle-nodes-under-steal-time.md) | not reproduced | Admission can idle nodes under steal time | `TestAdmissionIdlesNoNodeUnderStealTime` |
| [K63](bugs/bug-K63-tests-skip-without-programs.md) | fixed | Tests skip if a program or the Git history is missing | `TestTargets` |
| [K64](bugs/bug-K64-missing-tests.md) | no bug | Some cases had no test | `TestLargeAppendsDelayNoElectionOfAnotherShard`, `TestPubrecCompletesEarlierQoS0DeliveriesWithTLSFraming` |
| [K65](bugs/bug-K65-halted-replica-not-replaced.md) | fixed | A replica that halted alone was not replaced | `TestReplicaThatHaltsAloneIsReplaced` |
| [KIT-1](bugs/bug-KIT-1-handler-backlog-stops-saves.md) | fixed | A handler's backlog stops the saves of its checkpoint | `TestSaveDoesNotWaitForTheBacklogOfAHandler` |
| [KIT-2](bugs/bug-KIT-2-save-after-close-omits-the-running-call.md) | fixed | A save after `Close` omits the running call | `TestSaveAfterCloseCoversTheRunningCall` |
| [KIT-3](bugs/bug-KIT-3-refreshed-token-keeps-the-previous-expiry.md) | fixed | A token of `RefreshToken` keeps the previous token's expiry | `TestReconnectWithARefreshedTokenDoesNotWaitForTheSource`, `TestSourceReplacesARefreshedTokenBeforeItsExpiry` |
| [KIT-4](bugs/bug-KIT-4-pub-outlives-its-conn.md) | fixed | `pub` discards its input after its Conn has ended | `TestPubStopsReadingOnceItsConnHasEnded` |
| [KIT-5](bugs/bug-KIT-5-signal-abandons-a-slow-reader.md) | fixed | After a signal, `sub` abandons a slow reader | `TestBatchWriterWaitsForASlowReaderAndCutsNoLine` |
| [KIT-6](bugs/bug-KIT-6-acknowledgment-waits-for-the-next-call.md) | fixed | The acknowledgment of a fast call waits for the whole next call | `TestAcknowledgmentDoesNotWaitForTheNextCall` |
| [KIT-7](bugs/bug-KIT-7-checkpoint-with-a-cursor.md) | fixed | The documents describe a checkpoint with `WithCursor` | `TestOnlyAnExplicitCursorMovesACheckpointBack` |
| [LAG-1](bugs/bug-LAG-1-backlog-measurement-bursts.md) | fixed | The measurement of the groups' backlogs sent a burst that grew with the hosts | `TestBacklogMeasurementSendsEachCursorToItsReplicas` |
| [LAG-2](bugs/bug-LAG-2-late-successes-count-as-pending.md) | fixed | The late successes of a group's last worker count as pending | `TestBacklogOmitsTheSuccessOfAPausedWorker` |
| [LAG-2b](bugs/bug-LAG-2b-late-success-of-a-redelivery.md) | fixed | The late success of a redelivered dead letter counts as pending | `TestBacklogOmitsALateSuccessOfARedeliveredMessage` |
| [LAS9-1](bugs/bug-LAS9-1-remove-of-the-last-survivor.md) | fixed | `remove` of a dead last survivor erased the shards that waited for it | `TestRemoveRefusesTheDeadLastSurvivorOfAWaitingShard`, `TestRemoveRefusesTheDeadLastHolderOfArchivedMessages`, `TestEmptyDirectoryDoesNotReplaceAnAwaitedSurvivor` |
| [LAS9-2](bugs/bug-LAS9-2-unconfirmed-dead-letters-after-a-replay.md) | fixed | An idle member got `unconfirmed` dead letters after its replay had ended | `TestDrainOfAnIdleMemberAfterAReplayMakesNoDeadLetter`, `TestOnlyTwoAnsweredProbesAfterTheLastAnswerConfirmAReplay` |
| [LAS9-2b](bugs/bug-LAS9-2b-earlier-request-without-the-duplicate-flag.md) | open | A replay of retry requests without the DUP flag lasts until the next ping | `TestIdleMemberWhoseEarlierRequestLacksTheDuplicateFlagGetsNoDeadLetter` |
| [LAS10-1](bugs/bug-LAS10-1-expired-retry-counts-as-a-success.md) | fixed | In an outage, an expired retry counted as a success, so valid messages became dead letters | `TestExpiredRetryIsNoSuccessInAnOutage` |
| [LAS10-2](bugs/bug-LAS10-2-expired-retries-delay-a-member.md) | fixed | Expired retries limited a member with one call to 10 topics per second | `TestExpiredRetriesDelayNoSerialMember` |
| [LAS10-3](bugs/bug-LAS10-3-expired-interrupted-calls-delay-a-member.md) | open | Expired messages of interrupted calls limit a member with one call to 10 topics per second | `TestExpiredInterruptedCallsDelayNoSerialMember` |
| [LAT10-1](bugs/bug-LAT10-1-frequent-connections-fake-a-puback.md) | fixed | A client that connected over 16 times per second still got a false PUBACK after two power cuts | `TestSessionThatOutrunsTheSkipGetsNoFalsePuback` |
| [LAT-1](bugs/bug-LAT-1-acknowledged-event-ends-a-session.md) | fixed | An acknowledged event ended a session that lacked a location | `TestOnlyAnUnacknowledgedEventEndsASessionThatLacksALocation`, `TestLatestScanAfterARestartReportsOnlyAnUnacknowledgedEvent` |
| [LCC-1](bugs/bug-LCC-1-late-clean-start-leaves-a-session.md) | fixed | A late Clean Start left an empty session, which the client then resumed | `TestLateCleanStartLeavesNoSessionToResume` |
| [LEA-1](bugs/bug-LEA-1-renewal-drops-intermediates.md) | fixed | A renewal dropped the intermediate CAs from a certificate file | `TestRenewalKeepsTheIntermediateCA` |
| [LEA-2](bugs/bug-LEA-2-python-worker-and-invalid-numbers.md) | fixed | The Python example offered a ride for a location of NaN | `TestDriverSurvivesInvalidMessages` |
| [LEA-3](bugs/bug-LEA-3-second-fairly-shared-cap.md) | fixed | A second capped leader can pause delivery for over 2 s | `TestFairlySharedCapOnOneBroker` |
| [LEAD-4](bugs/bug-LEAD-4-wills-wait-for-a-rolling-restart.md) | fixed | A dead gateway's wills waited for a rolling restart | `TestChangesOfTheLeaderPostponeNoWill` |
| [LEAD-5](bugs/bug-LEAD-5-repetition-behind-a-dead-letter.md) | fixed | A gateway's death just after a dead letter repeats the messages behind it | `TestSuccessBehindADeadLetterIsNotRepeatedAfterAGatewaysDeath` |
| [LEAD-6](bugs/bug-LEAD-6-session-absent-after-its-suback.md) | fixed | A session was absent after its SUBACK | `TestSubscribeAfterTheConnackConfirmsASessionWithAPipelinedPublish` |
| [LEAD-8](bugs/bug-LEAD-8-running-gateway-hides-new-brokers.md) | fixed | After a restore, a gateway that kept running isolates the brokers that join | `TestBrokerThatJoinsAfterARestoreIsDialed`, `TestLowerDirectoryKeepsTheAddressesOfTheHigher` |
| [LED10-1](bugs/bug-LED10-1-repetition-at-a-raised-qos.md) | fixed | A delivery at QoS 1 was repeated at QoS 2 | `TestRepetitionKeepsQoS1AfterASubscribeAtQoS2` |
| [LED10-2](bugs/bug-LED10-2-subscribe-after-a-raised-qos.md) | fixed | A SUBSCRIBE after a raised QoS lacked a topic's retained message | `TestSubscribeAfterARaisedQoSGetsTheRetainedMessage` |
| [LED10-3](bugs/bug-LED10-3-expiry-notice-outside-the-group.md) | fixed | A group's notice of a message's own expiry can be late or lost | `TestExpiryNoticeOfAGroupPrecedesLaterMessagesAcrossAHandover`, `TestUnacknowledgedExpiryNoticeOfAGroupIsRepeated`, `TestEachExpiredMessageOfAGroupHasANoticeUnderCrashes` |
| [LED10-4](bugs/bug-LED10-4-probe-with-an-identifier-in-flight.md) | fixed | A probe was skipped for good if its identifier was in flight | `TestProbeFollowsTheDeliveryThatHadItsIdentifier` |
| [LED-1](bugs/bug-LED-1-will-follows-a-disconnect-after-a-pause.md) | fixed | A will followed a DISCONNECT after a short pause | `TestTakeoverLeavesAWillToItsPausedGateway`, `TestWillOfADeadGatewayPrecedesTheNextPublish` |
| [LIM8-1](bugs/bug-LIM8-1-passing-delay-stops-a-repair.md) | fixed | A passing delay stopped a zone's repair for 10 minutes | `TestCapacityFromBeforeALossStopsNoRepair` |
| [LIM8-2](bugs/bug-LIM8-2-starved-node-keeps-its-clients.md) | fixed | A starved node beside idle siblings kept its clients | `TestOnlyANodeThatIsStarvedAloneLosesItsClients` |
| [LIM8-3](bugs/bug-LIM8-3-delayed-broker-copies-slowly.md) | fixed | A delayed broker's backfill kept its smallest window | `TestBackfillOfADelayedBrokerGrowsItsWindow` |
| [LIM10-1](bugs/bug-LIM10-1-one-capped-link-between-two-hosts.md) | fixed | One capped link between two hosts stalled publishes for as long as it lasted | `TestCappedLinkBetweenTwoHostsIsBypassed` |
| [LIM10-2](bugs/bug-LIM10-2-read-ahead-evicts-healthy-workers.md) | fixed | The read-ahead of many groups evicts healthy workers, which counts as their crash | `TestBacklogsOfManyGroupsStayWithinTheGatewaysBuffers`, `TestGatewaysCloseCountsAnAttemptOnlyForAnOverdueCall`, `TestOnlyAClientsFaultClosesItsMembersAsFailed`, `TestCloseThatTheGatewayDecidesCountsNoAttempt` |
| [LIM10-2b](bugs/bug-LIM10-2b-starved-members-exceed-the-share.md) | open | Members with a starved call read ahead beyond their share | `TestBacklogOfOneTopicStaysWithinTheShare` |
| [LIM-3](bugs/bug-LIM-3-messages-expire-while-they-load.md) | fixed | Saved messages expire while they load | `TestMessagesDoNotAgeWhileTheyLoad`, `TestShardThatLoadsFirstIsReadableAndAgesWithTheLast`, `TestLateBrokerKeepsItsFilesDuringASlowLoad`, `TestHeadsOutlastTheArchivesAcrossUnfinishedLoads` |
| [LIM-3b](bugs/bug-LIM-3b-new-messages-expire-behind-the-load.md) | fixed | New messages expire while a reader waits for the saved ones | `TestReaderThatWaitsForTheLoadGetsTheNewMessages`, `TestNewMessagesAgeFromTheEndOfALoad` |
| [LIM-3c](bugs/bug-LIM-3c-full-brokers-during-a-load.md) | open | New messages expire during a load if the brokers cannot keep them | `TestMessagesThatALoadKeepsGiveWayToPublishes` |
| [LIM-4](bugs/bug-LIM-4-bulk-readers-starve-a-failover.md) | fixed | A subscriber that had left its feed could not return beside bulk readers | `TestServiceCatchesUpBesideBulkReaders`, `TestCachesShareTheirLimitWithoutDisplacingEachOther` |
| [LIM-5](bugs/bug-LIM-5-start-ignores-the-memory-limits.md) | fixed | A start without one host fills the others | `TestStartWithoutABrokerFillsNoOtherOne` |
| [LIM-6](bugs/bug-LIM-6-throttled-gateway-keeps-its-phones.md) | fixed | A starved gateway keeps its phones | `TestPhonesLeaveAThrottledGateway` |
| [LIM-7](bugs/bug-LIM-7-stalled-readers-refuse-publishes.md) | fixed | Stalled readers got other clients' publishes refused | `TestStalledReadersGetNoPublishRefused` |
| [LIM-8](bugs/bug-LIM-8-returning-host-collapses-busy-survivors.md) | open | A host's return makes the busy survivors count as slow | `TestReturnOfAHostKeepsThePauseLimitOfSaturatedSurvivors` |
| [LIM-8b](bugs/bug-LIM-8b-clients-of-a-subject-share-one-turn.md) | fixed | The waiting clients of one subject share one turn | `TestManyWaitingClientsOfOneSubjectUseTheWholeWindow` |
| [LOG-1](bugs/bug-LOG-1-live-message-repeated-as-retained.md) | fixed | A resumed wildcard got a live message again as a retained one | `TestResumedWildcardRepeatsNoLiveMessageAsRetained` |
| [LOG-2](bugs/bug-LOG-2-retained-progress-overflows.md) | fixed | A reconnect repeated thousands of completed retained deliveries | `TestResumedWildcardRepeatsNoRetainedMessageWithALongName`, `TestManyResumedWildcardsRepeatNoRetainedMessage` |
| [LOG-2b](bugs/bug-LOG-2b-progress-of-a-full-session.md) | fixed | A session near its size limit repeated acknowledged retained messages | `TestFullSessionRepeatsNoRetainedMessage` |
| [LOG-2c](bugs/bug-LOG-2c-progress-of-many-wildcards.md) | fixed | A full session with many wildcards can repeat retained messages | `TestFullSessionWithManyWildcardsRepeatsNoRetainedMessage`, `TestFullSessionOmitsNoRequestedRetainedQoS0Message` |
| [LOG-3](bugs/bug-LOG-3-disconnect-behind-waiting-subscribe.md) | fixed | In a failover, a reconnect published the will after a DISCONNECT | `TestDisconnectBehindAWaitingPublishCancelsTheWillAtATakeover` |
| [LOG-4](bugs/bug-LOG-4-retained-precedes-survivors.md) | fixed | After a re-creation, a wildcard got a retained message and then older ones | `TestInheritedRetainedMessageDoesNotPrecedeOlderSurvivingOnes` |
| [MOB-1](bugs/bug-MOB-1-ending-session-cuts-its-backlog.md) | fixed | An ending session closes in the middle of its backlog | `TestEndingSessionAwaitsTheAcknowledgmentsOfItsBacklog` |
| [MOB-2](bugs/bug-MOB-2-latest-only-keeps-stale-state.md) | fixed | A latest-only subscriber kept replaced and removed retained state | `TestLatestOnlyResumeHasTheRetainedStateAfterAnyAbsence` |
| [MOB-3](bugs/bug-MOB-3-break-discards-the-final-backlog.md) | fixed | A break during the final deliveries discards the backlog | `TestEndingSessionContinuesItsBacklogAfterABreak` |
| [MOB-4](bugs/bug-MOB-4-catch-up-fills-the-send-queue.md) | fixed | Offers and answers wait behind a backlog in the send queue | `TestOfferPassesABacklogOnASlowLink` |
| [MOB-4b](bugs/bug-MOB-4b-offer-expires-in-transit.md) | open | A message that expires in the send window still arrives | `TestOfferDoesNotExpireInTheSendWindow` |
| [MOB-4c](bugs/bug-MOB-4c-tcp-fills-a-routers-buffer.md) | open | An offer waits behind the backlog in a router's buffer | `TestOfferPassesABacklogOnALinkWithALargeRouterBuffer` |
| [MOB-5](bugs/bug-MOB-5-two-clocks-expire-a-retained-message.md) | fixed | Subscribers and conditions disagreed about an expiring retained message | `TestReadsAndConditionsAgreeOnAnExpiryAfterAnOutage` |
| [MOB-6](bugs/bug-MOB-6-own-will-ends-a-no-local-session.md) | fixed | A phone's own will ends its session | `TestExpiredOwnWillEndsNoSessionWithNoLocal`, `TestExpiredLastPublishToTheWillTopicEndsNoSessionWithNoLocal`, `TestOwnWillHidesNoMessageOfAnotherClient` |
| [MOB-6b](bugs/bug-MOB-6b-own-message-without-a-gateway.md) | open | An own message that no gateway passes ends a session with No Local | `TestExpiredOwnWillOfADeadGatewayEndsNoSessionWithNoLocal` |
| [MOB-7](bugs/bug-MOB-7-framing-repeats-qos-0-messages.md) | fixed | The overhead of TLS and WebSocket repeats QoS 0 messages | `TestUnacknowledgedBytesExcludeTheFraming` |
| [MOB-8](bugs/bug-MOB-8-mode-change-reorders-a-topic.md) | fixed | A change from latest-only to all delivered an older message last | `TestChangeOfTheDeliveryModeKeepsATopicInOrder` |
| [MOB-9](bugs/bug-MOB-9-short-rule-ends-sessions-at-a-crash.md) | fixed | A short retention rule ended sessions at a crash | `TestCrashGivesNoGapForAcknowledgedShortLivedMessages` |
| [MOB-10](bugs/bug-MOB-10-unread-refusal-is-forgotten.md) | fixed | An unread refusal is forgotten | `TestUnreadRefusalOutlastsLaterPublishes` |
| [MQT7-1](bugs/bug-MQT7-1-long-round-trip-starves-a-subscriber.md) | fixed | The send window starved a subscriber with a round trip of 0.9 s or more | `TestFeedKeepsUpOnARoundTripAboveASecond`, `TestSendWindowKeepsUpWithAFeedOnAnyPath` |
| [MQT7-2](bugs/bug-MQT7-2-unrelated-removals-end-latest-only-sessions.md) | fixed | Removals on unrelated topics ended latest-only sessions | `TestForgottenRemovalsOfOtherTopicsAreNoGapForLatestOnly` |
| [MQT7-2b](bugs/bug-MQT7-2b-removals-of-similar-topics.md) | fixed | Forgotten removals of similar topics end a latest-only session | `TestForgottenRemovalsOfSimilarTopicsAreNoGapForLatestOnly`, `TestForgottenRemovalIsAGapForLatestOnly` |
| [MQT7-2c](bugs/bug-MQT7-2c-removals-without-a-pin.md) | open | Forgotten removals of similar topics are a gap without a record or a pin | `TestForgottenRemovalsOfSimilarTopicsAreNoGapWithoutARecord`, `TestForgottenRemovalsStayExactAcrossShutdowns` |
| [MQT7-3](bugs/bug-MQT7-3-reads-starve-subscriptions.md) | fixed | Concurrent reads stopped a connection's deliveries on a slow link | `TestConcurrentReadsStarveNoSubscription` |
| [MQT7-4](bugs/bug-MQT7-4-latest-only-topics-starve-others.md) | fixed | Latest-only topics stopped a connection's ordinary subscription on a slow link | `TestLatestOnlyTopicsStarveNoOrdinaryTopic` |
| [MQT9-3](bugs/bug-MQT9-3-removal-after-unsaved-refusals.md) | fixed | At its share, a session could not remove a retained message after a refused update | `TestRetainedMessageIsRemovedAfterRefusalsThatItsSessionCannotSave` |
| [MQT9-3b](bugs/bug-MQT9-3b-removal-that-is-not-stored-again.md) | open | At its share, a session cannot remove a retained message at QoS 0 or 2, or with a counter | `TestRemovalThatIsNotStoredAgainFollowsUnsavedRefusals` |
| [MQT9-4](bugs/bug-MQT9-4-retained-message-behind-a-repetition.md) | fixed | A repeated SUBSCRIBE at QoS 2 still omitted a retained message | `TestRepeatedSubscribeAtQoS2SendsOneRetainedMessageAcrossBreaks`, `TestRetainedCopiesOfSeveralSubscribesKeepTheirPacketIdentifiers`, `TestAddedRetainedCopyOvertakesNoMessageAtAFurtherSubscribe`, `TestAddedRetainedCopyIsRepeatedAfterALongScanHasPassedItsTopic` |
| [MQT9-5](bugs/bug-MQT9-5-purged-copy-becomes-a-dead-letter.md) | fixed | A purged message returned as a dead letter and a notification | `TestPurgedRetryBecomesNoDeadLetter`, `TestPurgeThatOvertakesTheDeadLetterOfACopyPreventsItsNotification`, `TestCopyOfAnAcknowledgedMessageBecomesNoDeadLetterOfADeletedGroup`, `TestPurgeErasesTheCopiesOfAcknowledgedMessages` |
| [MQT9-7](bugs/bug-MQT9-7-idle-group-is-announced-late.md) | fixed | Under a short rule, failed messages expired if their member died with its gateway | `TestFailedMessageWithAShortRetentionOutlastsItsGateway` |
| [MQT9-7b](bugs/bug-MQT9-7b-retention-below-a-members-timeout.md) | fixed | With a retention of seconds, a waiting message expired before its dead member was replaced | `TestFailedMessageWithARetentionOfSecondsOutlastsItsGateway`, `TestFailedMessageUnderAShortRuleOutlastsItsGateway`, `TestDelayThatEndsShortlyBeforeTheExpiryIsFollowedByAnAttempt` |
| [MQT9-7c](bugs/bug-MQT9-7c-gateway-dies-before-a-last-attempt.md) | open | A failed message can expire if its gateway dies while it awaits a last attempt | `TestFailedMessageWithAnAttemptLeftOutlastsItsGateway` |
| [MQTT-1](bugs/bug-MQTT-1-reused-packet-identifier.md) | fixed | A QoS 2 publish with a reused packet identifier was acknowledged and not stored | `TestReusedPacketIDOfAnotherMessageIsStored` |
| [MQTT-2](bugs/bug-MQTT-2-publish-hides-gap.md) | fixed | A PUBLISH hid the Session Present = 0 that reports a gap | `TestGapIsReportedUntilTheClientSubscribes`, `TestPipelinedPacketConfirmsNoSession`, `TestNextConnectionsCompleteASubscribeToAnUnavailableShard` |
| [MQTT-2b](bugs/bug-MQTT-2b-expired-session-and-offline-queue.md) | documented | A library's offline queue can hide the end of a session that expired long ago | `TestPublishConfirmsASessionWithoutAMark`, `TestPublishConfirmsASessionThatNoReplicaHasKept`, `TestExpiredSessionIsReportedAfterTheRecreationOfItsShard` |
| [MQTT-3](bugs/bug-MQTT-3-ended-session-returns.md) | fixed | An ended session returned after its gateway's death | `TestEndedSessionDoesNotReturnAfterAGatewaysDeath` |
| [MQTT-4](bugs/bug-MQTT-4-late-connect.md) | fixed | An abandoned CONNECT took the session from a later connection | `TestLateConnectReplacesNoLaterConnection`, `TestDelayedConnectReplacesAnEarlierConnection` |
| [MQTT-5](bugs/bug-MQTT-5-aborted-handshake-loses-will.md) | fixed | A reconnect that broke before its CONNACK cancelled both wills | `TestInterruptedResumeLosesNoWill`, `TestWillThatOutlivesItsSessionPrecedesTheNextConnection` |
| [MQTT-6](bugs/bug-MQTT-6-mixed-qos-reordering.md) | fixed | Repeated publishes at QoS 1, 2 and 1 were stored as 1, 3, 2 | `TestRepeatedPublishesOfBothQoSKeepTheirOrder` |
| [MQTT-7](bugs/bug-MQTT-7-late-release.md) | fixed | An expired QoS 2 message reaches the program a minute late, after the topic's next message | `TestUnrepeatedQoS2DeliveryIsReleasedBeforeLaterMessages`, `TestQoS2DeliveryOfARemovedSubscriptionIsReleasedBeforeLaterMessages` |
| [MQTT-8](bugs/bug-MQTT-8-omitted-retained.md) | fixed | A SUBSCRIBE in a resumed session gets no retained message | `TestRetainedMessageIsSentIfItsLiveCopyHasExpired`, `TestRetainedMessageIsSentIfItsLiveCopyIsSkippedAtQoS0` |
| [MQTT-9](bugs/bug-MQTT-9-late-release-skips-qos0.md) | fixed | A resume during a broker's failover lost QoS 0 deliveries | `TestResumeInAFailoverWaitsForTheRelease` |
| [MQTT-10](bugs/bug-MQTT-10-publish-after-will.md) | fixed | A paused gateway stored a client's publish after its will | `TestPublishOfAPausedGatewayDoesNotFollowTheWill` |
| [MQTT-11](bugs/bug-MQTT-11-publish-after-record-expiry.md) | fixed | A paused gateway stored an old publish after the client's newer one | `TestPublishOfAPausedGatewayDoesNotFollowAReturnAfterAnAbsence` |
| [MQTT-12](bugs/bug-MQTT-12-oversize-gap-notice.md) | fixed | A gap notice above the client's Maximum Packet Size is dropped | `TestOversizeGapNoticeEndsTheSession`, `TestOversizeRetainedMessageHasANotice` |
| [MQTT-13](bugs/bug-MQTT-13-delayed-attempt-in-a-young-generation.md) | fixed | A QoS 2 publish was stored twice in the first seconds of a re-created shard | `TestDelayedQoS2AttemptIsStoredOnceInARecreatedShard`, `TestUnresolvedQoS2RepetitionWaitsForBrokerMemory` |
| [MQTT-14](bugs/bug-MQTT-14-wildcard-starves-subscriptions.md) | fixed | A wildcard's backlog starved the connection's other subscriptions | `TestBacklogOfOneSubscriptionStarvesNoOther` |
| [MQTT-14b](bugs/bug-MQTT-14b-quiet-topic-waits-its-turn.md) | fixed | A quiet topic waits for the busy subscriptions of its connection | `TestQuietTopicWaitsOneTurnOfEachBusyTopic` |
| [MQTT-15](bugs/bug-MQTT-15-will-above-a-quota-has-no-fence.md) | fixed | A late publish could follow a will that exceeded a quota | `TestWillAboveTheTopicsQuotaFencesItsConnection` |
| [OPE-1](bugs/bug-OPE-1-restore-skips-late-brokers.md) | fixed | A restore re-created shards before their brokers had registered | `TestRestoreWaitsForEveryBrokerThatItHasInspected` |
| [OPE-2](bugs/bug-OPE-2-short-restored-start-leaves-no-mark.md) | fixed | A short start with `--restored` left no mark | `TestShortStartWithRestoredIsALoss`, `TestRestoredOnOneBrokerIsALoss`, `TestCatalogFromASummaryProvesNoCleanStop` |
| [OPE-3](bugs/bug-OPE-3-restore-mixes-files.md) | fixed | A restore mixed files of different times | `TestRestoreRefusesMixedAndMissingFiles`, `TestRestoreRefusesABackupThatLacksShards`, `TestFoundersWithRestoredCreateNoCluster` |
| [OPE-4](bugs/bug-OPE-4-usage-omits-the-prefix-index.md) | fixed | `usage` and the sizing omitted the prefix index | `TestUsageIncludesThePrefixIndex` |
| [OPE-5](bugs/bug-OPE-5-crash-after-growth-blocks-readers.md) | fixed | After a shutdown and growth, one crash blocked readers for a minute | `TestCrashOfAHolderAfterAMoveDelaysNoReader` |
| [OPE-6](bugs/bug-OPE-6-downtime-counts-toward-the-window.md) | fixed | `groups` counts a shutdown's downtime toward the window | `TestDowntimeCountsTowardTheLagButNotTowardTheWindow` |
| [OPE-7](bugs/bug-OPE-7-only-broker-is-never-killed.md) | fixed | A host's only broker was never killed when it hung | `TestOnlyBrokerOfAHostIsKilledOnceThatIsSafe`, `TestKillOfABrokerNeedsARecentAdmission` |
| [OPE-8](bugs/bug-OPE-8-invalid-credential-file-is-only-logged.md) | fixed | A host with an invalid credential file was safe to stop, and could not start again | `TestInvalidFileIsReportedUntilItIsRepaired`, `TestNodeThatCouldNotStartAgainIsNotSafeToStop` |
| [OPE-9](bugs/bug-OPE-9-restore-on-fewer-machines.md) | fixed | A backup of three hosts stayed unavailable on two | `TestSummaryOfThreeMachinesResumesOnTwo` |
| [OPR7-1](bugs/bug-OPR7-1-restarted-siblings-deny-a-shutdown.md) | fixed | The restarted brokers of one host told each other that no shutdown was running | `TestRestartedSiblingDoesNotDenyAShutdown` |
| [OPR7-2](bugs/bug-OPR7-2-purge-omits-a-replaced-broker.md) | fixed | `purge` exited with 0 while a cut-off broker served the purged messages | `TestPurgeIsUnconfirmedByAnUnreachableBrokerWhoseReplicasWereRebuilt` |
| [OPR7-3](bugs/bug-OPR7-3-exit-code-of-ban.md) | fixed | `ban` had the wrong exit code beside an old gateway, and after an election | `TestHeartbeatOfThePreviousReleaseConfirmsNoBan`, `TestNewLeaderExpectsNoConfirmationFromAStoppedGateway` |
| [OPR7-3c](bugs/bug-OPR7-3c-ban-through-the-previous-release.md) | fixed | `ban` through a host of the previous release exits with 0 without confirmations | `TestBanThroughThePreviousReleaseIsNotReportedAsConfirmed`, `TestBanNamesTheNodesThatLackIt` |
| [OPR7-4](bugs/bug-OPR7-4-empty-key-set-delays-readiness.md) | fixed | After one empty key set, a host stayed unready for a minute | `TestEmptyKeySetIsFetchedAgainAfterTheRetryDelay` |
| [OPS7-1](bugs/bug-OPS7-1-drain-of-a-shutdown-ages-the-state.md) | fixed | Sessions, wills and messages aged while `shutdown` waited for the drain | `TestNothingAgesDuringTheDrainOfAShutdown`, `TestNothingAgesUntilTheFirstGatewayRuns` |
| [OPS7-2](bugs/bug-OPS7-2-interrupted-shutdown-is-healthy.md) | fixed | After an interrupted `shutdown`, no client could connect, and `status` said healthy | `TestShutdownGoesOnWithoutItsCommand`, `TestNothingAgesDuringTheDrainOfAShutdown` |
| [OPS7-3](bugs/bug-OPS7-3-commands-reach-another-cluster.md) | fixed | Commands acted on whichever process had a listed node's address | `TestCallReachesOnlyTheListedNodeOfItsCluster` |
| [OPS7-5](bugs/bug-OPS7-5-purge-fails-without-an-archive-holder.md) | fixed | After a shutdown, one absent host made every purge fail, and later served the purged messages | `TestPurgeIsRecordedForASilentArchiveHolder`, `TestRouteOmitsAnArchiveHolderThatMayHaveMissedAPurge` |
| [OPS7-7](bugs/bug-OPS7-7-stop-is-checked-only-before-the-drain.md) | fixed | A host exited up to 75 s after the only check of its stop | `TestStopThatHasBecomeUnsafeDuringTheDrainWaits`, `TestHostThatWaitsForASafeStopExitsWithItsCluster` |
| [OPS9-1](bugs/bug-OPS9-1-redelivery-after-a-power-cut.md) | fixed | After a power cut, `group redeliver` skipped the dead letters whose copies were lost | `TestRedeliveredDeadLetterKeepsItsStateInASnapshotAndAnInheritance` |
| [OPS9-2](bugs/bug-OPS9-2-repaired-host-paces-the-next-repair.md) | fixed | A repaired host makes the next crash a large loss | `TestRepairedHostDoesNotPaceTheNextRepair` |
| [OPS9-3](bugs/bug-OPS9-3-slow-fsync-blocks-the-start.md) | fixed | With an fsync of 0.8 s, no voter could start | `TestAttachSucceedsWithAnFsyncOfOneSecond`, `TestWaitBehindOtherOperationsIsNoTimeout` |
| [OPS9-4](bugs/bug-OPS9-4-removed-rule-before-finalize.md) | fixed | Before finalize, a restart brought back the messages of a removed rule | `TestRestartBeforeFinalizeServesNothingThatAFormerRuleHasExpired` |
| [OPS9-5](bugs/bug-OPS9-5-shutdown-exits-before-its-last-writes.md) | fixed | `shutdown` exited with 0 before its last files were written | `TestSealWaitsForASlowDiskAndNotForAFrozenOne`, `TestShutdownWaitsForTheLastWritesOfABroker` |
| [OPS9-6](bugs/bug-OPS9-6-start-paces-a-rebalance.md) | fixed | After a start, an idle cluster reports a lack of capacity | `TestRestartOfAllBrokersPacesNoRebalance` |
| [OPS9-7](bugs/bug-OPS9-7-last-saved-copies-are-released.md) | fixed | Stops, a drain and a recovery released the last saved copies of waiting shards | `TestBrokerWithTheFilesOfAWaitingShardIsNotReleased`, `TestRecoveryKeepsTheFilesOfAStoppedBrokerThatItDoesNotName`, `TestRecreatedShardGetsNoMajorityOfExitedFounders` |
| [OPS10-1](bugs/bug-OPS10-1-broker-without-files-ages-before-a-gateway.md) | fixed | After a shutdown, a broker without its files let messages and sessions expire before any gateway ran | `TestNothingAgesBeforeTheFirstGatewayOnABrokerWithoutTheFilesOfTheShutdown`, `TestNothingAgesBeforeTheFirstGatewayAfterARestore`, `TestLateBrokerFreezesNoPeerAfterTheFirstGatewayHasRun` |
| [OPS10-2](bugs/bug-OPS10-2-flag-precedes-the-image.md) | fixed | The changelog added a flag to Kubernetes pods before their new image | None |
| [OPS10-3](bugs/bug-OPS10-3-obsolete-memory-record-refuses-a-start.md) | fixed | After a rollback, an obsolete record of a shutdown's memory kept the new release from starting | `TestMemoryRecordAppliesOnlyToItsOwnInventory` |
| [OPS10-5](bugs/bug-OPS10-5-asked-host-outlives-shutdown.md) | fixed | The host in `--admin` still ran when `hivelane shutdown` returned | `TestShutdownWaitsUntilTheAskedHostHasExited` |
| [OPS-1](bugs/bug-OPS-1-stop-admits-second-host.md) | fixed | The stop of the catalog leader's host admits a second host | `TestAdmittedBrokerCountsAsStoppedUntilItsExit`, `TestOnlyOneOfTwoConcurrentStopsIsAdmitted`, `TestStoppingBrokerCountsAsStoppedUnderAnyLeader`, `TestStoppingBrokerGetsNoReplica` |
| [OPS-2](bugs/bug-OPS-2-stop-reservation-expires.md) | fixed | A stop's reservation expires during the shutdown | `TestStoppingBrokerCountsAsStoppedUnderAnyLeader` |
| [OPS-3](bugs/bug-OPS-3-safe-to-stop-ignores-stopping-host.md) | fixed | `safe-to-stop` counts on a host that is shutting down | `TestAdmittedBrokerCountsAsStoppedUntilItsExit` |
| [OPS-4](bugs/bug-OPS-4-empty-founders-split-cluster.md) | fixed | Founders with empty directories create a second cluster | `TestEmptyFounderJoinsTheExistingCluster`, `TestSecondClusterIsReportedOnBothSides` |
| [OPS-5](bugs/bug-OPS-5-one-crash-fails-every-readyz.md) | fixed | With `--broker-cores`, one crash takes every host out of the load balancer | `TestHostWithBrokerCoresStaysReadyWithoutTheCatalog` |
| [OPS-6](bugs/bug-OPS-6-catalog-recovery-reverts-rules.md) | fixed | `recover --catalog` restores outdated retention rules, and counts no re-created shard | `TestRebuildFromASummaryKeepsConfirmedChangesAndCountsItsShards`, `TestConfirmationWaitsForTheBrokersSummaries` |
| [OPS-7](bugs/bug-OPS-7-purge-misses-earlier-generation.md) | fixed | `purge`, rules and `usage` missed the messages that survived a re-creation | `TestPurgeRemovesTheMessagesThatSurvivedARecreation` |
| [OPS-7b](bugs/bug-OPS-7b-new-readers-skip-archives.md) | fixed | New readers skipped the messages that survived a re-creation, and their last broker could stop | `TestSurvivingMessagesReachNewReadersAndKeepTheirBrokerRunning`, `TestLastCopyOfAnArchiveBlocksAStopAndADrain` |
| [OPS-8](bugs/bug-OPS-8-drained-voter-takes-catalog.md) | fixed | A drained host can still be a necessary catalog voter | `TestVotersConverge`, `TestDrainedFounderPassesTheCatalogToTheOnlyOtherBroker`, `TestDrainWaitsForTheCatalogVote` |
| [OPS-9](bugs/bug-OPS-9-unsaved-start-blocks-recovery.md) | fixed | A start on a full disk makes an intact directory an old copy | `TestStartOnAFailedDiskLeavesItsSuccessorAProof`, `TestBrokerRegistersAgainOnceItHasSavedItsStart` |
| [OPS-10](bugs/bug-OPS-10-second-broker-never-stops.md) | fixed | A machine's second `hivelane node` broker never stops | `TestRestartDoesNotWaitForReplicasOnItsOwnMachine` |
| [OPS-11](bugs/bug-OPS-11-remove-refused-after-repair.md) | fixed | `remove` refuses a dead host although its repair has finished | `TestRemovalIsRetriedUntilTheRebuiltReplicasAreDeleted` |
| [OPS-12](bugs/bug-OPS-12-failed-disk-fails-readyz.md) | fixed | A host that started beside a failed disk never became ready | `TestFailedDiskPreventsAStopButNotReadiness` |
| [OPS-13](bugs/bug-OPS-13-resume-waits-for-restarted-survivor.md) | fixed | A resume waited 5 s for a survivor that had been restarted | `TestRestartedSurvivorLeavesTheRoute` |
| [OPS-14](bugs/bug-OPS-14-blocked-drain-takes-a-vote.md) | fixed | A drain that could not finish left two catalog voters | `TestDrainingBrokerKeepsTheThirdVoteWhileItHasReplicas` |
| [PAC9-1](bugs/bug-PAC9-1-delayed-history-omits-expired-messages.md) | fixed | A delayed history omits expired messages without a gap notice | `TestHistoryReportsMessagesThatAreRemovedBeforeItsSubscription` |
| [PAH-1](bugs/bug-PAH-1-overtaken-counters-are-refused.md) | fixed | Paho Python's new publishes overtook its queue, whose lower counters were then refused | `TestOvertakenPublishesAreStoredFirst`, `TestOvertakingPublishIsNotStoredIfItsConnectionBreaks` |
| [PAH-1b](bugs/bug-PAH-1b-late-queue-is-refused.md) | open | A queue that follows its successor too late is refused | `TestQueueThatFollowsItsSuccessorLateIsStored` |
| [PAH-2](bugs/bug-PAH-2-paho-python-hides-refusals.md) | open | Paho Python reports a refused publish as a success | `TestPahoPythonPublishesWithCounters` |
| [PAU-1](bugs/bug-PAU-1-calls-sustain-a-storm.md) | fixed | Calls to unlinked brokers sustain a reconnect storm | `TestOneBrokerOnEachOfThreeMachinesCallsAnUnlinkedMachine`, `TestUnlinkedMachineThatAnswersGetsOneCallPerRequestTimeout` |
| [PAU-2](bugs/bug-PAU-2-several-starved-nodes.md) | open | Several starved nodes pause delivery for just over 2 s | `TestCappedBrokerBesideTwoStarvedOnes` |
| [PAU-3](bugs/bug-PAU-3-admission-delays-a-failover.md) | fixed | Admission delays the backlog of a failover | `TestFailoverOfAHostThrottlesNoClient` |
| [PAU-4](bugs/bug-PAU-4-three-slow-brokers-in-a-row.md) | open | Slow brokers in quick succession rarely pause for over 2 s | `TestLeaderIsDelayedWhileItsPredecessorsQueueDrains` |
| [PAU-5](bugs/bug-PAU-5-failover-on-a-distant-network.md) | open | A failover takes over 2 s at a round trip above 280 ms | `TestHostHangsAfterAllRoundTripsHaveJumped` |
| [PAU-6](bugs/bug-PAU-6-distant-cluster-without-margin.md) | fixed | Elections and transfers timed out on a network that was always distant | `TestHostRestartsOnANetworkThatWasAlwaysDistant` |
| [PAU-7](bugs/bug-PAU-7-few-phones-wait-on-an-outlier.md) | fixed | A few phones waited for seconds on a gateway with a delayed output | `TestPhonesLeaveAGatewayWhoseOutputToItsPeersIsDelayed` |
| [PAU-7b](bugs/bug-PAU-7b-many-phones-wait-on-an-outlier.md) | fixed | Many phones wait on a gateway with a delayed output | `TestManyPhonesLeaveAGatewayWhoseOutputToItsPeersIsDelayed` |
| [PAU-8](bugs/bug-PAU-8-mqtt-resumes-on-a-degraded-gateway.md) | fixed | An MQTT session resumes slowly on a degraded gateway | `TestSessionResumesOnADegradedGateway` |
| [PAU-9](bugs/bug-PAU-9-filter-passes-on-a-distant-network.md) | fixed | A filter resumed slowly on a distant network | `TestFilterResumesAfterAKillOnADistantNetwork` |
| [PAU-10](bugs/bug-PAU-10-capped-relay-without-a-broker.md) | fixed | Subscribers below a capped relay without a broker pause for over 2 s | `TestPauseBelowACappedRelayThatIsOnlyAGateway` |
| [PAU-11](bugs/bug-PAU-11-retry-before-the-commit-points-timeout.md) | fixed | Acknowledgments take over 2 s after a cut from a commit point to a gateway | `TestAcknowledgmentsAfterACutFromTheCommitPoint` |
| [PAU-12](bugs/bug-PAU-12-two-slow-hosts-on-a-noisy-network.md) | fixed | Two slow hosts on a noisy network pause for over 2 s | `TestTwoSlowHostsOnANoisyNetworkAtASlowSeed` |
| [PAU-13](bugs/bug-PAU-13-clients-wait-on-an-isolated-gateway.md) | fixed | MQTT and HTTP clients waited on an isolated gateway for up to 3 s | `TestPublisherLeavesAnIsolatedGatewayWithinThePauseLimit`, `TestIsolatedGatewayClosesANewConnectionAtOnce`, `TestIsolatedGatewayRefusesRequestsWithoutWaiting` |
| [PAU-13b](bugs/bug-PAU-13b-connect-before-the-last-link-times-out.md) | fixed | A CONNECT waits 3 s on an isolated gateway whose last link has not timed out | `TestConnectBeforeTheLastLinkOfAnIsolatedGatewayTimesOut` |
| [PAU-14](bugs/bug-PAU-14-leave-through-a-silent-gateway.md) | fixed | A member's leave was lost with its silent gateway (also RCK-5, RCK-6, U1 and U3) | `TestMemberLeavesWhileItsGatewayIsSilent` |
| [PAU-15](bugs/bug-PAU-15-late-report-and-a-home-without-a-leader.md) | fixed | Topics stopped after a late report while the home had no leader | `TestGroupContinuesWithoutItsHomeAfterLateAcknowledgments` |
| [PAU-15b](bugs/bug-PAU-15b-digests-before-a-missing-position.md) | open | A topic with an older digest waits while the home has no leader | `TestRetryContinuesWithoutItsHomeAfterTheReportOfARemovedWorker` |
| [PAU-16](bugs/bug-PAU-16-late-reports-with-many-tokens.md) | fixed | Late reports with many tokens stopped a gateway | `TestDigestsWithDistinctTokensCauseFewEvictions`, `TestRepeatedDigestAddsOneTopic` |
| [PAU-17](bugs/bug-PAU-17-links-return-late-after-rejections.md) | fixed | Links return late after a firewall's rejections | `TestGatewayLinksAgainAfterAFirewallHasRejectedIt` |
| [PER-1](bugs/bug-PER-1-refresh-dropped-at-a-key-rotation.md) | fixed | A token refresh is dropped at a key rotation | `TestRequestsAfterARefreshWaitForTheFetchOfItsKey`, `TestLatestRefreshAppliesAfterAnOutageOfTheKeys` |
| [PER-2](bugs/bug-PER-2-rate-blocks-pings.md) | fixed | A rate limit left PINGREQs unanswered, and the reconnect dropped the backlog | `TestThrottledConnectionGetsOneResponsePerPing`, `TestReadAheadKeepsTheBytesAndTheCloseForTheResume` |
| [PER-2b](bugs/bug-PER-2b-ping-behind-a-large-backlog.md) | documented | A PINGREQ behind a large backlog is not answered in time | `TestPingBeyondTheReadAheadWaits` |
| [PER-3](bugs/bug-PER-3-refresh-waits-for-the-rate.md) | fixed | An MQTT token refresh waited for the publish rate | `TestTokenRefreshDoesNotWaitForTheRate` |
| [PER-3b](bugs/bug-PER-3b-refresh-behind-throttled-publishes.md) | fixed | A token refresh waits behind throttled publishes | `TestTokenRefreshBehindThrottledPublishesPrecedesTheExpiry` |
| [PER-4](bugs/bug-PER-4-refresh-keeps-the-limits.md) | fixed | A refresh to a token without limits keeps the previous limits | `TestRefreshToATokenWithoutLimitsEndsThem` |
| [PER-5](bugs/bug-PER-5-server-certificate-chain-unchecked.md) | fixed | Only the end date of the server certificate's leaf was checked | `TestServerCertificateIsCheckedWithItsIntermediate` |
| [PER-6](bugs/bug-PER-6-uncharged-connection-state.md) | fixed | Four kinds of connection state were not charged | `TestStateOfAnIdleConnectionIsCharged`, `TestUnreleasedPublishesCloseAConnectionOfAFullGateway`, `TestLargeHandshakeIsCharged` |
| [PER-7](bugs/bug-PER-7-https-uploads-count-as-handshakes.md) | fixed | Slow HTTPS uploads count as large handshakes | `TestFirstRecordOfAnHTTPRequestIsNoLargeHandshake` |
| [PER-8](bugs/bug-PER-8-stale-copies-use-the-rate.md) | fixed | Stale copies use up a token's rate | `TestPublishesFromAStallAreNotChargedToTheToken` |
| [PER-9](bugs/bug-PER-9-ban-confirmed-before-the-gateways.md) | fixed | After the catalog's leader hung, a confirmed ban took 2 to 3 s to reach the gateways | `TestNewLeaderWaitsForTheGatewaysBeforeItConfirmsABan` |
| [PER-10](bugs/bug-PER-10-idle-connections-use-the-reserve.md) | fixed | Idle connections used all reserved descriptors under a low file limit | `TestSilentConnectionsFitALowFileLimit` |
| [PER-11](bugs/bug-PER-11-drain-stops-tls-subscribers.md) | fixed | A drain made busy libmosquitto subscribers with TLS exit | `TestDrainWaitsForThePubackOfADelivery` |
| [PER-12](bugs/bug-PER-12-ban-misses-inherited-wills.md) | fixed | A ban during a loss beyond f did not cancel the inherited wills | `TestBanDuringAnOutageCancelsTheInheritedWills` |
| [PER-13](bugs/bug-PER-13-renewal-overwrites-a-foreign-certificate.md) | fixed | `credentials --renew` overwrote a certificate and key from another CA | `TestRenewalKeepsAServerCertificateOfAnotherCA` |
| [PER-14](bugs/bug-PER-14-refused-shared-filter-is-saved.md) | fixed | A shared filter above the limit of patterns closed every resume of its session | `TestSharedFilterAboveTheLimitOfPatternsIsNotSaved` |
| [PER-15](bugs/bug-PER-15-folded-framing-field.md) | fixed | An indented Content-Length publishes an empty body | `TestRequestFraming` |
| [PER-16](bugs/bug-PER-16-not-before-overflows.md) | fixed | A token with a huge `nbf` is valid at once | `TestVerifyTokenChecksSignatureAndClaims` |
| [PHO-1](bugs/bug-PHO-1-qos2-fan-out-exceeds-memory.md) | fixed | A large fan-out at QoS 2 exceeded the gateway's memory and closed its clients | `TestQoS2FanOutAboveTheMemoryLimitEvictsNobody`, `TestClosedConnectionFreesItsHeldAndQueuedMessages` |
| [PHO-2](bugs/bug-PHO-2-wildcard-retained-follows-queued.md) | fixed | A repeated wildcard SUBSCRIBE sent a retained message after its successors | `TestRepeatedWildcardSubscribeKeepsTheOrderOfQueuedMessages`, `TestRepeatedWildcardSubscribeOfAPersistentSessionKeepsTheOrder`, `TestWithheldDeliveriesWaitOnlyForTheirOwnShard` |
| [PHO-2b](bugs/bug-PHO-2b-limit-of-withheld-messages.md) | fixed | Behind 4 MiB of queued messages, a retained message could follow its successors | `TestRetainedMessagePrecedesQueuedOnesAtTheLimitOfWithheldBytes`, `TestLimitOfWithheldBytesBoundsMemoryAndStopsNoOtherShard` |
| [PHO-3](bugs/bug-PHO-3-expired-refresh-blocks-client.md) | fixed | A token refresh that expired in an outage closed every later connection | `TestInvalidTokenRefreshIsRefusedAndKeepsThePreviousToken`, `TestInvalidTokenRefreshIsAnsweredBeforeTheCloseInVersion311`, `TestNarrowerTokenIsAnsweredBeforeTheClose` |
| [PHO-4](bugs/bug-PHO-4-medium-message-evicts-clients.md) | fixed | A message of 30 kB closed the clients that were behind on a wildcard | `TestMediumTopicMessageBehindWildcardsEvictsNobody` |
| [PHO-5](bugs/bug-PHO-5-stored-publish-gets-a-refusal.md) | documented | The repetition of a stored QoS 1 publish got a refusal's code | `TestRefusedRepetitionGetsUnspecifiedError` |
| [PHO-6](bugs/bug-PHO-6-no-local-delivers-own-messages.md) | fixed | No Local delivered a client's own will and earlier publishes | `TestNoLocalOmitsTheClientsWill`, `TestNoLocalOmitsPublishesBeforeAResumeAfterAPosition` |
| [PHO-7](bugs/bug-PHO-7-connect-refused-at-the-share.md) | fixed | A subject at its share could not connect to remove its retained messages | `TestSubjectAboveItsShareConnectsToRemoveARetainedMessage` |
| [PHO-7b](bugs/bug-PHO-7b-many-sessions-at-the-share.md) | open | A subject at its share cannot always connect to nearly full brokers | `TestSubjectWithManySessionsConnectsAboveItsShare` |
| [PHO-8](bugs/bug-PHO-8-retained-scan-follows-queued.md) | fixed | Behind a full backlog, a topic's retained message followed its successors | `TestRetainedMessagePrecedesQueuedOnesBehindAFullBacklog` |
| [PHO-9](bugs/bug-PHO-9-refused-counter-follows-successor.md) | fixed | A refused publish with a counter was stored after its QoS 2 successor | `TestRefusedPublishWithACounterIsNotStoredAfterAPlainSuccessor` |
| [PHO-9b](bugs/bug-PHO-9b-forbidden-publish-follows-its-successor.md) | fixed | A forbidden publish was stored after its successor | `TestForbiddenPublishIsNotStoredAfterItsSuccessor` |
| [PHO-11](bugs/bug-PHO-11-will-waits-for-rate-debt.md) | no bug | A will waits for its client's rate limit | `TestWillFollowsThePublishesThatARateLimitDelays` |
| [PHO-12](bugs/bug-PHO-12-refused-counter-stored-later.md) | fixed | A repetition with a counter was refused, and a paused gateway stored its first copy | `TestRefusalOfACounterFencesItsFirstCopy`, `TestRepetitionThatANewTokenForbidsGetsTheOutcomeOfItsFirstCopy` |
| [PHO-13](bugs/bug-PHO-13-provisional-cursor-before-the-links.md) | fixed | A wildcard that resumed just after an outage got messages from before its SUBSCRIBE | `TestProvisionalCursorWaitsForALinkToARecordedBroker`, `TestProvisionalCursorKeepsItsStartAfterAPauseOfAllBrokers` |
| [PHO-13b](bugs/bug-PHO-13b-provisional-cursor-without-a-clock.md) | documented | A provisional cursor without a broker's clock starts at the oldest message | `TestProvisionalCursorStartsAtTheOldestMessageWithoutACommonClock` |
| [PHO-14](bugs/bug-PHO-14-will-during-another-gateways-backlog.md) | open | A will is published while its phone waits for a CONNACK | `TestHandshakeBacklogOfAnotherGatewayPostponesAWill` |
| [PRF-1](bugs/bug-PRF-1-reconnect-waits-for-a-dead-gateway.md) | fixed | A reconnect after a gateway's death took 12 log entries | `TestReconnectAfterAGatewaysDeathTakesFewLogEntries` |
| [PRF-2](bugs/bug-PRF-2-collector-decides-the-p99.md) | unmet | The garbage collector decides the p99 | Deleted with its mechanism |
| [PRF-3](bugs/bug-PRF-3-pacing-outlasts-a-short-overload.md) | fixed | The pacing of phones outlasts a short overload | `TestPacingEndsWithAShortOverload`, `TestOnlyALastingQueueStartsThePacing`, `TestPacingEndsOnceTheLoopHasSpareTime` |
| [PRF-4](bugs/bug-PRF-4-backlog-measurement-takes-bursts.md) | fixed | The measurement of the groups' backlogs takes bursts of CPU time | `TestBackgroundTaskYieldsToABacklogForALimitedTime`, `TestBacklogMeasurementSendsEachCursorToItsReplicas`, `TestDecodedProgressHasOnlyTheSelectedShards` |
| [PRF-5](bugs/bug-PRF-5-acknowledgments-delay-a-fan-out.md) | fixed | Acknowledgments take turns with a fan-out | `TestAcknowledgmentsDelayNoFanOut`, `TestLargeFanOutEndsWithinItsLimitOnABusyLoop`, `TestAcknowledgmentDelayBesideAStandingFanOut` |
| [QFX-1](bugs/bug-QFX-1-renewal-skips-its-own-certificate.md) | fixed | `credentials --renew` skipped a certificate that it had issued itself | `TestRenewalReplacesItsOwnCertificatesUnderTheOperatorsCAs` |
| [QFX-2](bugs/bug-QFX-2-will-precedes-the-bans-sweep.md) | documented | A banned subject's will can precede its cancellation | `TestWillThatWasDueBeforeABanIsPublished` |
| [QFX-2b](bugs/bug-QFX-2b-new-leader-awaits-the-sweep.md) | fixed | A new leader published a banned subject's wills before its first sweep | `TestBanInAnOutageCancelsTheWillsThatFallDueAfterIt` |
| [QGR-1](bugs/bug-QGR-1-hung-call-is-announced-beyond-its-timeout.md) | fixed | A hung call is announced beyond its timeout | `TestAnnouncementOfACallEndsAtItsOwnTimeout` |
| [QGR-3](bugs/bug-QGR-3-leave-after-a-move-sends-no-report.md) | fixed | A member that leaves after a move does not report its calls | `TestMemberThatLeavesAfterAMoveJoinsToReportItsCall` |
| [QGR-4](bugs/bug-QGR-4-many-groups-exceed-the-announcement-budget.md) | fixed | The calls of many groups on one connection exceed its announcements | `TestCallsOfManyGroupsOnOneConnectionAreAnnounced` |
| [QGR-5](bugs/bug-QGR-5-finished-call-shortens-announcements.md) | fixed | A finished call shortens the announcements of the others | `TestFinishedCallShortensNoOtherAnnouncement` |
| [QMQ-1](bugs/bug-QMQ-1-saved-refusal-answers-a-stored-retry.md) | fixed | A saved refusal answered the repetition of a stored retry | `TestSavedRefusalDoesNotAnswerTheRepetitionOfAStoredRetry` |
| [QMQ-2](bugs/bug-QMQ-2-ping-behind-the-tcp-window.md) | fixed | Over a link with a delay, a PINGREQ behind 900 kB was not found in time | `TestPingBehindTheTCPWindowIsAnswered` |
| [QMQ-3](bugs/bug-QMQ-3-unread-disconnect-drops-a-last-publish.md) | fixed | An outage dropped a QoS 2 publish whose DISCONNECT was unread | `TestQoS2PublishOutlastsAnOutageWithAnUnreadDisconnect` |
| [QMQ-4](bugs/bug-QMQ-4-released-receipts-stay-charged.md) | fixed | Completed QoS 2 publishes stayed charged to a gateway | `TestReleasedPublishesAreNoLongerCharged` |
| [QMQ-5](bugs/bug-QMQ-5-short-drain-omits-the-final-save.md) | fixed | A drain's wait for a PUBACK used up a short `--shutdown-timeout` | `TestDrainWithAShortTimeoutSavesTheSession` |
| [QMQ-6](bugs/bug-QMQ-6-forbidden-publishes-save-the-session.md) | fixed | Each forbidden QoS 2 publish saved its session | `TestForbiddenPublishIsSavedOnlyAtARefresh` |
| [QMQ-7](bugs/bug-QMQ-7-memory-peak-at-start.md) | fixed | A node sometimes took 512 MiB more memory at its start | `TestHugePageHeapStaysUntouchedAfterACollectedBlock` |
| [QMQ-7b](bugs/bug-QMQ-7b-ballast-is-cleared.md) | fixed | A broker could take 64 MiB more memory for good | `TestBallastStaysUntouchedAfterACollectedBlock` |
| [R1](bugs/bug-R1-publisher-order.md) | fixed | An acknowledged publish was stored before its predecessor | `TestRepeatedPublishesOfBothQoSKeepTheirOrder`, `TestRepeatedQoS2PublishFollowsAPredecessorWithANewCounter` |
| [R2](bugs/bug-R2-checkpoint-repeat.md) | fixed | Messages repeat after `SaveCheckpoint` | `TestLateCheckpointWriteUndoesNoLaterOne` |
| [R3](bugs/bug-R3-stale-start.md) | fixed | A subscription starts with an older message than one acknowledged before it | `TestLatestIsTheNewestAcknowledgedMessageWhileTheFeedLags` |
| [R4](bugs/bug-R4-will-after-disconnect.md) | fixed | A will followed a DISCONNECT | `TestDisconnectWhileTheWillsShardIsUnreachable` |
| [R5](bugs/bug-R5-missing-position.md) | fixed | An MQTT acknowledgment lacked its position | `TestRepeatedPubrecHasThePosition` |
| [R6](bugs/bug-R6-repeats-beyond-f.md) | fixed | Beyond f, repeats without DUP, repeated group calls, and a retained subscription without a notice | `TestInheritedRetainedMessageIsFollowedByALossNotice` |
| [RCD-1](bugs/bug-RCD-1-last-publish-and-will-dropped.md) | fixed | A closing gateway dropped both a client's last publish and its will | `TestDrainStoresThePublishesBeforeADisconnect`, `TestWillStandsIfACloseDropsAPublishToItsTopic` |
| [RCD-2](bugs/bug-RCD-2-absent-session-keeps-state.md) | fixed | After Session Present = 0, a QoS 2 message was repeated and a retained one omitted | `TestQoS2DeliveryConfirmsANewSession`, `TestRepeatedAbsenceIsAnEmptySession` |
| [RCD-2b](bugs/bug-RCD-2b-qos2-after-an-ended-session.md) | fixed | A repeated Session Present = 0 duplicated a QoS 2 message | `TestQoS2DeliveryAfterAnEndedSessionIsNotDuplicated`, `TestQoS2DeliveryBesideASubscribeToAnUnavailableShardIsNotDuplicated` |
| [RCD-2c](bugs/bug-RCD-2c-retained-after-a-repeated-absence.md) | fixed | After a repeated Session Present = 0, the retained message came twice or late | `TestRepeatedAbsenceIsAnEmptySession` |
| [RCD-2d](bugs/bug-RCD-2d-late-subscribe-after-a-repeated-absence.md) | fixed | A late SUBSCRIBE after a repeated Session Present = 0 repeats the retained message | `TestPipelinedSubscribeConfirmsANewSession`, `TestRepeatedAbsenceIsAnEmptySession` |
| [RCD-2e](bugs/bug-RCD-2e-qos2-before-a-late-confirmation.md) | fixed | A session that stays unconfirmed can duplicate a QoS 2 message | `TestQoS2DeliveryBesideASubscribeToAnUnavailableShardIsNotDuplicated`, `TestQoS2DeliveryAfterAnEndedSessionIsNotDuplicated` |
| [RCD-3](bugs/bug-RCD-3-disconnect-in-the-socket-at-a-drain.md) | fixed | A drain published the will of a client whose DISCONNECT was in its socket | `TestDrainStoresThePublishesBeforeADisconnect` |
| [RCD-4](bugs/bug-RCD-4-arrived-retained-qos0-repeated.md) | fixed | A resumed wildcard repeated retained QoS 0 messages after their successors | `TestResumedWildcardRepeatsNoArrivedRetainedQoS0Message` |
| [RCD-5](bugs/bug-RCD-5-repeated-retained-without-dup.md) | fixed | After a gateway's death, a repeated retained message lacked the DUP flag | `TestRetainedMessageAndGapNoticeHaveDUPAfterAGatewaysDeath` |
| [RCD-5b](bugs/bug-RCD-5b-final-save-fails-in-an-outage.md) | fixed | A close during an outage of the session's shard acted like a gateway's death | `TestFinalSaveFollowsAnOutageOfTheSessionsShard`, `TestFinalSaveOfAMovedClientFollowsTheIsolation` |
| [RCK-1](bugs/bug-RCK-1-history-hides-removed-messages.md) | fixed | A history's window covered messages that a rule or a purge had removed | `TestHistoryWindowFollowsEveryRemovedMessage` |
| [RCK-2](bugs/bug-RCK-2-history-hides-the-loss-of-saved-messages.md) | fixed | Saved messages vanished, and neither a history nor `status` said so | `TestLossOfSavedMessagesIsReported` |
| [RCK-4](bugs/bug-RCK-4-shutdown-misses-a-starting-gateway.md) | fixed | `shutdown` did not drain a gateway that had just started | `TestShutdownDrainsAGatewayThatTheCatalogDoesNotList`, `TestStartingNodeIsNamedByAShutdownOrWaitsForItsEnd` |
| [REC7-1](bugs/bug-REC7-1-history-since-skips-after-an-outage.md) | fixed | After a short outage, a history with `since` omitted messages | `TestHistorySkipsNoMessageBeforeAHeldOne` |
| [REC7-2](bugs/bug-REC7-2-recovery-removes-live-members.md) | fixed | The end of a long partition removed live members | `TestStagedRecoveryOfTheHomeRemovesNoMember` |
| [REC7-3](bugs/bug-REC7-3-throttled-leader-prolongs-leases.md) | fixed | A throttled leader prolonged the leases of its shards | `TestThrottledLeaderProlongsNoLease` |
| [REC9-1](bugs/bug-REC9-1-refusals-make-a-session-unsavable.md) | fixed | Refused publishes made a session unsavable at full brokers | `TestRefusedPublishesLeaveASessionAtFullBrokersItsDeliveries`, `TestNoPublishFollowsARefusalThatItsSessionCannotSave` |
| [REC9-2](bugs/bug-REC9-2-inherited-topic-is-refused.md) | fixed | After a shutdown, a subject at its share was refused existing topics | `TestPrincipalAtItsShareReadsTheTopicsOfAStoppedGeneration` |
| [REC10-1](bugs/bug-REC10-1-history-at-a-start-hides-damage.md) | fixed | A history that began at a start omitted the messages of damaged files, with no gap and a full window | `TestHistoryAtAStartClaimsNoMessageOfDamagedFiles`, `TestHistoryAtAStartClaimsTheMessagesOfIntactFiles` |
| [REC10-2](bugs/bug-REC10-2-second-power-cut-fakes-a-puback.md) | fixed | After two power cuts in a row, a new MQTT publish got a successful PUBACK and was never stored | `TestSessionThatIsInheritedTwiceTakesNoNewPublishForADuplicate`, `TestReconnectAfterTheInheritanceOfAnOldRecordCancelsADelayedWill` |
| [REC10-2b](bugs/bug-REC10-2b-skip-repeats-after-two-hours.md) | open | The skip of an inherited session's counters repeats after two hours | `TestSessionThatIsInheritedAgainAfterOnePeriodOfTheSkip` |
| [REC-1](bugs/bug-REC-1-will-stamped-in-the-past.md) | fixed | A will was stamped in the past after an outage, and expired at once | `TestWillAfterAnOutageHasItsFullMessageExpiry` |
| [REC-2](bugs/bug-REC-2-will-follows-next-connection.md) | fixed | After an outage, a will followed the next connection's messages | `TestWillPrecedesTheNextSessionAfterAnOutage` |
| [REC-3](bugs/bug-REC-3-restarted-node-publishes-old-requests.md) | fixed | A restarted node publishes the HTTP requests that waited in its host's accept queue | `TestRequestThatWaitedForARestartedNodeIsRefused` |
| [REC-4](bugs/bug-REC-4-will-after-disconnect-in-outage.md) | fixed | A will followed a DISCONNECT if its shard was unavailable for over 2 minutes | `TestDisconnectInALongOutageCancelsTheWill` |
| [REC-5](bugs/bug-REC-5-takeover-notice-refused.md) | fixed | A takeover left the first connection open for 50 s if its notice was refused | `TestTakeoverClosesAConnectionWhoseNoticeShardIsUnavailable` |
| [REC-6](bugs/bug-REC-6-expired-retained.md) | fixed | After an outage, the SDK reads expired retained messages | `TestReadsAndConditionsAgreeOnAnExpiryAfterAnOutage` |
| [REC-7](bugs/bug-REC-7-named-and-plain-publishes.md) | fixed | A failover reordered publishes of which only some had a counter | `TestPublishesWithAndWithoutACounterKeepTheirOrder` |
| [REC-8](bugs/bug-REC-8-reconnect-publishes-discarded-will.md) | fixed | A reconnect in a failover published the will that a DISCONNECT had discarded | `TestDisconnectWhileTheWillsShardIsUnreachable` |
| [REC-9](bugs/bug-REC-9-lost-record-is-no-takeover.md) | fixed | A lost session record ended its connection with "session taken over" | `TestLostSessionRecordIsNoTakeover` |
| [REC-10](bugs/bug-REC-10-shard-without-a-route.md) | fixed | A gateway that started in an outage gives a filter no cursor for some shards | `TestFilterHasACursorForAShardWithoutARoute` |
| [REC-11](bugs/bug-REC-11-refusal-with-a-lost-answer.md) | fixed | A refusal whose answer was lost blocked or reordered a publisher | `TestRepetitionOfARefusedPublishIsRefusedAgain` |
| [REG-1](bugs/bug-REG-1-handshake-share-feeds-itself.md) | fixed | A kill among 9,000 wide filters stopped unrelated topics again | `TestWorkCausedByHandshakesDoesNotLengthenTheirTurn` |
| [REG-2](bugs/bug-REG-2-feeds-of-inheriting-shards.md) | fixed | Readers that returned during a restart scanned each shard that still inherited | `TestReadersThatReturnDuringARestartScanNoShard` |
| [REL-1](bugs/bug-REL-1-false-notices-after-a-shutdown.md) | fixed | A new group or checkpoint gets `no_checkpoint` after a shutdown | `TestNewConsumerAfterAShutdownGetsEveryMessageAndNoNotice`, `TestMessageThatExpiredBeforeAShutdownIsNoLoss`, `TestEveryReadIsEqualWithAndWithoutShutdowns` |
| [REL-1b](bugs/bug-REL-1b-second-notice-after-a-shutdown.md) | fixed | A shutdown can add a second notice of a purge or a rule | `TestNewCheckpointAfterAShutdownAndAPurge`, `TestEveryReadIsEqualWithAndWithoutShutdowns` |
| [REL-2](bugs/bug-REL-2-origin-with-a-default-port.md) | fixed | A WebSocket origin with the scheme wss had no default port | `TestUpgradeChecksPathHostOriginAndSubprotocol` |
| [RES-1](bugs/bug-RES-1-connection-starves-at-the-token-rate.md) | fixed | An MQTT connection starved behind another at its token's rate | `TestConnectionsAtTheTokensRateDoNotStarveAnother` |
| [RSM-1](bugs/bug-RSM-1-retained-message-taken-for-a-repetition.md) | fixed | A new subscription's retained QoS 2 message had an unreleased identifier | `TestNewSubscriptionDoesNotTakeTheUnreleasedIdentifierOfARemovedOne` |
| [RSM-2](bugs/bug-RSM-2-returning-brokers-isolate-a-gateway.md) | fixed | The return of an unavailable shard's brokers closed a healthy gateway's connections | `TestReturnOfAnUnavailableShardIsolatesNoNode` |
| [RSM-3](bugs/bug-RSM-3-pipelined-resubscribe-repeats.md) | fixed | A pipelined UNSUBSCRIBE and SUBSCRIBE delivered a live message twice | `TestPipelinedUnsubscribeAndSubscribeRepeatNoLiveMessage` |
| [RST-1](bugs/bug-RST-1-host-name-selects-other-host.md) | fixed | A host's name selects a node of another host | `TestExpandHostNames` |
| [RST-2](bugs/bug-RST-2-group-in-a-new-cluster.md) | fixed | A group member is not told that its backlog is gone | `TestGroupMemberIsToldOfANewClusterBeforeItsMessages` |
| [RST-3](bugs/bug-RST-3-catalog-recovery-reverts-bans.md) | fixed | `recover --catalog` overwrites a running gateway's bans with an older list | `TestRebuildTakesNewerPoliciesFromAGateway` |
| [RST-4](bugs/bug-RST-4-gateway-ignores-ban-after-restore.md) | fixed | A running gateway ignores a new ban after a restore of all directories | `TestGatewayFollowsTheBansOfARestoredCatalog` |
| [RST-5](bugs/bug-RST-5-damaged-host-json.md) | fixed | A damaged `host.json` keeps the whole host down | `TestDamagedLayoutIsRebuilt` |
| [RST-6](bugs/bug-RST-6-renewal-after-new-peer-ca.md) | fixed | `credentials --renew` failed after the documented replacement of the peer CA | `TestRenewalSelectsTheCAOfItsKey` |
| [RTR-1](bugs/bug-RTR-1-attempt-of-a-later-message.md) | fixed | A message's attempt included the failures of an earlier one | `TestAttemptOmitsTheLaterFailuresOfAnEarlierMessage` |
| [RTY-1](bugs/bug-RTY-1-reread-gives-a-false-gap-notice.md) | fixed | A topic's reread gave a gap notice for handled messages of other topics | `TestRetryGivesNoNoticeForHandledMessagesOfOtherTopics` |
| [RTY-2](bugs/bug-RTY-2-reread-delays-other-topics.md) | fixed | A topic's reread delayed the other topics of its shard | `TestSuccessfulRetryDelaysNoOtherTopic` |
| [RTY-3](bugs/bug-RTY-3-expired-call-of-a-failed-gateway.md) | fixed | A message that expired during its call gave a needless notice after its gateway's failure | `TestLateAcknowledgmentOfAnExpiredMessageGivesNoNotice`, `TestLateAcknowledgmentOfALongCallDecidesTheNotice`, `TestGroupGetsExactNoticesForLongCallsOfFailedGateways` |
| [RTY-3b](bugs/bug-RTY-3b-unreported-success-of-an-expired-message.md) | open | An unreported success of an expired message gives a needless notice | `TestUnreportedSuccessOfAnExpiredMessageGivesNoNotice`, `TestUnsavedPubackOfARemovedMessageGivesNoNotice` |
| [RTY-3c](bugs/bug-RTY-3c-second-failure-drops-reported-successes.md) | fixed | A second gateway failure dropped a worker's reported successes | `TestConfirmedLateAcknowledgmentSurvivesASecondGatewayFailure`, `TestTopicEndsWithItsNewestMessageAfterTwoIncompleteReports`, `TestCompleteReportsGiveNoRepetitionAndNoNoticeUnderRepeatedGatewayFailures`, `TestTopicsEndWithTheirNewestMessagesUnderIncompleteReports` |
| [RTY-3d](bugs/bug-RTY-3d-late-call-of-a-removed-worker.md) | fixed | A removed worker's late call ended a topic with an older message | `TestLateCallOfARemovedWorkerPassesNoMessageAfterARepeatedOne`, `TestUnkeyedReportPassesNoMessageAfterARepeatedOne` |
| [SAT-1](bugs/bug-SAT-1-shared-cpus-stay-saturated.md) | open | Nodes on shared CPUs stay saturated after a fault | `TestBrokersSlowerThanTheLongestHandshakeTimeoutCatchUp` |
| [SAT-2](bugs/bug-SAT-2-link-handshakes-have-no-admission.md) | fixed | Handshakes kept a large fleet from recovering from a zone's loss | `TestCatalogRequestPassesABurstOfLinkHandshakes` |
| [SAV7-1](bugs/bug-SAV7-1-shutdown-fails-beside-a-silent-host.md) | fixed | A successful shutdown reported `EOF` if a host fell silent during it | `TestNodeOfTheCommandOutlastsASlowExitCall` |
| [SAV7-2](bugs/bug-SAV7-2-restarted-broker-ages-during-a-shutdown.md) | fixed | A broker that restarted during an unfinished shutdown let its shards age | `TestNothingAgesWhileAShutdownIsReported` |
| [SAV7-3](bugs/bug-SAV7-3-successors-after-two-shutdowns-of-version-6.md) | fixed | After two shutdowns before `finalize`, `WithRetained` skips stored successors | `TestSuccessorsAreReadAfterTwoShutdownsBeforeTheFinalization`, `TestExpiredSuccessorIsReportedBeforeArchivedOnes` |
| [SAV7-3b](bugs/bug-SAV7-3b-notice-pauses-a-small-buffer.md) | fixed | A notice paused a small receive buffer without end | `TestNoticeDoesNotPauseASmallReceiveBuffer` |
| [SAV7-4](bugs/bug-SAV7-4-leader-without-a-gateway-link-stays-frozen.md) | fixed | After a shutdown, a broker without a link to any gateway led with frozen time | `TestTimeRunsAfterAStartOnALeaderWithoutAGatewayLink` |
| [SAV7-5](bugs/bug-SAV7-5-false-notice-before-an-archive-is-copied.md) | fixed | A new consumer gets `no_checkpoint` from a replica that has yet to copy an archive | `TestNewConsumerGetsNoNoticeFromAReplicaThatHasYetToCopyItsArchive` |
| [SAV7-6](bugs/bug-SAV7-6-successors-overfill-the-start.md) | fixed | Retained messages with successors overfill a broker at the start | `TestTopicsWithSuccessorsOfARetainedMessageFitTheEstimateOfTheStart`, `TestExpiryOfAnInheritedHeadMarksItsRetainedMessage`, `TestDiscardedHeadMarksItsRetainedMessage`, `TestExpiryOfAnInheritedHeadRemovesASupersededTombstone` |
| [SDK10-1](bugs/bug-SDK10-1-reconnect-at-the-exit-saves-eight-filters.md) | fixed | After a reconnect beside an unavailable shard, the exit of `sub --checkpoint` saves only eight filters | `TestSubSavesEveryFilterAtItsExitAcrossAReconnect` |
| [SDK-1](bugs/bug-SDK-1-earliest-filter-skips-shards.md) | fixed | A filter that starts at the oldest message skips shards silently | `TestEarliestFilterThatStopsAtItsConfirmationIsToldOfEveryMiss` |
| [SDK-2](bugs/bug-SDK-2-catch-up-starves-shards.md) | fixed | A filter's catch-up starves the high shards | `TestFilterThatIsFasterThanItsPublishersMissesNothing`, `TestGroupThatIsFasterThanItsPublishersMissesNothing` |
| [SDK-2b](bugs/bug-SDK-2b-hot-shard-gets-an-equal-turn.md) | no bug | A group's busiest shard falls behind the window in a catch-up | `TestGroupDeliversTheBacklogsOfMovedShardsInTurns` |
| [SDK-3](bugs/bug-SDK-3-close-panics.md) | fixed | `Close` beside `Flush` panics the application | `TestEveryMethodIsSafeBesideClose` |
| [SDK-4](bugs/bug-SDK-4-oversized-publish.md) | fixed | An oversized publish breaks each new connection | `TestPayloadLimitEndsNoConnection` |
| [SDK-5](bugs/bug-SDK-5-purge-leaves-caches.md) | fixed | A purge leaves the gateways' caches | `TestCacheServesNoRemovedMessageAfterItsLease` |
| [SDK-6](bugs/bug-SDK-6-delete-checkpoint-role.md) | fixed | `DeleteCheckpoint` does not dial an egress node | `TestCheckpointWriteDialsAServerWithTheEgressRole` |
| [SDK-7](bugs/bug-SDK-7-failing-topic-fills-window.md) | fixed | A failing topic fills the shared attempt window | `TestUnansweredShardDoesNotHoldBackAnother` |
| [SDK-8](bugs/bug-SDK-8-retained-successors.md) | fixed | `WithRetained` skips the stored messages that follow the retained one | `TestRetainedMessageIsFollowedByEveryLaterOne`, `TestExpiredSuccessorOfARetainedMessageIsAGap` |
| [SDK-8b](bugs/bug-SDK-8b-successors-of-an-idle-topic.md) | fixed | `WithRetained` reports no expired successor of an idle topic | `TestExpiredSuccessorOfAnIdleTopicIsAGap`, `TestForgottenSuccessorIsAGapUntilTheReplacement` |
| [SDK-9](bugs/bug-SDK-9-interrupted-read-looks-complete.md) | fixed | A `ReadRetained` that a loss interrupted returned no messages with the error of a complete result | `TestInterruptedReadOfRetainedMessagesIsNoGapError` |
| [SDK-L1](bugs/bug-SDK-L1-retry-ignores-acknowledgment.md) | fixed | `RetryPublish` ignores its acknowledgment | `TestRetryIsNotAnsweredByAnAbandonedAttempt` |
| [SDK-L2](bugs/bug-SDK-L2-retained-end-never-arrives.md) | fixed | `ErrEndOfRetained` never reaches a subscriber that pauses often | `TestRetainedEndReachesASubscriberThatStaysBehind` |
| [SDK-L3](bugs/bug-SDK-L3-save-fails-in-an-outage.md) | fixed | `SaveCheckpoint` fails at once for an unavailable shard | `TestCheckpointWriteOutlastsAnUnavailableShard` |
| [SES8-1](bugs/bug-SES8-1-rejected-link-passes-for-an-exit.md) | fixed | One rejected link passed for a gateway's exit | `TestRejectedLinksProveNoExit` |
| [SES-1](bugs/bug-SES-1-pings-hide-gap.md) | fixed | Two PINGREQs behind an unanswered publish hid a gap | `TestPacketsBehindAnUnansweredPublishHideNoGap` |
| [SES-2](bugs/bug-SES-2-late-publish-of-another-producer.md) | fixed | A paused gateway stored an old publish after the next connection's, if their producers differed | `TestPublishOfAPausedGatewayDoesNotFollowOneOfAnotherProducer` |
| [SES-3](bugs/bug-SES-3-qos2-forgotten-within-the-window.md) | fixed | A QoS 2 publish was stored twice within the retention window | `TestQoS2RepetitionWithAShortExpiryOrACounterIsRecognizedWithinTheWindow` |
| [SES-4](bugs/bug-SES-4-claim-drops-inherited-receipts.md) | fixed | The first CONNECT after a re-creation deleted the inherited QoS 2 receipts | `TestInheritedReceiptOutlastsABrokenConnection` |
| [SES-5](bugs/bug-SES-5-refused-qos1-follows-successor.md) | fixed | A refused QoS 1 publish was stored after its QoS 2 successor | `TestRefusedQoS1PublishIsNotStoredAfterASuccessor` |
| [SES-6](bugs/bug-SES-6-late-connect-without-timestamps.md) | fixed | Without TCP timestamps, an abandoned CONNECT took over a later connection | `TestRepeatedSynAckBoundsTheRoundTripWithoutASample` |
| [SES-6b](bugs/bug-SES-6b-late-connect-from-a-syn-cookie.md) | fixed | An abandoned CONNECT from a SYN cookie took over a later connection | `TestAbandonedConnectOfUnknownAgeReplacesNoConnection` |
| [SES-6c](bugs/bug-SES-6c-closed-connect-of-unknown-age.md) | documented | A closed CONNECT from a SYN cookie cannot be ordered | `TestClosedConnectOfUnknownAgeIsRejected` |
| [SES-7](bugs/bug-SES-7-disconnect-behind-waiting-publish.md) | fixed | A will followed a DISCONNECT that was unread behind a waiting publish | `TestDisconnectBehindAWaitingPublishCancelsTheWillAtATakeover` |
| [SES-8](bugs/bug-SES-8-live-message-repeated-as-retained.md) | fixed | A resumed wildcard repeated live messages as retained ones | `TestResumedWildcardRepeatsNoLiveMessageAsRetained` |
| [SES-9](bugs/bug-SES-9-paho-go-repeats-qos2.md) | documented | Paho Go passes a repeated QoS 2 delivery to its program again | `TestLostPubrecRepeatsThePublish` |
| [SES-10](bugs/bug-SES-10-reconnect-publishes-will-after-outage.md) | fixed | After an outage, a reconnect published the will that a DISCONNECT had discarded | `TestDisconnectInAnOutageOfBothShardsIsSavedBeforeAReconnect` |
| [SES-11](bugs/bug-SES-11-late-connect-with-tls.md) | fixed | With TLS, an abandoned CONNECT took over a later connection after a short partition | `TestRetransmissionDoesNotRestartTheRequestAge` |
| [SES-12](bugs/bug-SES-12-start-forgotten-by-restarts.md) | fixed | A wildcard got messages from before its SUBSCRIBE after a shard's replicas had restarted | `TestNewReplicaFindsAnEndFromBeforeItsStart` |
| [SES-13](bugs/bug-SES-13-ended-session-returns-after-outage.md) | fixed | A session that its DISCONNECT had ended returned after an outage | `TestDisconnectInAnOutageEndsItsSession` |
| [SES-14](bugs/bug-SES-14-held-qos0-lost.md) | fixed | A QoS 0 delivery behind a QoS 2 one was never sent if its connection closed | `TestQoS0DeliveryBehindAQoS2OneFollowsAResume`, `TestBytesAfterACloseStayUnacknowledged` |
| [SIM10-2](bugs/bug-SIM10-2-empty-archive-delays-readers.md) | fixed | An archive without messages delays readers for a window | `TestArchiveWithoutMessagesDelaysNoReaderOfADeadSurvivor` |
| [SIM10-3](bugs/bug-SIM10-3-late-holders-overfill-other-brokers.md) | fixed | A re-creation overfills other brokers while the late holders of its files connect | `TestRecreationOverfillsNoBrokerWhileLateHoldersLink`, `TestLateHoldersThatNeverLinkBlockNoRecreation` |
| [SIM10-4](bugs/bug-SIM10-4-paused-mqtt-member-makes-dead-letters.md) | open | A paused MQTT member's crash makes dead letters of valid messages under a short retention | `TestCrashOfAPausedMemberMakesNoDeadLetter` |
| [SIM-1](bugs/bug-SIM-1-marker-as-confirmed-position.md) | fixed | A reader of the latest message was confirmed at a position that never existed | `TestLatestReaderThatSkipsASurvivorIsConfirmedAtARealPosition` |
| [SIM-2](bugs/bug-SIM-2-idle-follower-stays-behind.md) | fixed | A follower of an idle shard stayed one entry behind | `TestIdleFollowerLearnsOfACommitAfterItsChainLostFrames` |
| [SIM-3](bugs/bug-SIM-3-repetition-without-dup.md) | fixed | Under clock skew, a repeated QoS 1 delivery lacked the DUP flag | `TestRepetitionHasTheDUPFlagWithAPublishersClockAhead` |
| [SIM-EXP](bugs/bug-SIM-EXP-repeated-qos2-publish-expires-early.md) | fixed | A repeated QoS 2 publish expired a second early | `TestRepeatedQoS2PublishKeepsItsExpiry` |
| [SIM-LAT](bugs/bug-SIM-LAT-expired-state-arrives-twice.md) | fixed | A latest-only wildcard gets its expired state twice | `TestRepeatedSubscribeSendsExpiredStateOnce`, `TestRepeatedSubscribeSendsNoHeldMessageAfterExpiredState` |
| [SKP-1](bugs/bug-SKP-1-busy-gateway-misses-a-disconnect.md) | fixed | A busy gateway missed the DISCONNECT behind a waiting packet, and published the will | `TestCloseFindsADisconnectThatTheDriverHasNotOffered` |
| [STA9-1](bugs/bug-STA9-1-unreachable-holder-is-given-up.md) | fixed | A shard started empty although its last holder was only partitioned or paused | `TestShardWaitsForAPartitionedSurvivorThatMayHaveTheLatestState`, `TestOnlyTheFinalStateOfAShutdownEndsTheWaitForASurvivor`, `TestUnreachableSurvivorBlocksItsShardsUntilItIsDeclaredLost` |
| [STA9-1b](bugs/bug-STA9-1b-wrong-reports-of-an-unreachable-survivor.md) | fixed | `status` and `recover` misreported a shard whose last survivor was unreachable | `TestStatusListsTheLossOfAStoppedShardsLastSurvivor`, `TestRecoveryCountsAShardThatWaitsForASurvivorAsBlocked`, `TestStatusNamesARunningSurvivorThatItsLeaderCannotReach`, `TestReportShowsAnInheritanceWithoutTheFinalState` |
| [STA9-1c](bugs/bug-STA9-1c-previous-release-drops-its-archive.md) | fixed | A survivor of the previous release dropped its state while the leader waited for another | `TestWaitingLeaderRenewsTheArchiveOfThePreviousRelease` |
| [STA9-2](bugs/bug-STA9-2-shutdown-on-slow-disks.md) | fixed | With an fsync of 2 s, `shutdown` disconnected every client and then failed | `TestShutdownRefusesBeforeTheDrainWithoutAMajorityOfFastVoters` |
| [STA9-3](bugs/bug-STA9-3-directory-on-the-absent-machine.md) | fixed | Two of three data directories did not resume if one was on the absent broker's machine | `TestShardsResumeWithADirectoryOnTheAbsentBrokersMachine`, `TestPausedBrokerSharesNoShardWithADirectoryThatMovedToItsMachine` |
| [STA9-4](bugs/bug-STA9-4-safe-to-stop-and-credentials.md) | fixed | `safe-to-stop` was wrong about credentials in both directions | `TestOnlyTheServerLeafExpiryIsARestartError` |
| [STA9-5](bugs/bug-STA9-5-broken-link-at-a-start.md) | fixed | After a shutdown, one broken link kept some shards unavailable for 30 s | `TestShardsResumeAfterAShutdownDespiteABrokenLink`, `TestOnlyTheFinalStateOfAShutdownEndsTheWaitForASurvivor` |
| [STA9-6](bugs/bug-STA9-6-temporary-files-outlast-a-shutdown.md) | fixed | Temporary files of the catalog outlasted `shutdown` on a slow disk | `TestFinishSavesAwaitsASlowWriteAndStartsNoOther` |
| [STA10-1](bugs/bug-STA10-1-recover-on-the-refused-broker.md) | fixed | `recover` failed on the broker whose registration waited for it | `TestRecoverWorksOnTheBrokerWhoseRegistrationWaitsForIt` |
| [STA10-2](bugs/bug-STA10-2-remove-refuses-a-survivor-without-messages.md) | fixed | `remove` refused a dead broker for surviving messages that did not exist | `TestRemoveAcceptsAnUnheardSurvivorOnlyIfItsFilesHadNoMessages` |
| [STA10-3](bugs/bug-STA10-3-refusal-of-an-empty-directory.md) | fixed | An empty directory was refused for files that no shard needed | `TestEmptyDirectoryReplacesOnlyDispensableFiles`, `TestEmptyDirectoryWithSaveOffJoinsWithoutRecover` |
| [STA10-4](bugs/bug-STA10-4-shutdown-keeps-writing-events.md) | fixed | On a slow disk, `shutdown` kept rewriting `events.json` | `TestOnlyOneSaveStartsAfterFinishSaves` |
| [STP-1](bugs/bug-STP-1-host-without-replicas-stops-unannounced.md) | fixed | A host without replicas got some between its decision to stop and its exit | `TestHostWithoutReplicasGetsNoneOnceItMayStop` |
| [STR-1](bugs/bug-STR-1-copied-origin.md) | fixed | A copied `$origin` header drops another subject's message | `TestCopiedOriginHeaderDropsNoMessage` |
| [STR-2](bugs/bug-STR-2-large-answers.md) | fixed | Subscribes to a large retained message took brokers to four times their limit | `TestLargeResultsAreLimitedByTheSendQueue`, `TestRetainedMessagesThatAwaitASubscribeAreCharged` |
| [STR-3](bugs/bug-STR-3-rejected-strings.md) | fixed | One message with an unusual character blocks stock MQTT subscribers | `TestRejectedCharactersAreOmittedFromProperties`, `TestTopicWithARejectedCharacterIsRefused`, `TestStoredTopicWithARejectedCharacterIsEscaped`, `TestStockClientsReceiveMessagesWithAnyHeader` |
| [STR-4](bugs/bug-STR-4-forged-fencing-token.md) | fixed | A publisher chooses the fencing token that an MQTT member sees | `TestPublisherCannotSetAMembersProperties` |
| [STR-5](bugs/bug-STR-5-unadmitted-removals.md) | fixed | Removals of retained messages bypassed admission | `TestRemovalsAboveTheShareStoreNoMoreThanTheyFree` |
| [STR-6](bugs/bug-STR-6-pin-visits.md) | fixed | 1,000 wildcard sessions among 400,000 topics stalled brokers for 13 s | `TestSessionsShareTheCommandsThatPinTheirFilters` |
| [STR-7](bugs/bug-STR-7-max-payload-limits-cursors.md) | fixed | `--max-payload` also limits a filter's cursors | `TestPayloadLimitEndsNoConnection` |
| [STR-8](bugs/bug-STR-8-rate-debt.md) | fixed | A subject's rate debt did not reach its third gateway | `TestDebtReachesEveryLaterGateway` |
| [STR-9](bugs/bug-STR-9-overlapping-filters.md) | fixed | One subject's overlapping filters stalled brokers for everyone | `TestOverlappingFiltersOfOnePrincipalAreLimited` |
| [STR-10](bugs/bug-STR-10-closed-connections-keep-memory.md) | fixed | One MQTT client's reconnect loop took a gateway above its memory limit | `TestNoTimerKeepsAReleasedConnection` |
| [STR-11](bugs/bug-STR-11-removal-at-topic-quota.md) | fixed | A topic at its quota refused the removal of its retained message | `TestRemovalPassesAtTheTopicQuota` |
| [STR-12](bugs/bug-STR-12-garbage-exceeds-gateway-memory.md) | fixed | Garbage took a gateway above its memory bound | `TestGatewayHeapLimitLeavesRoomForTheProgram` |
| [SYS-1](bugs/bug-SYS-1-survivor-stops-during-inheritance.md) | fixed | The only survivor was admitted to stop before its state was copied | `TestInheritingShardIsUnavailableAndKeepsItsSurvivor`, `TestReplicaReportsItsInheritance` |
| [SYS-2](bugs/bug-SYS-2-second-recreation-forgets-survivor.md) | fixed | A second re-creation forgot the survivor of the first | `TestRecreationDuringAnInheritanceKeepsTheEarlierSurvivor` |
| [SYS-3](bugs/bug-SYS-3-healthy-while-inheriting.md) | fixed | `status` was healthy while inheriting shards refused publishes | `TestInheritingShardIsUnavailableAndKeepsItsSurvivor` |
| [SYS-4](bugs/bug-SYS-4-pause-ends-inheritance.md) | fixed | A short pause ended a slow inheritance | `TestInheritanceOutlastsShortPausesOfItsSourceBeyondTheArchivesLifetime` |
| [SYS-5](bugs/bug-SYS-5-loss-of-last-copy-unreported.md) | fixed | The loss of the last complete copy was neither predicted nor reported | `TestLossOfTheLastCompleteCopyIsPredictedAndReported`, `TestReplicaReportsMessagesThatNoMemberHas` |
| [SYS-6](bugs/bug-SYS-6-loss-warning-forgotten.md) | fixed | A change of the catalog's leader erases the warning of a re-creation | `TestLeaderWithoutAHistoryReportsRecreatedShards` |
| [SYS-7](bugs/bug-SYS-7-inheritance-doubles-memory.md) | fixed | The survivor held its retained messages twice | `TestSurvivorHoldsTheInheritedStateOnce`, `TestSurvivorHoldsFewShardsTwiceAtATime` |
| [SYS-8](bugs/bug-SYS-8-rules-starve-backfill.md) | fixed | Retention rules starved the backfill on a link with delay | `TestBackfillHoldsAReplyUntilItHasAppliedTheSourcesPurge` |
| [SYS-9](bugs/bug-SYS-9-more-cores-on-full-host.md) | fixed | A full host that restarts with more cores does not regain its replicas | `TestFullHostThatRestartsWithMoreCoresGetsItsReplicasBack` |
| [SYS-10](bugs/bug-SYS-10-resume-skips-middle-generation.md) | fixed | A resume skipped the messages of a middle generation | `TestResumeReadsTheArchiveOfEachLaterGeneration` |
| [SYS-11](bugs/bug-SYS-11-copy-evicts-running-broker.md) | fixed | A started copy of a data directory evicts the running broker | `TestCopyOfARunningBrokersDirectoryDoesNotStart`, `TestCopiesDoNotProveTheirOriginalsGone` |
| [SYS-12](bugs/bug-SYS-12-deposed-leader-confirms.md) | fixed | A deposed catalog leader confirms a command that has no effect | `TestLeaderWithoutAMajorityConfirmsNothing` |
| [SYS-13](bugs/bug-SYS-13-damaged-log-on-read-only-disk.md) | fixed | A start with a damaged log on a read-only disk blocks a later re-creation | `TestUnsavedVoterIDIsNotRegistered` |
| [SYS-14](bugs/bug-SYS-14-backfill-queue.md) | fixed | A backfill's queue exceeded its limit on a link with jitter | `TestBackfillUsesTheFreeCapacityWithAShortQueue` |
| [TKN-1](bugs/bug-TKN-1-takeover-notice-waits-for-a-survivor.md) | fixed | A takeover notice waited for an unreachable survivor | `TestTakeoverDoesNotWaitForAnUnreachableSurvivor` |
| [TMQ-1](bugs/bug-TMQ-1-unread-disconnect-misses-a-takeover.md) | fixed | An unread DISCONNECT missed a takeover on another gateway | `TestDisconnectBehindAWaitingPublishPrecedesATakeoverOnAnotherGateway` |
| [TOP-1](bugs/bug-TOP-1-oversized-inherited-entry.md) | fixed | A large inherited entry makes brokers panic in a loop | `TestEntryAboveTheLimitOfAFrameIsInherited` |
| [TOP-1b](bugs/bug-TOP-1b-other-encoders-exceed-their-limits.md) | fixed | A scan result, a heartbeat and a saved state can exceed their formats | `TestScanOfTheSmallestMessagesOnTheLongestTopicFitsAFrame`, `TestLargestHeartbeatAndItsUpdateFitTheirFrames`, `TestRecordAbove4GiBStatesItsLength` |
| [TOP-3](bugs/bug-TOP-3-growth-aligns-replica-sets.md) | fixed | Growth from the founders aligned the replica sets | `TestGrowthSharesAtMostTwiceAsManyGroupsAsANewCluster`, `TestAlignedClusterIsStaggeredByARebalanceOnly` |
| [TOP-4](bugs/bug-TOP-4-backoff-among-silent-gateways.md) | fixed | The SDK backs off among silent gateways that it does not need | `TestClientsOfSeparateTiersPassASilentZone`, `TestServerThatLacksTheRoleIsDialedLast`, `TestPhoneBacksOffOnlyOnceItKnowsTheRolesOfAllServers` |
| [TOP-5](bugs/bug-TOP-5-snapshot-pauses-deliveries.md) | fixed | A leader applies nothing while it encodes a snapshot | `TestSnapshotOfALargeShardPausesNoDelivery`, `TestFilterThatOpensDuringALongSnapshotIsLive`, `TestLongSnapshotIsNoStall`, `TestLargeIndexIsResizedInSteps` |
| [TRE-2](bugs/bug-TRE-2-degraded-gateway-overlaps-calls.md) | fixed | A degraded gateway makes two members run the same call | `TestPreemptedGatewayKeepsItsMembers`, `TestMoveFromASlowGatewayRepeatsNoRunningCall` |
| [TRE-2b](bugs/bug-TRE-2b-moved-mqtt-member-overlaps.md) | fixed | The call of a moved MQTT member overlaps its repeat | `TestMoveOfAnMQTTMemberWaitsForItsCall`, `TestMovedWorkerHasTimeToReachAGateway`, `TestNextJoinOfAMovedWorkerEndsTheWaitOfItsShards` |
| [TRE-2c](bugs/bug-TRE-2c-takeover-overlaps-a-running-call.md) | fixed | A takeover overlaps the running call of a worker that has reconnected | `TestRunningCallKeepsItsShardThroughAFault` |
| [TRE-2d](bugs/bug-TRE-2d-full-broker-refuses-announcements.md) | fixed | A full broker refuses the announcement of a running call | `TestFullBrokerAcceptsTheAnnouncementsOfAHeavySubject` |
| [UNL-3](bugs/bug-UNL-3-cut-progress-skips-successors.md) | fixed | A resume with over 1,024 unfinished shards can skip successors | `TestResumeCanNameEveryUnfinishedShardOfAReadOfSuccessors` |
| [UNL-4](bugs/bug-UNL-4-expired-shared-group-counts-as-new.md) | fixed | A `$share` group that has expired or lost its tombstone skips its backlog silently | `TestSharedGroupThatHasExpiredOrLostItsTombstoneGetsItsBacklog` |
| [UNL-4b](bugs/bug-UNL-4b-expired-group-is-forgotten.md) | fixed | An expired `$share` group is forgotten after 1,024 later removals | `TestExpiredSharedGroupGetsItsBacklogAfterManyRemovals`, `TestForgottenEvictionsSurviveASnapshot` |
| [UNL-5](bugs/bug-UNL-5-redelivered-dead-letters-expire.md) | fixed | A redelivered dead letter is gone if no worker runs for a window | `TestDeadLetterStaysUntilItsRedeliveryIsAcknowledged`, `TestLateAcknowledgmentOfARedeliveryRemovesItsDeadLetter`, `TestRedeliveryFreesTheQuotaOfDeadLetters`, `TestRedeliveredDeadLetterKeepsItsStateInASnapshotAndAnInheritance` |
| [UNL-5b](bugs/bug-UNL-5b-messages-expire-at-the-dead-letter-limit.md) | fixed | At the limit of dead letters, the messages behind a failing one expire | `TestMessageBehindAFailingOneOutlastsTheLimitOfDeadLetters`, `TestMessageBehindADeadLetterOutlastsARefusedNotification`, `TestFailingMessageWithoutASuccessorWaitsForRoomUntilItExpires` |
| [UNL-5c](bugs/bug-UNL-5c-refused-dead-letter-has-no-backoff.md) | fixed | A message whose dead letter was refused was repeated ten times per second | `TestRefusedDeadLetterIsRepeatedAtTheLongestBackoff` |
| [UNL-9](bugs/bug-UNL-9-disconnect-drops-publish-and-will.md) | fixed | A DISCONNECT dropped both the last publish and the will | `TestQoS0PublishBeforeADisconnectOutlastsAnOutage`, `TestWillReplacesALastPublishThatItsTopicRefuses`, `TestUnacknowledgedPublishIsDroppedAfterTheRetries` |
| [UNL-10](bugs/bug-UNL-10-hot-topic-expires-in-catch-up.md) | fixed | A hot topic expired during a group's catch-up | `TestCatchUpServesTheOldestMessagesFirst` |
| [UNL-12](bugs/bug-UNL-12-saved-messages-are-never-repaired.md) | fixed | The messages from before a shutdown were never repaired | `TestSavedMessagesSurviveTheLossOfEachDiskInTurn`, `TestSavedMessagesMoveToNewHostsAndOutlastTheirShutdown`, `TestEventsDuringTheCopyOfAnArchive`, `TestArchivesWithDifferentDamageCompleteEachOther`, `TestSeedsWithFaultsAfterShutdowns` |
| [UNL-13](bugs/bug-UNL-13-short-outage-makes-dead-letters.md) | fixed | A short outage of one service made dead letters | `TestShortOutageOfOneServiceMakesNoDeadLetter` |
| [UNL-14](bugs/bug-UNL-14-will-of-an-unread-disconnect.md) | open | A will follows a DISCONNECT that its gateway could not act on | `TestPublishOfTheNextConnectionLeavesAWillToItsPausedGateway` |
| [UNL-15](bugs/bug-UNL-15-wills-of-live-clients-after-a-pause.md) | fixed | A pause of 8 to 10 s published the wills of connected clients | `TestPauseBelowTheHolderTimeoutPublishesNoWill`, `TestLongHandshakeBacklogPostponesAWillUpToALimit` |
| [UNL-16](bugs/bug-UNL-16-qos2-stored-twice-behind-a-slow-link.md) | fixed | A QoS 2 publish was stored twice behind a slow link | `TestQoS2PublishWhoseRetryMeetsAQuotaIsStoredOnce` |
| [UNL-17](bugs/bug-UNL-17-counter-is-forgotten-within-the-window.md) | fixed | A counter was forgotten within the window | `TestCounterIsRememberedForTheWindow` |
| [UNL-20](bugs/bug-UNL-20-deep-filter-ends-a-session.md) | fixed | A deep filter ended a session that had missed nothing | `TestDeepFilterHasExactGaps` |
| [UNL-21](bugs/bug-UNL-21-notice-follows-retained-messages.md) | open | A wildcard's gap notice follows newer retained messages | `TestGapNoticeFollowsTheRetainedMessages` |
| [UNL-24](bugs/bug-UNL-24-pending-counts-finished-messages.md) | fixed | PENDING counts finished messages beyond 8,192 blocked topics | `TestBacklogOfAGroupWithManyBlockedTopicsIsExact` |
| [UNL-25b](bugs/bug-UNL-25b-wildcard-gets-earlier-messages.md) | fixed | A wildcard whose shard was silent at its SUBSCRIBE can get earlier messages | `TestProvisionalCursorKeepsItsStartWithoutALinkToARecordedBroker` |
| [UNL-25c](bugs/bug-UNL-25c-provisional-cursor-after-a-stop.md) | open | After a stop of all nodes, a provisional cursor starts at the oldest message | `TestProvisionalCursorStartsAtTheOldestMessageWithoutACommonClock` |
| [UNL-27](bugs/bug-UNL-27-first-wall-clock-decides-expiry.md) | fixed | After a stop of all nodes, the first node's wall clock decided the expiry of saved messages | `TestOneWrongWallClockAtAStartExpiresNoSavedMessage`, `TestAgreedWallClockReachesAnEarlyClientAndOutlastsLaterSteps` |
| [UNL-28](bugs/bug-UNL-28-old-gateway-ignores-a-condition.md) | fixed | A gateway of d4d5e483 ignores an MQTT or HTTP condition, and acknowledges the publish | `TestCheckConfigRefusesADataDirectoryThatThisReleaseCannotStartFrom` |
| [UNL-29](bugs/bug-UNL-29-silent-connections-exclude-clients.md) | fixed | Silent connections without a token used up `--max-connections` | `TestSilentConnectionsExcludeNoClient` |
| [UNL-29b](bugs/bug-UNL-29b-client-hello-holds-a-catalog-slot.md) | fixed | A ClientHello without a certificate holds one of the catalog's slots | `TestDialerWithoutACertificateHoldsNoCatalogSlot`, `TestPortKnowsANodeWithAnotherKeyAfterOneHandshake` |
| [UNL-30](bugs/bug-UNL-30-late-reports-take-quadratic-time.md) | fixed | One member's many late reports stall the home shard's broker | `TestAddingAResultCopiesNeitherTheOthersNorTheProgress` |
| [UNL-31](bugs/bug-UNL-31-copies-outlive-a-purge.md) | fixed | Copies of a message outlive its purge | `TestPurgeRemovesTheNotificationOfADeadLetter`, `TestPurgeOfAbsentNotificationsTakesNoRule` |
| [UNL-31b](bugs/bug-UNL-31b-wills-outlive-a-purge.md) | fixed | A pending will outlives a purge | `TestPurgeRemovesAPendingWill`, `TestSurvivorThatHasMissedAPurgePassesOnNoPurgedWill`, `TestPurgeOfAWillClosesItsConnectionAndKeepsItsSession` |
| [UNL-31c](bugs/bug-UNL-31c-message-files-outlive-a-purge.md) | open | The bytes in message files outlive a purge | `TestPurgeRemovesAPayloadFromTheMessageFiles` |
| [UNL-32](bugs/bug-UNL-32-unconfirmed-purge-and-ban-succeed.md) | fixed | `purge` and `ban` exited with 0 although a node lacked the change | `TestUnconfirmedPurgeOrBanFails`, `TestBanNamesTheNodesThatLackIt` |
| [UNL-32b](bugs/bug-UNL-32b-will-follows-a-ban-after-an-outage.md) | fixed | A term's first entry publishes a banned subject's will | `TestFirstEntryOfATermPublishesNoWillOfABannedSubject`, `TestWallClockCancelsDueWillsEquallyOnARestoredReplica` |
| [UNL-32c](bugs/bug-UNL-32c-leader-without-an-unban.md) | documented | A new leader that lacks an unban cancels the subject's wills | `TestNewLeaderCancelsALaterWillOnlyIfItLacksTheUnban` |
| [UNL-33](bugs/bug-UNL-33-empty-key-set-keeps-its-keys.md) | fixed | A key set without keys removed no key | `TestRemovalOfTheLastKeyRevokesItsIdentities` |
| [UNL-34](bugs/bug-UNL-34-separated-gateways-count-separately.md) | open | Gateways without a common broker enforce a token's limits separately | `TestGatewaysWithoutACommonBrokerShareALimit` |
| [UNL-37](bugs/bug-UNL-37-watchdog-kills-starved-nodes.md) | fixed | The watchdog takes a starved node for a hung one | `TestStarvedGatewayIsNeitherResetNorKilled` |
| [UNL-38](bugs/bug-UNL-38-forbidden-publish-loops-for-ever.md) | fixed | A forbidden MQTT 3.1.1 publish looped without any error | `TestReconnectLoopEndsWithARefusingConnack` |
| [UNL-39](bugs/bug-UNL-39-clean-sessions-refused-after-a-kill.md) | fixed | After a kill, clean sessions with wide filters could not subscribe again | `TestLostGatewaysSubscriptionsAreAdmittedAboveTheLimit` |
| [UNL-40](bugs/bug-UNL-40-admin-restart-closes-phones.md) | fixed | Two crashes of the admin process outlasted the balancer's timeout | `TestAdminProcessRestartsWithinTheBalancersTimeout` |
| [UNL-40b](bugs/bug-UNL-40b-checker-alone-decides.md) | open | The balancer follows its checker's last answer, whatever else it knows | `TestBalancerKeepsTheConnectionsOfHostsThatStallTogether` |
| [UNL-41](bugs/bug-UNL-41-failing-messages-expire.md) | fixed | Failing messages expired before they became dead letters | `TestFailedMessageBecomesADeadLetterBeforeItExpires` |
| [UNL-42](bugs/bug-UNL-42-damage-shows-only-at-a-start.md) | fixed | Damage in a saved file showed only at the next start | `TestDamageInASavedFileIsFoundBeforeTheNextStart`, `TestDamagedStateFileIsReplacedBeforeAPowerCut` |
| [UNL-42b](bugs/bug-UNL-42b-descriptor-shortage-is-a-failed-disk.md) | fixed | A broker without file descriptors loses its vote and reports a failed disk | `TestSnapshotWithoutDescriptorsIsNoDiskFailure` |
| [UNL-43](bugs/bug-UNL-43-phones-wait-for-their-handshakes.md) | open | A dead gateway's phones pause for more than 2 s | `TestReconnectAfterAGatewaysPowerCutTakesFewLogEntries` |
| [UNL-44](bugs/bug-UNL-44-services-wait-behind-their-own-phones.md) | unmet | Services pause in a storm of phones that share their process | None; its file names a benchmark |
| [UNL-45](bugs/bug-UNL-45-mqtt-member-holds-its-topics.md) | fixed | An MQTT member that died with its gateway held its topics for 3 s | `TestTopicsOfAnMQTTMemberMoveSoonAfterItsGatewaysDeath` |
| [UNL-46](bugs/bug-UNL-46-wide-filters-resume-slowly.md) | open | Wide filters at their limit pause for over 2 s after a kill | `TestWideFiltersAtTheirLimitContinueAfterAKill` |
| [UNL-47](bugs/bug-UNL-47-many-groups-on-full-cpus.md) | open | A kill pauses 1,000 groups for over 2 s on nearly full CPUs | `TestThousandGroupsContinueOnABusyGatewayAfterAKill` |
| [UNL-48](bugs/bug-UNL-48-waits-beside-an-unavailable-shard.md) | documented | Requests wait beside a shard without a majority | `TestTakeoverClosesAConnectionWhoseNoticeShardIsUnavailable`, `TestSubscribeWaitsOutAnOutage`, `TestShardRefusesWritesUntilAnUnreachableSurvivorIsDeclaredLost` |
| [UNL-49](bugs/bug-UNL-49-broker-without-a-memory-holder.md) | fixed | A broker without a memory holder closes its clients late when it dies | `TestUnsupervisedBrokerWithClientsHasAMemoryHolder`, `TestMemoryOutlivesTheDescriptorsOfAKilledProcess` |
| [UNL-50](bugs/bug-UNL-50-latency-on-fleets.md) | unmet | The latency target holds only on one quiet machine | None; its file names a benchmark |
| [UNL-51](bugs/bug-UNL-51-large-fan-outs-miss-50-ms.md) | unmet | Large fan-outs take over 50 ms | None; its file names a benchmark |
| [UNL-53](bugs/bug-UNL-53-restarted-brokers-register-singly.md) | fixed | Restarted brokers register one per commit | `TestRestartedBrokersRegisterInFewCommits` |
| [UNL-54](bugs/bug-UNL-54-repeats-after-a-drain-or-a-lost-home.md) | documented | A long call repeats after a drain, and a group's window after the loss of its home | `TestCallThatOutlastsADrainIsRepeatedOnlyAfterItsTimeout` |
| [UNL-55](bugs/bug-UNL-55-latest-only-on-a-slow-link.md) | documented | Latest-only locations on 60 topics of a slow link are 2.6 s old | `TestSharedSubscriptionKeepsItsBacklog` |
| [UPG-1](bugs/bug-UPG-1-divergence-in-a-mixed-cluster.md) | fixed | An upgrade lost acknowledged messages and renumbered others | Deleted with the support for 8b2de0e |
| [UPG-1b](bugs/bug-UPG-1b-divergence-before-the-takeover.md) | fixed | An upgraded replica could diverge while a broker of the previous release led | Deleted with the support for 8b2de0e |
| [UPG-1c](bugs/bug-UPG-1c-divergence-without-an-upgraded-replica.md) | fixed | Brokers of the previous release diverge from each other while no upgraded replica runs | Deleted with the support for 8b2de0e |
| [UPG-1d](bugs/bug-UPG-1d-stale-inherited-deadline.md) | fixed | Before `finalize`, the deadline of a replaced inherited message can make a new replica diverge | Deleted with the support for 8b2de0e |
| [UPG-2](bugs/bug-UPG-2-saved-messages-are-counted-twice.md) | fixed | Saved messages were counted twice after a survivor's restart | `TestSavedMessagesAreCountedOnceAfterAFurtherRestart` |
| [UPG-3](bugs/bug-UPG-3-expired-redelivery-gives-other-groups-a-gap.md) | fixed | An absent group got a needless `expired` gap after `finalize` and a shutdown, or after another group's redelivery | `TestExpiredRedeliveryIsAGapOnlyForItsGroup` |
| [UPG-4](bugs/bug-UPG-4-two-leaders-count-a-backlog-twice.md) | fixed | `groups` added up the answers of two leaders of a shard | `TestBacklogThatTwoLeadersReportIsIncomplete` |
| [UPG-4b](bugs/bug-UPG-4b-released-brokers-report-only-a-count.md) | fixed | A duplicate and a missing shard cancel while brokers of d4d5e483 answer | `TestBacklogThatTwoLeadersReportIsIncomplete` |
| [VCO-1](bugs/bug-VCO-1-removed-founders-split-cluster.md) | fixed | Founders that were removed still create a second cluster | `TestRemovedFounderJoinsTheExistingClusterOrIsReported` |
| [VCO-2](bugs/bug-VCO-2-earlier-survivor-leaves-the-route.md) | fixed | A second re-creation dropped the first survivor from the routes | `TestRecreationKeepsAnEarlierSurvivorWhileItsMessagesCanBeStored`, `TestEarlierSurvivorIsInTheRouteAndMustAnswerAPurge` |
| [VCO-3](bugs/bug-VCO-3-stale-survivor-restores-removed-state.md) | fixed | Removed retained messages returned from the survivor of an earlier loss | `TestLossOfAllMembersInheritsFromAnEarlierSurvivorOnlyIfTheInheritanceWasUnfinished` |
| [VCO-4](bugs/bug-VCO-4-copies-before-finalize.md) | fixed | Before `finalize`, copies of the directories take over a cluster that is silent for a moment | Deleted with the support for 8b2de0e |
| [VGR-1](bugs/bug-VGR-1-simultaneous-saves-livelock.md) | fixed | Simultaneous explicit saves of one checkpoint livelock | `TestSimultaneousSavesOfOneCheckpointAllSucceed` |
| [VGR-2](bugs/bug-VGR-2-exit-saves-eight-filters.md) | fixed | Beside an unavailable shard, the exit of `sub --checkpoint` saves only eight filters | `TestSubSavesEveryFilterAtItsExitBesideAnUnavailableShard` |
| [VGR-3](bugs/bug-VGR-3-command-under-timeout.md) | fixed | A command under `timeout` outlives a killed `sub` | `TestCommandEndsWithAKilledSub` |
| [VGR-4](bugs/bug-VGR-4-handover-drops-late-acknowledgment.md) | fixed | A handover discards most of a late acknowledgment | `TestLateAcknowledgmentOutlastsAHandover` |
| [VGR-5](bugs/bug-VGR-5-watchdog-read-timeout.md) | fixed | With `TMOUT` and bash as `/bin/sh`, the watchdog kills a healthy command | `TestWatchdogIgnoresTheShellsReadTimeout` |
| [VGR-6](bugs/bug-VGR-6-notice-for-a-reported-message.md) | fixed | A message that is removed during an interrupted call gives a false gap notice | `TestLateAcknowledgmentCoversARemovedMessage` |
| [VGR-7](bugs/bug-VGR-7-removal-of-an-invalid-name.md) | fixed | A client cannot remove a retained message whose topic is no longer valid | `TestRemovalPassesForANameThatIsNoLongerValid`, `TestPublishOverHTTP` |
| [VGR-8](bugs/bug-VGR-8-acknowledgment-crosses-interruption.md) | fixed | A call that succeeds just as its stopping gateway ends the member is repeated | `TestInterruptedCallIsReportedAfterTheNextJoin`, `TestLateAcknowledgmentWaitsForTheStoppingGatewaysWrite` |
| [VMQ-1](bugs/bug-VMQ-1-stale-copy-after-a-gap.md) | fixed | After a gap, libmosquitto delivers an old QoS 2 message in place of a new one | `TestNoCopyOfARepeatedQoS2DeliveryOutlivesItsRelease` |
| [VMQ-2](bugs/bug-VMQ-2-closed-connect-dropped.md) | fixed | A client that closed before its CONNACK lost its publishes | `TestClientThatClosesBeforeItsConnackPublishes` |
| [VMQ-3](bugs/bug-VMQ-3-publish-hides-expiry.md) | fixed | A PUBLISH hid the end of an expired session | `TestExpiredSessionIsReportedAfterQueuedPublishes` |
| [VMQ-4](bugs/bug-VMQ-4-counter-after-will.md) | fixed | A publish with a counter still followed its connection's will | `TestPublishOfAPausedGatewayDoesNotFollowTheWill` |
| [VMQ-5](bugs/bug-VMQ-5-copies-exceed-receive-maximum.md) | fixed | `mosquitto_sub -V 5 -q 2` exits with a protocol error after four broken connections | `TestNoCopyOfARepeatedQoS2DeliveryOutlivesItsRelease` |
| [VMQ-6](bugs/bug-VMQ-6-two-late-connects.md) | fixed | The refusal of one late CONNECT admitted a second | `TestRefusedLateConnectAdmitsNoSecondOne` |
| [VMQ-7](bugs/bug-VMQ-7-session-absent-for-ever.md) | fixed | A client that no longer subscribed got Session Present = 0 for ever | `TestClientThatNoLongerSubscribesGetsItsSessionBack` |
| [VMQ-8](bugs/bug-VMQ-8-reset-stops-paho-publisher.md) | fixed | With TLS, a Paho Python publisher dies when its gateway is killed | `TestStockClientsReconnectWithTLSAfterAGatewaysDeath` |
| [VMQ-9](bugs/bug-VMQ-9-will-check-blocks-other-topics.md) | fixed | The check of a will blocked a connection's publishes to healthy shards | `TestPublishToAnUnavailableWillTopicDelaysNoOtherTopic` |
| [VPA-1](bugs/bug-VPA-1-isolated-gateways-reject-for-too-long.md) | fixed | Isolated gateways pause the shards that keep their majority | `TestIsolatedGatewaysServeTheShardsThatKeepTheirMajority` |
| [VPA-2](bugs/bug-VPA-2-isolated-gateways-never-admit.md) | fixed | Isolated gateways never admit a service that also lists silent ones | `TestIsolatedGatewayAdmitsAClientThatReturnsRarely` |
| [VPA-2b](bugs/bug-VPA-2b-isolated-gateway-admits-a-client-that-moves-often.md) | fixed | An isolated gateway admits a client that has moved several times | `TestClientsLeaveAnIsolatedGatewayOnceAnotherReturns`, `TestClientsThatMoveTwicePreferADegradedGatewayToAnIsolatedOne` |
| [VSD-1](bugs/bug-VSD-1-expired-successor.md) | fixed | `WithRetained` drops a successor that has a Message Expiry Interval | `TestMessageExpiryOmitsNoSuccessorOfARetainedMessage` |
| [VSD-2](bugs/bug-VSD-2-late-forward-save.md) | fixed | A late save still undoes a later deletion or backward save | `TestLateCheckpointWriteUndoesNoLaterOne` |
| [VSD-2b](bugs/bug-VSD-2b-late-first-save.md) | fixed | A late repetition of a checkpoint's very first save restores it after a deletion | `TestLateRepetitionOfAFirstSaveRestoresNoDeletedCheckpoint`, `TestFenceRefusesACreationOnlyAfterADeletion`, `TestCheckpointWithoutACursorIsNotListed` |
| [VSE-1](bugs/bug-VSE-1-wildcards-starve-retained.md) | fixed | Many wildcards' backlog starved a topic's retained message | `TestBacklogOfManyWildcardsStarvesNoRetainedMessage` |
| [VSE-2](bugs/bug-VSE-2-unread-disconnect-at-any-close.md) | fixed | A will followed an unread DISCONNECT at a drain or a publish timeout | `TestDisconnectBehindAWaitingPublishTakesEffectAtAnyClose` |
| [VSE-3](bugs/bug-VSE-3-unread-disconnect-keeps-expiry.md) | fixed | The session expiry of an unread DISCONNECT was ignored | `TestDisconnectBehindAWaitingPublishTakesEffectAtAnyClose` |
| [VSE-4](bugs/bug-VSE-4-retained-follows-queued-messages.md) | fixed | A repeated SUBSCRIBE's retained message followed the topic's later queued ones | `TestRepeatedSubscribeOmitsARetainedMessageThatIsQueued` |
| [VSE-5](bugs/bug-VSE-5-arrived-qos0-repeated-as-retained.md) | fixed | A resume repeated received QoS 0 messages as retained ones | `TestResumedWildcardRepeatsNoArrivedQoS0MessageAsRetained` |
| [VSE-6](bugs/bug-VSE-6-queued-topic-message-evicts-clients.md) | fixed | One large message closed the clients that were behind on a wildcard | `TestLargeTopicMessageBehindWildcardsEvictsAndStarvesNobody` |
| [VSE-6b](bugs/bug-VSE-6b-large-message-starves.md) | fixed | A topic's large messages starved behind a wildcard while memory was in use | `TestLargeTopicMessageDoesNotStarveWithoutSpareMemory`, `TestWildcardContinuesIfTheAwaitedTopicSendsNothing` |
| [VUP-1](bugs/bug-VUP-1-readers-skip-a-paused-survivor.md) | fixed | Readers skipped the messages of a survivor that paused for 7 s | `TestEarliestReaderWaitsOnlyForAPausedSurvivor` |
| [VUP-2](bugs/bug-VUP-2-reports-omit-archives.md) | fixed | `topic` and `groups` omitted the messages that survived a re-creation | `TestReportsDoNotHideTheMessagesOfADrainingSurvivor` |
| [VUP-3](bugs/bug-VUP-3-takeover-backoff-grows.md) | fixed | Short pauses of the upgraded host left old brokers leading for 30 s | Deleted with the support for 8b2de0e |
| [VUP-4](bugs/bug-VUP-4-earliest-waits-for-a-majority.md) | fixed | After a re-creation, `--earliest` read nothing from a shard without a majority | `TestEarliestReaderGetsBothGenerationsWithoutAMajority` |
| [WEB-1](bugs/bug-WEB-1-rider-page-skips-states.md) | fixed | The example's page skipped states before its first one, and after a shutdown | `TestPageMissesNoStateBeforeItsFirstOneOrAtAShutdown` |
| [WEB-2](bugs/bug-WEB-2-healthy-without-gateways.md) | fixed | A cluster that started without its gateways was healthy | `TestClusterThatStartsWithoutItsGatewaysIsNeverHealthy` |
| [WEB-3](bugs/bug-WEB-3-healthy-while-brokers-hang.md) | fixed | The dashboard said "Healthy" while two brokers hung | `TestOverviewIsNotHealthyWhileBrokersDoNotAnswer` |
| [WEB-4](bugs/bug-WEB-4-lag-omits-the-socket.md) | fixed | A stopped subscriber has no lag while its messages fit its socket | `TestStoppedSubscriberOfSmallMessagesHasALag` |
| [WEB-5](bugs/bug-WEB-5-warning-names-an-unknown-client.md) | fixed | A warning's name of a client did not find its closed connection | `TestClosedConnectionIsFoundByTheLabelOfAProblem` |
| [WEB-6](bugs/bug-WEB-6-events-end-with-the-shutdown.md) | fixed | After a shutdown and a start, the events ended with "the cluster is critical" | `TestEventsEndWithTheRecoveryAfterARestartOfAllVoters` |
| [WEB-6b](bugs/bug-WEB-6b-start-advises-a-recovery.md) | fixed | `status` advises `recover` while the brokers start after a shutdown | `TestStatusAdvisesNoRecoveryJustAfterAPlannedStart` |
| [WEB-7](bugs/bug-WEB-7-repeated-search-is-ignored.md) | fixed | The same search twice did not refresh the view | `TestRepeatedSearchLoadsTheViewAgain` |
| [WEB-7b](bugs/bug-WEB-7b-gateway-calls-itself-down.md) | fixed | After a pause, a gateway's own page says that it is down | `TestOverviewCallsNoGatewayDownThatHasAnswered` |
| [WGR-1](bugs/bug-WGR-1-silent-survivor-hides-backlog.md) | fixed | While a re-creation's survivor is silent, `groups` lists too few pending messages and exits with 0 | `TestSurvivingMessagesReachNewReadersAndKeepTheirBrokerRunning` |
| [WGR-2](bugs/bug-WGR-2-token-file-ignored-silently.md) | fixed | A command silently ignores a `--token-file` of another subject | `TestRefusedTokenFileIsReportedOnce` |
| [WGR-3](bugs/bug-WGR-3-watchdog-without-path.md) | fixed | Without `PATH`, a command under `timeout` outlives a killed `sub` | `TestCommandEndsWithAKilledSub` |
| [WMQ-1](bugs/bug-WMQ-1-retained-follows-later-queued-messages.md) | fixed | A repeated SUBSCRIBE's retained message followed later queued messages | `TestRepeatedSubscribeSendsTheRetainedMessageBeforeLaterQueuedOnes` |
| [WMQ-2](bugs/bug-WMQ-2-replaced-qos0-repeated-as-retained.md) | fixed | A resume with a SUBSCRIBE repeated replaced QoS 0 messages as retained ones | `TestRepeatedSubscribeGetsNoReplacedQoS0MessageAsRetained`, `TestRepeatedSubscribeGetsEachArrivedQoS0MessageOfManyPagesOnce` |
| [WMQ-3](bugs/bug-WMQ-3-large-message-leaves-no-memory.md) | fixed | One large message closed clients whose wildcard backlog grew afterwards | `TestLargeTopicMessageLeavesMemoryForTheWildcards` |
| [WPA-1](bugs/bug-WPA-1-constant-delay-collapses-admission.md) | fixed | A long constant delay collapsed admission | `TestLongConstantDelayKeepsTheGoodput` |
| [WPA-1b](bugs/bug-WPA-1b-round-trip-above-the-producers-window.md) | open | A round trip above 1.5 s throttles the SDK | `TestRoundTripAboveTheProducersWindowKeepsTheGoodput` |
| [WPA-1c](bugs/bug-WPA-1c-varying-delay-passes-for-a-queue.md) | open | Gateways refuse publishes while a long round trip varies | `TestOnsetOfALongDelayKeepsTheGoodput` |
| [WPA-2](bugs/bug-WPA-2-congestion-alternates.md) | no bug | An overload with one slightly slower host alternates with "not congested" |  |
| [WPA-3](bugs/bug-WPA-3-onset-favors-a-gateway.md) | open | A gateway can take the others' share of an overload | `TestOnsetOfAnOverloadFavorsNoGateway` |
| [XCO-1](bugs/bug-XCO-1-snapshot-loop-in-a-recreated-shard.md) | fixed | An upgrade paused shards that had once been re-created | Deleted with the support for 8b2de0e |
| [XCO-2](bugs/bug-XCO-2-survivor-holds-the-reservation.md) | fixed | A survivor that waited to stop kept the other hosts from stopping | Deleted with the support for 8b2de0e |
| [XGR-1](bugs/bug-XGR-1-watchdog-searches-before-it-kills.md) | fixed | The handlers of a killed `sub` run for seconds beside the next member | `TestWatchdogKillsTheCommandBeforeItSearchesAllProcesses` |
| [XGR-2](bugs/bug-XGR-2-blocked-token-file-stops-a-failover.md) | fixed | A blocked read of `--token-file` stops a failover | `TestBlockedTokenFileDoesNotStopADial` |
| [XGR-3](bugs/bug-XGR-3-stalled-queues-fill-a-gateway.md) | fixed | Members with a slow gap notice fill their gateway | `TestStalledQueuesShareAPartOfTheGatewaysMemory` |
| [XGR-4](bugs/bug-XGR-4-exec-fails-under-a-low-file-limit.md) | fixed | `sub --exec` fails under a limit of 100 open files | `TestCommandRunsUnderALowLimitOfOpenFiles` |
| [XGR-5](bugs/bug-XGR-5-early-watchdogs-starve-the-others.md) | fixed | A few handlers of a killed `sub` still overlap the next member | `TestWatchdogSearchesOnlyAfterTheOthersHaveSignaled` |
| [XGR-5b](bugs/bug-XGR-5b-handover-races-with-the-kill.md) | fixed | The topics of a killed `sub` move before its handlers are killed | `TestConnectionOfAKilledMemberOutlastsItsHandler` |
| [XMQ-1](bugs/bug-XMQ-1-absent-session-drops-qos2.md) | fixed | An unconfirmed session lost the QoS 2 messages of its dead connection | `TestQoS2DeliveryConfirmsANewSession` |
| [XMQ-2](bugs/bug-XMQ-2-qos2-refresh-loops.md) | fixed | Paho repeated an expired QoS 2 token refresh on every connection | `TestQoS2TokenRefreshIsCompletedBeforeTheClose` |
| [XMQ-3](bugs/bug-XMQ-3-acknowledged-retained-lacks-dup.md) | fixed | A retained message that was repeated behind a QoS 2 delivery lacked the DUP flag | `TestRetainedMessageRepeatedBehindAnUnreleasedOneHasDUP` |
| [XMQ-4](bugs/bug-XMQ-4-final-save-of-a-moved-client.md) | fixed | A moved client's session was not saved after an outage | `TestFinalSaveOfAMovedClientFollowsTheIsolation` |
| [XMQ-5](bugs/bug-XMQ-5-resubscribe-drops-queued.md) | fixed | A repeated SUBSCRIBE dropped queued messages that had left the window | `TestRepeatedSubscribeKeepsQueuedMessagesThatHaveLeftTheWindow` |
| [XMQ-6](bugs/bug-XMQ-6-will-refused-at-the-share.md) | fixed | A subject at its share could not connect with a will | `TestSubjectAboveItsShareConnectsWithAWill` |
| [XMQ-7](bugs/bug-XMQ-7-own-retry-refused-and-stored.md) | fixed | A program's retry of a counter was refused, and its first copy stored | `TestRefusalOfACounterFencesItsFirstCopy` |
| [XMQ-7b](bugs/bug-XMQ-7b-retry-under-another-client-id.md) | documented | A refusal under another client ID does not fence the first copy | `TestRefusalFencesOnlyItsOwnClientID` |
| [XMQ-8](bugs/bug-XMQ-8-outage-drops-last-publish.md) | fixed | An outage dropped the unacknowledged publish before a DISCONNECT | `TestPublishBeforeADisconnectOutlastsAnOutage`, `TestPublishBeforeADisconnectIsRetriedForTwoMinutes`, `TestLatePublishDoesNotFollowTheNextConnection`, `TestRepetitionOfALateQoS2PublishIsStoredOnce` |
| [XMQ-8b](bugs/bug-XMQ-8b-long-outage-drops-last-publish.md) | documented | A long outage drops the unacknowledged publish before a DISCONNECT | `TestUnacknowledgedPublishIsDroppedAfterTheRetries` |
| [YCO-1](bugs/bug-YCO-1-dead-node-limits-capacity.md) | fixed | The last node of a failed host limited the cluster to its own memory | `TestAbsentBrokerSharesItsReplicasWithItsAbsentSiblings` |
| [YCO-2](bugs/bug-YCO-2-broken-link-overfills-a-small-host.md) | fixed | With one broken link to a small host, the others stored more than it could hold | `TestSmallHostWithOneBrokenLinkCanCatchUp` |
| [YCO-3](bugs/bug-YCO-3-purged-messages-during-an-outage.md) | fixed | Before a re-creation, a lagging replica served purged messages | `TestIsolatedReplicaServesNoPurgedMessage` |
| [YCO-3b](bugs/bug-YCO-3b-isolated-replica-misses-a-purge.md) | fixed | A replica that reached no member with a purge served the purged messages | `TestIsolatedReplicaServesNoPurgedMessage`, `TestLoneSurvivorAppliesAPurgeBeforeTheInheritance`, `TestPurgeHoldsWhenTheOnlySurvivorHasMissedIt` |
| [YCO-3c](bugs/bug-YCO-3c-replica-cut-off-from-the-catalog.md) | open | A replica that is cut off from its leader and the catalog can serve purged messages | `TestReplicaWithoutTheCatalogOrAPeerServesNoPurgedMessage` |
| [YMQ-1](bugs/bug-YMQ-1-waiting-publishes-block-wills.md) | fixed | Publishes that waited for a rate locked out connections with a will | `TestWaitingPublishesDoNotLockOutAConnectWithAWill` |
| [YMQ-2](bugs/bug-YMQ-2-closed-connections-fill-a-gateway.md) | fixed | The retried publishes of closed connections filled a gateway | `TestLatePublishesDoNotFillTheGateway` |
| [YMQ-3](bugs/bug-YMQ-3-retry-delays-the-session-end.md) | fixed | A retried publish delayed its session's end | `TestLatePublishDelaysNeitherTheSessionsEndNorARequestedWill` |
| [YMQ-4](bugs/bug-YMQ-4-wills-exceed-the-share.md) | fixed | A subject at its share filled the brokers through its wills | `TestWillsOfASubjectAboveItsShareDoNotFillTheBrokers` |
| [YMQ-5](bugs/bug-YMQ-5-backlog-on-another-gateway-blocks-wills.md) | fixed | A backlog on another gateway locked out connections with a will | `TestBacklogOnAnotherGatewayDoesNotLockOutAConnectWithAWill`, `TestJoiningGatewayIsNotChargedTwiceForItsOwnPublish` |
| [YMQ-6](bugs/bug-YMQ-6-repeated-subscribe-and-reconnect.md) | fixed | A reconnect dropped a repeated SUBSCRIBE's retained QoS 0 message | `TestRepeatedSubscribeGetsAnArrivedQoS0MessageOnceAcrossReconnects` |
| [YMQ-7](bugs/bug-YMQ-7-waiting-connections-starve-the-sdk.md) | fixed | A subject's throttled MQTT connections starved its SDK publishes | `TestWaitingConnectionsDoNotStarveTheSubjectsNativePublishes` |
| [YMQ-8](bugs/bug-YMQ-8-takeover-publishes-a-handshakes-will.md) | fixed | A takeover published the will of a connection without a CONNACK | `TestTakeoverDuringAHandshakePublishesNoWill` |
| [ZCO-1](bugs/bug-ZCO-1-purge-after-the-request.md) | fixed | A replica without a leader did not learn of a later purge | `TestIsolatedReplicaServesNoPurgedMessage` |
| [ZCO-2](bugs/bug-ZCO-2-previous-survivor-undoes-a-purge.md) | fixed | A lagging survivor of the previous release served purged messages | `TestLaggingSurvivorOfThePreviousReleaseServesNoPurgedMessage` |
| [ZCO-3](bugs/bug-ZCO-3-previous-survivor-ignores-rules.md) | fixed | A survivor of the previous release served messages for the whole window, whatever their rule | `TestSurvivorOfThePreviousReleaseFollowsARetentionRule` |
| [ZCO-3b](bugs/bug-ZCO-3b-previous-survivor-has-no-ages.md) | fixed | A survivor of the previous release serves some messages after their rule's time | `TestSurvivorOfThePreviousReleaseFollowsARetentionRule` |
| [ZCO-4](bugs/bug-ZCO-4-cross-signed-issuer-stops-a-node.md) | fixed | A node did not start with an expired cross-signed copy of its issuer | `TestServerCertificateWithAnUnneededIssuerIsLoaded` |
| [ZCO-5](bugs/bug-ZCO-5-stop-refused-beside-two-broken-links.md) | fixed | A stop was refused although a linked majority remained | `TestTwoBrokenLinksOfOneBrokerCountAsOneFailure` |
| [ZGR-1](bugs/bug-ZGR-1-slow-upload-passes-for-a-stall.md) | fixed | A slow upload passes for a stall | `TestSlowUploadIsNoStall` |
| [ZGR-2](bugs/bug-ZGR-2-refused-connections-starve-new-ones.md) | fixed | Refused SDK connections starved their subject's new connections | `TestRefusedConnectionsDoNotStarveANewOne` |
| [ZGR-3](bugs/bug-ZGR-3-signal-abandons-a-socket-reader.md) | fixed | After a signal, `sub` abandons a slow reader of a socket | `TestBatchWriterWaitsForASlowReaderOfASocket` |
| [ZGR-4](bugs/bug-ZGR-4-late-saves-idle-the-handler.md) | fixed | Late saves idle a handler | `TestLateAnswersIdleNoHandler` |
| [ZGR-5](bugs/bug-ZGR-5-busy-member-keeps-an-isolated-ingress.md) | fixed | A busy member never leaves an isolated ingress node | `TestRunningCallDoesNotKeepAnIsolatedIngress` |
| [ZGR-6](bugs/bug-ZGR-6-late-pong-passes-for-a-stall.md) | fixed | A pong that is read late passes for a stall | `TestStepOfTheClientsClockEstimateIsNoStall` |
| [ZGR-7](bugs/bug-ZGR-7-slow-provider-pauses-refreshing-clients.md) | fixed | A slow identity provider pauses every connection that refreshes | `TestSlowFetchDelaysOnlyWhatNeedsTheNewToken` |
| [ZGR-8](bugs/bug-ZGR-8-long-call-stops-finished-shards.md) | fixed | One long call stops the shards of its member's finished calls | `TestFinishedCallsDoNotWaitForALongOne` |
| [ZGR-9](bugs/bug-ZGR-9-paused-gateway-counts-a-crash.md) | fixed | A gateway that resumes takes a member's failover for a crash | `TestRunningCallKeepsItsShardThroughAFault` |
| [ZGR-10](bugs/bug-ZGR-10-backlogged-handler-has-publishes-refused.md) | fixed | A handler with a backlog has its own publishes refused | `TestHandlerWithABacklogPublishesEveryResult`, `TestPublishCallbacksAndCloseDoNotWaitForTheBacklogOfAHandler`, `TestManyHandlersWithLargeMessagesShareTheQueue` |
| [ZMQ-1](bugs/bug-ZMQ-1-ping-resets-a-closed-publisher.md) | fixed | An unsolicited PINGRESP reset a closed publisher | `TestThrottledConnectionGetsOneResponsePerPing` |
| [ZMQ-2](bugs/bug-ZMQ-2-unread-ping-resets-a-publisher.md) | fixed | An unread PINGRESP turned a normal close into a reset | `TestThrottledConnectionGetsOneResponsePerPing` |
| [ZMQ-3](bugs/bug-ZMQ-3-burst-of-wills-refused.md) | fixed | Simultaneous CONNECTs with a will were closed beside a backlog | `TestBurstOfConnectsWithAWillIsAdmittedBesideABacklog` |
| [ZMQ-4](bugs/bug-ZMQ-4-removed-subscription-withholds-messages.md) | fixed | A removed subscription's queued messages stayed in memory | `TestSubscriptionThatIsRemovedInItsBatchWithholdsNothing` |
| [ZMQ-5](bugs/bug-ZMQ-5-outage-drops-the-save-of-a-last-publish.md) | fixed | An outage dropped a persistent session's QoS 2 publish before a DISCONNECT | `TestQoS2PublishBeforeADisconnectOutlastsAnOutageOfItsSession` |
| [ZMQ-6](bugs/bug-ZMQ-6-forgotten-counter-is-refused.md) | fixed | A delivered publish got a definite refusal once its shard had forgotten the counter | `TestRepetitionOfAForgottenCounterGetsNoDefiniteRefusal` |
| [ZMQ-7](bugs/bug-ZMQ-7-forbidden-repetition-drops-its-receipt.md) | fixed | A forbidden MQTT 3.1.1 repetition dropped its receipt | `TestForbiddenRepetitionInVersion311KeepsItsReceipt` |
| [ZRE-1](bugs/bug-ZRE-1-retained-message-precedes-the-gap-notice.md) | documented | A resumed wildcard gets a retained message before the notice of an earlier gap | `TestGapNoticeFollowsTheRetainedMessages` |

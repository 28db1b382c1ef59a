# K58: two exemptions of the promise check had no second review

- **State:** fixed
- **Test:** `TestRepeatedPublishGetsItsOriginalPositionAfterTwoRecreations` in `internal/broker/topic`, and `TestRepeatedPubrelSucceeds` in `internal/gateway/mqtt`

From the project's earlier records. An independent model reviewer judged both from their [description](../promise-check.md#failures), since that checker's source was not kept.

| Exemption | Verdict |
|---|---|
| A topic with a duplicate beyond f is omitted | Not justified: it could hide a missing notice or a reused position. The duplicates were [K14](bug-K14-keys-lost-in-recreation.md). With that fix and no exemption, two runs of 35,000 publishes that killed two of three hosts had no violation |
| Code 0x92 beside 4feb343 | Justified then, as that release's valid answer. It is obsolete: 4feb343 cannot run beside this release |

The same reviewer read each existing test that had changed between 8b2de0e and 903dd86. No fault test had a looser limit, or another timing, workload or seed.
`make test` now allows a package 30 minutes instead of Go's 10, since the MQTT package takes 6 with the race detector.

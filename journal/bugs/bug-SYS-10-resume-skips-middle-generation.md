# SYS-10: a resume skipped the messages of a middle generation

- **State:** fixed
- **Test:** `TestResumeReadsTheArchiveOfEachLaterGeneration` in `internal/broker`
- **Change:** After several re-creations, a resume gets the surviving messages of each generation, with a notice between them. It needs no `finalize`.

Found by an independent model tester.

After two re-creations, a subscriber got a notice in place of 10 messages that the survivor held. A broker read only the cursor's own archive and then the current generation.

A fetch or a scan that accepts a loss now continues in the next archive with messages. Gateways already take the smallest loss that any replica offers. That they also ask the
survivors of earlier generations is [VCO-2](bug-VCO-2-earlier-survivor-leaves-the-route.md).

`second_recreation_skips_survivors.py` and its control exit with 0.

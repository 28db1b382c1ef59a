# ZCO-5: a stop was refused although a linked majority remained

- **State:** fixed
- **Test:** `TestTwoBrokenLinksOfOneBrokerCountAsOneFailure` in `internal/catalog/control`
- **Change:** None: no release had this bug.

Found by an independent model tester, against the fix of [ADM-6](bug-ADM-6-stop-beside-a-broken-link.md). The check kept members in their order, so one with two broken links could exclude two others.

It now leaves out the member with the most broken links first. `stop_beside_two_broken_links.py` and its control exit with 0.

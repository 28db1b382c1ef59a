# ADM-6: beside one broken link, the only host that reached both others was safe to stop

- **State:** fixed
- **Test:** `TestBrokenLinkBetweenFollowersCountsAsOneFailure` in `internal/catalog/control`
- **Change:** A broken link between two followers counts as one failure for `safe-to-stop`, SIGTERM and `status`, also while both are in sync with their leader.

Found by an independent model tester. The first upgraded host led all shards, so both ends of the link were in sync. After its restart, they could elect no leader.

**Fix.** The check of a stop counts only members with links to each other. A partitioned broker's replicas are not complete. Before `finalize`, the broker that asks repeats the check, since the catalog's leader can be of the previous release.

Both variants of `safe_stop_beside_broken_link.py` and the control exit with 0.

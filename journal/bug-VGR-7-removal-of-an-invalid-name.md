# VGR-7: a client cannot remove a retained message whose topic is no longer valid

- **State:** open
- **Test:** `TestRemovalPassesForANameThatIsNoLongerValid` in `client`
- **Known issue:** A retained message that 8b2de0e stored under a topic with U+0080 to U+009F or a noncharacter cannot be removed by an empty publish. An operator must purge it with a filter that matches it.

It was found by an independent model tester, after an upgrade.

**Cause.** The check of names from [STR-3](bug-STR-3-rejected-strings.md) also applies to removals.

No fix was tried. A removal is a message of its topic, so an exemption would let any client publish under such names again, unless the shard accepts it only where a retained message exists.

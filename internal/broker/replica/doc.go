// Package replica runs the group protocol: Raft in memory, with commit at the followers.
//
// The leader sends each entry down chains of followers, and each append names the members that
// already hold it. A follower that completes a majority with an entry of the current term knows that
// the entry is committed, so it applies it without a return trip to the leader. Chains only affect
// speed: every commit, at a follower or at the leader, counts members that stored the entry in its term.
// (At the leader, a learner's copy can stand in for that of a voter without memory: see vote_floor.go.)
// Deliveries wait for the first chain only, so the others get their entries in batches. Followers report
// with one frame per group, or with one for many groups (receipt.go).
//
// Safety rests on three obligations of the caller:
//   - A Group is created at most once for a wire.MemberID. Nothing is on disk, so a member that lost
//     its state must never vote again; its broker joins as a new member instead.
//   - A Link delivers frames in order, and HandlePeerDown reports every loss.
//   - Every founder of a generation gets the same founding configuration.
//
// A configuration takes effect when it is appended, governs its own entry, and reverts on
// truncation. Every member votes and may campaign whether or not it is a voter, counting the voters
// of its latest configuration; otherwise one crash during a change could block the group permanently.
//
// Heartbeats belong to links, so a settled group has no timer and sends nothing. The package is
// sans-I/O and deterministic, and runs on one goroutine.
package replica

// Package coordinator is the replicated state of the consumer groups that have their home on one shard: their members,
// the owner of each data shard, and the progress on it. It is a part of the shard's state machine, so its results
// depend only on the commands and their log times.
//
// A member is a worker. An attachment is one join of that worker through a gateway, which then sends its heartbeats.
// A member is in one of these states:
//
//	active      It gets an equal share of the shards. It may be without an attachment until its timeout.
//	leaving     It gets no shard, and its attachment releases those that it has.
//	announcing  It has no attachment and no shard, and exists only for its calls.
//
// A data shard has a target, which is the active member that should have it, and an owner:
//
//	free      It has no owner, since the group has no active member.
//	owned     The owner is the target.
//	revoked   The owner is another member, which is asked to release it.
//	borrowed  The owner is another member, which releases it after an attempt of a message that keeps failing.
//
// The invariants:
//
//  1. A shard changes its owner only by a release from the owner's current attachment, or when the owner has left, has
//     announced that it has no attachment, or has timed out. Each new owner or attachment gets a higher token.
//  2. Only the owner's current attachment changes a shard's progress, in the order of its sequence numbers. An
//     operator does so only while the group has no member.
//  3. A shard moves without waiting for calls. Its previous owner lists them, and the next is told of them until they
//     end. A command that ends a call also carries its result, which stays with the shard until an owner has included
//     it in the progress.
//  4. Each change that concerns a shard's owner gives the shard a new revision. So an attachment learns everything by
//     asking for the shards after the last revision that it knows, whichever answers were lost.
//  5. The shares of the active members differ by one shard at most, and a change of members moves no more than
//     that requires.
//  6. Members time out by the group's own clock, which stops unless commands arrive. So an outage of the home shard
//     removes no member. After a long one, the members get further time to find a gateway that has recovered.
//
// A Store retains no argument.
package coordinator

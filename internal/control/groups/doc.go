// Package groups decides which servers hold each group of blobs, and completes its epochs (rules B7 and D2 to D5).
//
// # Placing groups
//
// A server of average size holds about 30 open groups, and that count sets its share of new bytes. Groups use the same
// triples of servers as routes do. So as first placed they add no set of three failures that can lose data. Replacements
// and rebalance keep both to the triples in use where they can, and groups then add about 2% (journal/decisions/few-triples.md).
//
// The controller acts as follows:
//
//   - A server joins, or its disks change: Opens and closes groups until each server has its share. Only rebalance moves
//     groups that hold bytes.
//   - A group reaches 1/64 of a holder's space: Closes it and opens another. It may open again below seven eighths of
//     that.
//   - A closed group has been empty for grace: Deletes it, by rule D5.
//   - A server is draining, full for 4 s, or down for replace-after: Opens groups without it.
//   - A server that is in every open group is down for 2 s, or would stop all of them in an outage: Opens groups in fewer
//     zones. They get their zone back once it has a server with room.
//   - A holder is down, or is full and lacks pieces, for replace-after: Gives those slots to other servers, the most
//     endangered groups first.
//   - A group has held blobs for half of code-after: Widens it. Each row of three slots spans the zones, and is one of the
//     routes' triples.
//   - A wide group has another code than the cluster's: Closes it.
//   - A zone has no server for a shard, or has one again: Gives one of its servers a second slot, or takes that away
//     again.
//
// A server takes part in at most 8 moves of slots at once, and 4 for drain and rebalance. Groups of up to 16 MiB are not
// counted.
//
// No group is made for a server that has a closed one with room, or whose groups could already hold 1.5 times its space.
// That bounds their number.
//
// # Faults
//
// With more faults than rule B7 allows, reads, writes and repair go on. In a wide group, the slots that count are all that
// its faulty members have held since the last complete epoch. A member stops counting, in a new epoch, when all its disks
// are back, or it has finished an epoch with no other fault, or it was only given up and reports again. Lost records count
// in every group, and cannot come back.
//
// # Deleting a group
//
// Sealing (rule D5) begins an epoch, and each holder must say under that epoch that it has no piece. So a blob from a
// writer with an old config is either refused or seen. No other group gets its id. A salvaged group is never deleted.
//
// A server that was given up, or is restored from a backup, may still have a piece that a record names. It reports that, and
// the group is revived, closed and with the code of the piece, on the servers of an open group.
package groups

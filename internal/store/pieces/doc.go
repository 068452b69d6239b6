// Package pieces keeps the pieces of blobs that a server holds, on one or more disks. doc.go has the design.
//
// Nothing is shown before it is synced. Methods block, in the sense of package env, unless they say that they do not.
//
// # The files in DIR/pieces
//
// Pieces are written into free extents of big sparse files. Nothing is compacted, so each byte is written once.
//
//   - data-N: Sparse files of up to 8 TiB. The first begins with the label and a log of up to 16 MiB.
//   - index/: Pebble. It has no names of files.
//   - label: A second copy of the label: the disk's salt and layout.
//   - mounts.json: Where the server's other disks were mounted.
//   - ballast: Empty space, which is given up when the device refuses the log or the index.
//   - unerased: The free pages that may still have old bytes, as listed by a run that stopped in good order.
//   - rebuild: Present while the index is damaged.
//
// # Writing and freeing
//
// Each batch of changes adds a one-page frame to the log. Log and pieces share a file, so one sync covers both. A start
// replays the frames since the index's last flush, and checks the pieces of the last one, which a power loss may have
// torn. A filter of the latest arrivals proves most pieces new, so a put needs no lookup. The drop of a piece that is
// not held needs no frame. While uploads keep coming, a few shards and drops wait up to 50 ms to share the next one's sync.
//
// A piece takes whole pages of 4 KiB, in one extent or two. Padding can exceed 15% below 27 KiB. A dropped piece's extents
// are reused once the drop is durable and its readers have gone. The index has a bitmap of the used pages. Memory keeps
// about 7 MB of free extents for each disk, and is refilled from there. Free pages are punched, which erases them and
// returns them to the file system:
//
//   - all of them after a crash, which takes minutes on a full disk, and once any has been free for half of
//     erase-within;
//   - the smallest, while over 32,768 extents wait to be overwritten;
//   - the largest, while the files take more than 1.1 times the pieces' bytes plus 32 MiB;
//   - at once, while the disk is nearly full.
//
// On btrfs each piece is given an extent of its own, since btrfs frees only whole extents. Where holes cannot be punched,
// free pages are overwritten with zeros.
//
// # Reading
//
// All writes go through the page cache, and so do reads while they mostly hit it. Each disk samples that, for copies,
// shards and background work apart. A kind of read that mostly misses goes straight to the device, unless a put is queued.
//
// A client's read runs in its caller's task, and a disk that hangs keeps those that have turns (turns.go). Every other read
// has a task of its own, and its caller leaves after 5 s. Each group's last 64 arrivals are listed from memory.
//
// # Faults
//
//   - Too much waits for a turn at a disk, or a call to it takes over 5 s: New calls fail as busy.
//   - A failed write or sync, a call that takes a minute, or a damaged index: The disk is out of use until the next start.
//     Its groups get new epochs.
//   - A data file is gone, shorter than it was, or shows neither its label nor its last frame: The same. A probe looks
//     every 2 s, and syncs a page if the disk is idle.
//   - A piece fails its checksums: It is discarded, and listed as lost.
//   - The device fails to read a piece: It is kept, and listed as unreadable. If that is the end of the log, or comes while
//     the index is rebuilt, the disk is out of use until the next start.
//   - A start finds a file shorter than the log says (length.go): The index is rebuilt, and the disk's history ends, so
//     its groups count as lost.
//   - A write, a sync or the index is refused for room: The puts under way fail as full. Everything else is written again
//     once there is room.
//   - A damaged, missing or stale index at a start: It is rebuilt from the pieces' headers. Dropped pieces that were not
//     yet erased come back as garbage. The disk keeps its history if it passes the checks of history.go.
//   - The machine has seen the disk go further: Its history ends, so its groups count as lost.
//   - Both copies of the label are damaged, or the device has no room at all: The disk is left untouched, and out of use.
//
// # Format
//
// The label, each frame and each piece's header begin a page:
//
//	magic (4 bytes) | format u16 | length u16 | check u64 | body
//
// check is the XXH64 of the page's number and the other fields, seeded with the disk's salt, or 0 for the label. The salt
// never leaves the disk, so a file's bytes cannot pass for a header. A header gives the piece's id (group 3 bytes, era 5,
// random 8), key, size, sums and extents, and its bytes follow. Bodies and rows are MessagePack, defined in rows.go and
// keys.go.
//
// # A group on several disks
//
// A group is an ordered list of parts, at most one on each disk. It has more than one after its disk has filled up, while
// it moves, and when a failed disk has come back.
//
//   - Only the last part, the home, takes pieces. A piece leaves another part only once the home has synced it. Reads go
//     through the parts in order, so they meet a piece that is moving.
//   - The parts' arrivals, one part after another, are the log that other holders follow. A piece that moves arrives
//     again. A position carries its part's random mask, which changes whenever the parts before it do. The follower then
//     starts again from zero.
//   - Every part stores the group's layout: the order, the masks, and how far each part had got. It is synced before a new
//     home takes a piece, and before a part gives one up. A start takes the newest layout. If a part that it names is
//     missing or has gone back, the group is lost. A part that it does not name goes first, and is shown at once.
//
// Once StartMover allows it, one task moves one group at a time, in batches of up to 8 MiB, and rests for as long as it
// works. It first empties disks that are retiring, then gathers groups that are spread, and then evens the disks out.
//
// The disks are even once they are equally full within 5%. While others have room, the first keeps 1/20 free, and as much
// again as the records take. Directories on one file system count it once. A disk that refuses a write though it shows
// room, as under a quota, counts as full for 5 s.
package pieces

// Package records is one server's durable state: records with their inline bodies, a change log and a few named values.
//
// Everything that a read shows has been synced. Batches take effect whole, in the order of their Submit calls.
//
// A write is appended to one of two logs, the lanes, then synced, and only then applied to the index. The lanes are
// the only write-ahead log: the index records how far it has applied each, and Open replays the rest. Bodies stay
// where they were appended until compaction moves them. doc.go has the formats.
//
// # The files in DIR/store
//
//   - journal-N.seg: Batches of records, fences and config, with bodies of up to 16 KiB.
//   - moved-N.seg: Bodies that compaction kept, and repaired ones.
//   - blobs-N.seg: Bytes from format 1 that have yet to be migrated.
//   - index/: Pebble.
//   - ballast: 16 MiB that is given up if something else fills the device.
//   - corrupt: Present if a running server found the index damaged.
//
// # Writing
//
// The journal and the moved segments are two lanes, so that records do not queue behind compaction. Writes are appended to
// a lane in batches, synced, and then applied to the index. The index is flushed within 30 s, and a restart replays the
// rest. So a restart's time follows the recent writes, and not the number of files.
//
// The change log keeps an hour of changes, and no more than there are files, or 262,144. A peer that is further behind
// is shown the rows that have changed since. The store remembers its last 16,384 starts, which tells a restarted disk from an old copy of
// it.
//
// Compaction runs while the segments hold over 1.32 times their live bytes, or the disk is nearly full. It picks the
// segment with the most garbage for its cost.
//
// Erasing is a pass about every 5 hours, if anything was dropped. It trims the change log, overwrites dead frames with
// zeros, and has Pebble rewrite the tables that changed.
//
// # Faults
//
//   - Power loss: The unsynced end of each lane is cut. Bytes that were never synced may hold anything, and are never damage.
//   - A failed write or sync: The server exits. It never retries.
//   - A damaged index, a missing segment, or a bad frame among those to replay: The store is set aside.
//   - Free space is below the reserve: New files are refused. Other work may use the reserve, but for compaction's
//     room (lastroom.go). Write-backs and handovers may use most of that too.
//   - Something else takes that too: The ballast is deleted. After that, reads go on and writes wait.
//
// Damage to a lane's last batch looks like a torn write, until the lane writes another frame 200 ms later. The result is a
// disk that was rolled back a little, which rule 8 handles. The scrubber does not read the index, but Pebble checks each
// block that it reads.
//
// # Format
//
//	segment header  "BATONLOG" | format u32 | salt u64 | checksum of the file's name and the above
//	frame           check u32 | group u32 | meta length u32 | data length u32 | meta checksum | data checksum | meta | data
//
// Numbers are little-endian, and checksums are CRC-32C. check is the low half of the XXH64 of the salt, the frame's offset
// and the rest of its header. group is the offset at which the frame's batch starts, and proves that all before it was
// synced. A data length of 2³²−1 ends a segment and promises the next. An erased frame keeps only its header. Meta and
// rows are MessagePack, defined in rows.go and keys.go.
//
// # Room
//
// Small files are refused once less than 1/32 of the disk is free, from 32 MiB to 2 GiB. Lack of descriptors, memory,
// permission or space is never taken for damage.
//
// A server's format is the name of an empty file in index/.
package records

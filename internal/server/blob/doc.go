// Package blob stores and reads files' bytes in groups of servers that have nothing to do with routes (rules B1 to B4).
// It knows of no record. Package holder is the other end.
//
// # Writing and reading
//
// A writer compares two random open groups. For a file of one blob, the first is one whose copies it holds, which saves a
// third of the traffic. The other wins if it has fewer unfit holders, is over twice as quick, or has an eighth more room.
// While the best has an unfit or slow holder, the writer looks at more.
//
// A holder is unfit if it is down or full, failed its last call, has been silent for 1 s, or is about to be redeployed. A blob
// whose third copy fails before a record names it starts again in a fit group. So only the first few that meet a silent
// holder start with two copies.
//
// If a gateway has pushed a blob to its holders, the writer sends them orders in place of the bytes (pushed.go).
// Package pushes keeps those at the holder.
//
// The server that takes an upload makes a CRC-32C for each 32 KiB, bound to the blob's id and size and the block's number.
// The sums travel and are stored with the bytes, and every server that handles them checks them. An upload holds four
// blobs in memory, and a download reads three ahead. Every request for a file carries its list of blobs, which has 5,120
// entries at 5 GiB.
//
// No record says whether a blob is coded. A reader guesses by its age, and a wrong guess costs one round trip and corrects
// the next for that group. A range comes straight from the data shards that it lies in. For a whole blob, or if one of
// those holders is slow, the reader takes any k whole shards, and holds what it decodes against the uploader's checksums.
// A holder that has not answered after 10 ms, or longer if that is usual, is joined by another. The third recent read
// of a range of one coded blob takes all of it, for the cache. Package reader does all that, also for a gateway, which
// gets passes in place of whole blobs (passes.go).
//
// The cache has one entry for each place in a file, so a new version replaces the old. A holder also keeps there each copy
// under 1 MiB that it has just stored.
//
// # Eras
//
// The controller closes an era grace and 3 s after it ends, unless a server still has an upload from it. An upload holds
// an era open for about a day at most.
package blob

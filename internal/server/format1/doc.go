// Package format1 reads the bytes that format 1 kept on each route's owners, and migrates them into groups.
// A server enters it in three places: at boot, to answer FetchOld and DropOld, and, only in a cluster that has used
// format 1, through a Reader.
// The chunks lie in the record store's own segments, so their rows are kept there, in oldchunks.go.
//
// Old bytes never move. Each server walks the keys of which it has chunks, commits the same value again with new blobs,
// and then has the chunks dropped everywhere. It keeps no state but the chunks, so it may be killed at any point.
// doc.go has the argument for its safety.
//
// # The migration
//
// Format 1 kept a file's bytes in chunks on its route's owners. The upgrade moves them into groups. For each key of which
// it has chunks, a server:
//
//  1. reads the confirmed record, checks the old bytes against the ETag, and stores them as new blobs;
//  2. runs a conditional round under a window fixed after the upgrade, and commits the winner again. The record names the
//     new blobs only if the winner is still the value that was copied;
//  3. tells the old owners to drop the key's chunks, once a record that names none is confirmed under such a window.
//
// That record is above every version that format 1 chose, so no record that can still win names a dropped chunk. A
// confirmed record from format 1 proves nothing, since a higher one may lie on a single owner. So even a key with only
// garbage gets a round. If two servers migrate one file, the loser's blobs are garbage. A download that finds its chunk
// gone reads the record again, and goes on from the new blobs.
//
// A redeploy's batch has at most one server that has yet to migrate. With no room for new copies, a server frees only the
// bytes of deleted files, and goes on once that has made room. If it dies, the others migrate its files. If one of them
// has lost its disk too, that takes a salvage.
package format1

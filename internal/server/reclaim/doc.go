// Package reclaim deletes what no request can need any more. Every decision that a blob is dead is in verdict.go.
//
// Blobs go by notes. An owner writes one when a record with blobs is displaced (rule B4), and the sweep writes one when it
// cannot find a piece live (rule B5, sweep.go). Once a note has waited out grace, its key's owners are asked about it
// (inspect.go), and the members of the groups are told to drop what is dead (release.go).
//
// Tombstones, promises and the parts of ended uploads are records (records.go).
//
// # Freeing blobs
//
//   - Notes: When an owner replaces a record, it notes the old blobs in the same step. Notes outlive handovers, and a
//     server that is drained passes them on.
//   - Releases: After grace, each owner tells the holders to drop the noted blobs. A note stays until every member has
//     answered. While notes keep coming they gather for up to 4 s more, and each server gets one message for all of them.
//   - Room: The wait is 2 s, and nothing gathers, unless the controller says that every server has a fifth of its room to spare. A blob that no
//     group has room for waits while any server has notes to act on.
//   - The first sweep: Each holder tests each piece once, when its era has closed, at up to 5,000 a second, or 25,000
//     if it falls behind. An ordinary query finds most of them live, and only the rest take B5's test. This frees what failed writes left. It starts again
//     on a disk that was away or has gone back.
//   - The slow sweep: Each holder also goes round all its pieces, 100 a second or as many as it takes to get round in
//     five days, and keeps its place across restarts. This frees what lost notes left. It too leaves a note if only B5's test is missing.
//   - Holds: A download of several blobs tells the key's owners twice a second, and nothing that it holds is dropped. A
//     hold lapses after 10 s. Once its bucket is deleted it tells every server, and they wait 2 s to hear of that, and
//     as long again after a pause. They also ask the blobs' holders, which a download cannot do without.
//
// # Erasing in time
//
// Each step has a share of erase-within:
//
//   - An eighth, to delete the parts of a multipart file. By default that takes 10 minutes.
//   - A quarter, for the route to get a new complete window, and former owners to drop their records (1 hour).
//   - An eighth, to drop the tombstones and blobs (10 minutes).
//   - A half, for each store to overwrite or punch out what it has dropped. It starts halfway through (6 hours).
//
// A loan never completes. So one that outlasts an eighth of erase-within is renewed as an ordinary window, and the lender
// copies the records again before the hand-back.
//
// Two waits do not shrink with erase-within: a blob is kept for 2 s, and no floor rises in the 3 s before a move.
package reclaim

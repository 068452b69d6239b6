// Package object has buckets, and files as users see them: their bytes and their record together.
//
// # Lost files
//
// Rule D6 says when a blob is lost. A blob of a deleted group, a chunk from format 1 that every old holder lacks, and a
// part whose record is gone count in the same way. Nothing is deleted on this verdict.
//
// Shards are asked for after copies, so a blob that is coded meanwhile is still found. A read applies the rule once every
// member has answered and it lacks enough pieces. The verdict is then written as a flag on the file's record, by a round
// that keeps its value and origin. So it moves with the route, and ends when the file is replaced. Owners report a count
// for each route, and the config holds nothing of it. A read of a flagged file asks the members once before it sends
// anything. A read or an audit that finds every blob clears the flag.
//
// An audit gives each route to one of its owners. That server lists its routes 512 files at a time, and asks each member
// about all the page's blobs in one message. A holder that lacks a piece which the others can supply is told to get it.
// Pages keep no state, so another server takes over from one that fails. They rest as background work does.
package object

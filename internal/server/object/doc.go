package object

// # Multipart uploads
//
// Multipart uploads and their parts are ordinary records, under internal names that hash as their file does. Complete
// claims the upload by a conditional write, and writes a record that points at the parts. Parts are deleted once the
// upload has ended and a confirmed read of the file does not name them. Any call on the upload settles a claim that is
// 5 s old, and so does Tidy: it fences the claim, reads the file, and opens the upload again only if no file can have been made.
//
// # Quotas
//
// Quotas go by the owners' counts. A write that its server's share of 1% of the quota does not cover leaves a claim with
// two owners, and learns the others' claims. A record is sent only while its claim holds. A claim lapses after 3 s unless
// renewed, and keeps its room until a keeper has committed its key again, which shuts out a record that is still on its way.
// A count is raised by the recent commits that other owners have taken and its own server has not.
// A split bucket is counted route by route, or from shares of its owners' totals until they have scanned it.
//
// # Revoked keys
//
// A server honours a key only if it has compared its config with another server's in the last 2 s. So one that was paused
// or cut off learns of a revocation before it answers. Servers that are cut off together would confirm each other, so it must
// also have heard from the controller, or from most servers, in the last 20 s. Every change checks this again at the gate.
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

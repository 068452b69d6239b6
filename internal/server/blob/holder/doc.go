// Package holder is a server's part in the groups that keep blobs. It stores, serves and drops pieces (rules B1, B3
// and B4), gets those that it lacks (B6), finishes epochs (B7), turns old copies into shards (B8), and drops what it no
// longer needs (B9). It tells the controller of every disk that it loses, and of every one that comes back (D2 to D4).
//
// Each holder follows the order in which pieces arrived at every other member, with a cursor. One invariant makes that
// a comparison. Take a piece that a member had at the cursor, and still has. Each piece that it may call for here is synced,
// or is dead, or is in the piece store's list of lost pieces, or was not called for by the answers of all the members.
//
// docs/internals/bytes.md has the rules, and follows a lost disk from start to end. Three types have a lock each:
//
//   - Holder answers under the groups' epochs, follows the other members, and codes.
//   - depot reads, stores and drops this server's pieces.
//   - repairer gets the pieces that this server lacks.
//
// A courier makes their calls to other members, and plan says what the answers call for. Neither has any state.
//
// # Coding
//
// A wide group has a slot for each shard of a k+m Reed-Solomon code. A shard is a piece like any other, whose id is its
// blob's with the shard's number in it. stripe has the format. A blob keeps its copies unless it is larger than
// code-above, and shards save a tenth of its pages.
//
// One of a group's three holders of copies is its coder. It goes through its copies in their order of arrival, while the
// group is complete and every holder answers. It takes them in batches of up to 1 MiB of shards for each holder:
//
//  1. It makes each blob's shards, and decodes them through every parity shard back to the uploader's checksums.
//  2. It sends each slot its shards in one message. A holder answers for each shard, under the epoch, once it has
//     synced those very bytes. It replaces any others.
//  3. It tells the three to drop the copies of those blobs for which all have.
//
// A coder that has caught up lets copies gather for an eighth of code-after, up to 30 s. It waits for a holder that is slow, and rests only after
// a call has failed. It passes over a copy that it cannot read, and goes back once that may have changed.
//
// Another of the three does the job if a copy is still there 10 s later than that, and the coder says that it will
// not, or has coded nothing for a minute. A server checks the library against known answers at every start.
//
// # Repair
//
// A store keeps each group's pieces in order of arrival. A holder has a cursor into that order for each other member, and
// moves it past a piece only once it has what that calls for. Cursors are stored with the pieces, so they are lost or
// rolled back with them. They start again when the holder's slots change.
//
//   - Twice a second, a server sends the other holders the ids of its new copies, and about every 10 s those of its new
//     shards, in one message for all groups. A holder that has them moves its cursor, and asks nothing. After a gap in the
//     news, or more than a page of it, it compares. An idle group costs no message.
//   - A holder fetches no piece that is under 0.5 s old, since the writer's third copy is usually on its way.
//   - Whatever the reason why it lacks a piece, it asks all members what they have of the blob (a survey). It then
//     fetches the piece, or has it rebuilt from a copy or k shards. If the answers are too few while a member is away,
//     it lists the piece as lost and goes on.
//   - If the members show a piece and cannot supply it, the cursor stays. The holder repairs later pages all the same,
//     and asks for up to 512 such pieces again with each. If there were more, it then starts from the cursor again.
//   - Pieces travel in batches of 256 KiB. The batches of all groups wait in the pacer's queue, those whose blobs
//     can lose least first, and give way to requests.
//   - Of the members that have a piece, those that have lately answered slowly are asked last.
//   - The members take turns to rebuild a batch, so a holder receives only its own shards. It decodes for itself if the
//     member fails or is too busy.
//   - If a member lacks a piece that it listed, all members are read to the end again, since the piece may have moved
//     between two answers.
//   - A damaged piece is fetched or rebuilt. If the members cannot supply it, the server logs a warning and forgets it.
//   - A piece that the device fails to read stays, counts as missing, and is replaced once the members have supplied it.
//   - Drops are remembered for a while, so that a late copy does not bring a dead blob back. One that returns all the same
//     is only garbage. A drop that is repeated writes nothing.
//
// Fetches that were queued for a disk when it began to hang keep their memory, so repair onto other disks can pause for up
// to a minute.
//
// # Disks that go and come back
//
// The inventory (rule D2) is kept with the records, and has each disk's groups and how far its log has come. Until the
// epoch that shows a loss completes, the group is never taken for empty. A group's first piece on a server waits for the
// inventory to be synced. Otherwise the inventory lags by up to a second.
//
// No group moves between the disks until this boot has stored its inventory.
//
// A piece that no slot of this server calls for is dropped only once the holders have it, or its blob is proven dead (rule D4).
// One that a record names is handed back, and the controller revives its group if that has been deleted. Few pieces need more than
// one question to the holders for each page. The rest cost a read of their header and a question to the owners of their key.
package holder

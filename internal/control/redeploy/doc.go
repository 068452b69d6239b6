// Package redeploy decides when a server may be restarted: once its routes are lent out, and its groups can spare it.
//
// # What happens to each batch
//
// A batch is up to a tenth of the servers, no two of which share a route or a group's copies. It leaves each coded blob a
// shard to spare. It is stopped only when every promise holds without it, even with one more fault.
//
//  1. Lend. The batch is resting, so package routes gives it stand-ins, as it does a silent server.
//  2. Excuse. Writers choose groups without the batch. It keeps its slots, and still serves reads.
//  3. Prove. Redeploy waits until no request asks the batch, two other servers have each of its records and pieces, and
//     earlier batches have caught up. Nor may it have what are perhaps the last strays, or bytes in format 1. Meanwhile it says what is lacking.
//  4. Restart. The command runs, and redeploy waits for a new boot.
//  5. Hand back. Each server copies what changed while it was away.
//
// No old blob moves, and a borrower normally takes only the records written during the loan. Moves of a lent server's
// routes wait for the hand-back. Between batches, redeploy waits until any server that is down has stand-ins, and for
// the end of a move --for that involves the next batch. If a batch's groups need a server that is down, that server is
// replaced after core.RedeployPatience.
//
// While a zone's only server restarts, new files get their three copies in the other two zones. One copy moves back
// afterwards. A move or a drain that needs a resting server to keep a zone waits for it.
//
// # Interruptions
//
//   - Ctrl-C or kill -9: Commands that are running are left to finish. The next redeploy takes over after 5 s, and repeats
//     the command only for a server that has not booted 10 s later.
//   - The command failed: Redeploy fails once the batch has ended. That server's routes stay lent, and the next redeploy
//     starts with it.
//   - Another redeploy is running: This one is refused, and names the other.
//   - Nobody resumes it: Its servers stop resting after replace-after, or a minute if that is longer. Only then can a
//     stopped server be replaced.
//   - A server never comes back: Run baton redeploy --abort. The server is replaced like any dead one.
package redeploy

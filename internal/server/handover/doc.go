// Package handover moves records to where the config says that they belong:
// pre-copy, the pull at a boundary or a restart (rule 5), repair (rule 6), and finishing a window.
//
// All four are one mechanism. Each route gives this server an assignment, and each assignment names the servers whose change logs
// it follows. One task for each of those servers scans for all its routes at once, pulls first.
// It leaves the routes that have many pages to go to a second task, so that a large move holds up no other route.
//
// # Storms
//
// A boundary is one config change, however many routes it has. Each server scans each peer for many routes at once, and
// fences share an fsync. A scan gets keys and ballots first. The reader fetches what it lacks, syncs it, and only then
// moves its cursor.
//
// A split's halves inherit the chain of windows, and each server's fence, mark and cursors, so it copies nothing. A pull
// that a later window overtakes is redirected, and the later pull covers both. An owner reads a planned owner's log only
// to have a cursor in it.
//
// # Long absences
//
// A change log keeps an hour, and longer while an owner is away, but never more changes than its server has files. An owner
// whose cursor it no longer reaches has its routes read whole, and is shown only the rows that have changed since.
// So the work of catching up grows with the changes that were missed.
//
// # Short loans
//
// A lone stand-in, or the single borrower in a loan with under a minute left, does not pull: the other owners settle the
// window. It pulls after all if it has restarted since it last had the route, or if the window is renewed as no loan.
//
// # Full owners
//
// Full owners must still serve in quorums. So a full server keeps a small file's record without the body, once two others
// have shown that body, and borrows it when asked. A missing body keeps the window from completing.
//
// # A rolled-back disk
//
// A rolled-back disk does not drop records for a floor that was fixed before its loss. It takes no part in that route
// until a quorum of the settled window's owners have been heard from, and still count. If a salvage finds no survivor, it
// gives the route to the servers with the newest such records. They take them up, and forget no tombstone until that
// window completes.
//
// # Salvage
//
// Salvage is the one change to a fixed window. It lowers that window's quorum, and requests then ask every window back to
// the last that all three owners pulled.
package handover

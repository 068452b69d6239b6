# Listing: one request for each server, and hidden tombstones

Two ordinary uses made listings slow. The figures are from one run each of `go test -v -run - -bench Listing -benchtime 5x -timeout 30m ./test`, with six servers on
a 32-vCPU AMD EPYC VM that other work kept overloaded. For "before", copy `test/listingcost_test.go` to commit 7d35a80. The load varied, so only large gaps mean anything.

| | Before | After |
|---|---|---|
| A page with `delimiter=/` of 100,000 files, 1 route | 4.8 ms | 12 ms (7.0 in another run) |
| 64 routes | 700 ms | 23 ms |
| 256 routes | 3,100 ms | 19 ms |
| `max-keys=1` past 999,000 deleted files, the first time | 7.7 s | 2.3 s |
| The same, afterwards | 7.8 s | 2.6 ms |
| The listings while 30,000 files are listed and deleted | 1.9 s of 6.0 | 1.3 s of 9.1 |
| The same for 300,000 | 286 s of 322 | 5.1 s of 63 |

With less load and `-benchtime 500x`, the page took 5.2, 6.4 and 6.6 ms. The old code, run beside it, took 4.6 ms with one route.

## Routes
A store keeps a bucket in order of name, whatever the route. So an answer for one route stepped over the entries of all the server's other routes, and with a delimiter each
route was asked for a whole page. The cost grew with the square of the routes. Now one request names all of a server's routes and gets a verdict for each.
It has two limits: the server's share of the files, and the whole page for folders, since any server may have to show every folder.
An answer reads at most 8,192 rows, and the coordinator checks between answers that its client is still there.

## Tombstones
There are two questions: how an owner gets past them without reading, and when the coordinator may do without them.

| Getting past | Why not, or why |
|---|---|
| A second table of live names | Every write pays a row, old stores must build it, and Pebble still steps over its own deleted rows until it compacts them. Not built. |
| An early renewal, so that the floor rises | It needs the control plane and all three owners, then `grace`, and leaves Pebble's deleted rows too. Not built. |
| Remember in memory the ranges in which nothing is live (chosen) | The first listing reads a run, and the rest seek past it. A write only cuts its name out. Nothing is stored, so old stores need nothing. |

Pebble does not show its deleted rows, so a step that takes over 1 ms counts as a run too. A wrong guess there costs one seek.

**Our first plan was unsafe.** It was to let two owners hide tombstones, and to read by key any file that only one of them shows. But take a file on owners A and C,
which B missed, and a delete that has reached only A. Neither A nor B shows anything, so the listing says that the file is gone. A later read of B and C brings it back.
Showing the tombstone is what had made the listing write it back. `TestAListingTrustsNoTombstoneThatOneOwnerHides` plays this, and catches the mutant that trusts two owners.

| Doing without | Why not, or why |
|---|---|
| Compare hashes of the hidden runs | Servers hold different routes, and forget at different times, so their runs never line up. Not built. |
| Hide what a peer's cursor shows it to have merged | It would work with an owner down. But a cursor in a planned owner's log stands for no merge, and one owner would show what the other hides. Not built. |
| Hear every owner (chosen) | If none has a file, both that held it have something later, so every quorum does. Only pages that meet a long run pay for the third answer. |

A second trap is a handover. Two new owners can show a file that they copied ahead while the old ones hide its delete. So where anything is hidden, those that show a file must
by themselves be a quorum of every window consulted. Otherwise it is read by its key.

The price is that a listing falls back on every tombstone while an owner is down, and is then as slow as before. The cursors are the way to mend that, if it matters.

## A mistake in the simulator
To make a listing meet a split, it first began one for every route that split. In one seed splits piled up to hundreds of routes, and the history checker could not decide
so many overlapping reads of one key. It now begins one for each bucket, and about one seed in seven has a listing that meets a split.

# Erasing a deleted file within a stated time

Figures are from a 32-vCPU AMD EPYC VM with one virtio disk, shared with other work, one run each. The commands are in [the past runs](../runs/runs-of-single-parts.md#erasing).

## The problem
Deleting only made garbage, and garbage went when there was enough of it. Reading every path by which a name or a body reaches a disk gave this list, none of it bounded in time:

| Where | Why it stayed |
|---|---|
| Segments | Compaction starts at 1.32 times the live bytes, and never takes a segment that is over 95% live or still open. |
| Pebble's tables | A deletion is itself a row with the name in it. It vanishes only when it is rewritten at the bottom level. |
| Pebble's manifests | They list the first and last key of every table that there has been. A new one starts at 128 MB, and the one before it is kept. |
| The change log | Its newest tick is never trimmed. |
| Tombstones | They wait for a floor, and no floor rises during a loan or while a plan is overdue. |
| The scrubber's cursor, and that of a whole read of a route | Each is a name. |
| Spool slots, and a damaged store | Nothing ever overwrote them. |

## Segments
| Option | 500 of 500,000 files of 4 KiB deleted | |
|---|---|---|
| Compact every segment that has garbage | 29.6 s, 2,437 MB written | Ten lines. But scattered deletes touch every segment, so each pass rewrites every small file. |
| Read every such segment, and zero the dead frames in place | 8.7 s, 96 MB | One lookup for each live file, in every pass |
| **Do that once, and from then on list each body that dies** | 1.2 s, 93 MB | Chosen. Most of what it writes is the index, of 52 MB. |
| Encrypt each body, and drop its key (reasoned about) | | The key is in the index, which needs purging anyway, and it does nothing for names. |

The list costs an index row for each death, but only in a segment that a pass has swept. Files that are overwritten young pay nothing.
A frame keeps its header, so a reader can pass over it. A row points at a body and not at its frame, and format 1 has no room for more, so the eraser searches backwards for a header that fits.
A handover's batch has many files in one frame. The sweep moves its live bodies out, which writes them a second time, once.

Changing a synced file in place is safe only where no replay will read. The pass therefore flushes the index first. With that flush taken out, `TestCrashAtEverySyncWhileErasing` fails.

## Pebble
*Wrong guess: one `Compact` over the whole range is enough.* A table that overlaps nothing is moved to the bottom as it is, deletions and all, and Pebble rewrites it only if they are
a good part of it. `TestPurgeRemovesALoneDeletion` shows that case. `Purge` finds such tables by their properties, and drops a range-key deletion on each, which changes no row and forces a rewrite.
It compacts at one key at a time. That bounds the room that it needs, lets it rest and stop, and leaves untouched tables alone: in 30 million rows, one delete cost 0.4 s and 17 MB, and 300,000 cost 41 s and 3.7 GB.

Pebble has no call that starts a new manifest. Reopening does, but would stall every request. With the size limit at 1 byte, it starts one whenever the old one lists more changes than there are tables,
so `Purge` flushes until that happens, and removes the older ones itself.

Hashing names in the index would keep them out of all this, and would end ordered listing.

## The change log
A pass that trimmed the whole log would send every follower into a whole read of its routes. So a pass keeps the log's end, counts what was dropped in that span as not yet erased, and another follows.

## Tombstones and loans
A tombstone that went by a timer could bring a file back, so that rule is untouched, and floors are made to rise instead.

- *State long loans as a limit.* But `move --for 48h` is an ordinary order, and would break the promise with no fault anywhere.
- *Let a loan complete while the lender keeps its records* (reasoned about). The lender could then hold a value whose tombstone is forgotten, which is the very thing that rule 7 forbids.
- **Renew an old loan as an ordinary window.** It needs no new state: to the protocol it is a move, with a move back planned. The lender copies the records again, which is cheap now that bytes are not on routes.

With an owner down nothing safe can be done. The tombstones stay, and `status` says so.

A note on a replaced blob has its file's name too. If the tombstone is forgotten first, only the sweep's test can settle the note, and that needs a floor that is still the open window.
With `erase-within=16s` a window lasts 2 s. On a machine with a load average over 400, the redeploy test then found large files' names in the index past the deadline, in five runs of five, while all bytes had gone.
It passed in the next four, as the load fell. Starved sweeps are the likely cause, from reading the code. `status` counts a server with an old note as late.

## Which setting gives way
Refusing a `grace` longer than its share would make `--set erase-within=10s` fail with every default, and a warning would leave the promise broken. Safety depends on neither `grace` nor `renew-every`, so both are capped.

## Testing a negative
A search for a whole name proves little, since Pebble shares prefixes and compresses blocks. Names and contents are random, any 8-byte fragment counts as a find, and each test must find
the deleted files before the deadline and their live neighbours after it.

The store's first tests passed with `Purge` taken out. Their frequent flushes made Pebble rewrite so small an index of its own accord. Twelve such edits to the eraser were tried one at a time: four went unnoticed at first, and now each fails a test.

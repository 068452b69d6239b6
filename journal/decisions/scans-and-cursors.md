# One scan mechanism, with digests first and cursors that survive restarts

## The problem
Pre-copy, the pull, repair and finishing all read another server's change log. A boundary moves 5,000 routes at once, a server holds
100 million records, and the fleet restarts several times a day. Three costs follow from the plain reading of the rules, found by
arithmetic before anything was built:

1. Three owners each follow two peers, so each write is offered six more times. With bodies of up to 16 KiB inside records, repair
   would move three times the bytes that the writes themselves did, nearly all of them already there.
2. The protocol's model voids every cursor when its source restarts. A rolling redeploy would then make every server read all of its
   peers' records.
3. A pull must hear from two owners of the new window as well. When all three are new, they have no cursors in each other's logs, so
   the pull would read each route whole at the worst moment.

## Choices
- **Digests, then entries.** A page lists keys and versions; a second call collects only what is higher than the reader's own. It costs
  one more round trip on a page that brings something. The second call is admitted like the first, and must come from the same boot.
- **A cursor is (epoch, sequence).** Each start of a store opens a random epoch, and the store remembers where earlier epochs ended.
  A cursor is good if its epoch is in that history and reached that far. Only synced changes are ever shown, so an intact disk always
  passes, and a rolled-back one fails exactly when it matters. The same test is the disk check of rule 8, so there is no separate disk
  identity or boot counter. A boot counter was the first idea and is wrong both ways: written after registering, a crash in between
  fails a good disk; written before, an old disk that crashes a few times catches up and passes.
- **Planned owners follow each other.** The model only lets pre-copy read servers that count for the open window, and says that the
  other case is untested. A planned owner holds only what it merged under the same floor, and drops it at a floor rise like anyone
  else, so it should be as safe a source as any. That argument was wrong, twice: see `what-reading-found.md`.
- **Cursors are per route in memory, and saved lazily.** One cursor per peer would be smaller, but a single refused route would then
  hold back, or be skipped by, all the others. An old cursor is always safe, so they are written with the route's next fence, or every
  30 s. A ping each second carries the source's log head; routes are scanned only if it has moved.

## A trap
A pull that outlives a config change looks as if it could keep its answers and simply need fewer windows once a later one settles.
It cannot: an owner of that window may have answered before its own pull. A pull keeps the windows that it knew when it began, and a
change of the settled window starts a new one. Cursors make that cheap.

# Laying out the code

## The problem
`internal/` had 33 flat packages, and the architecture was a table in a page. `coord` did three jobs: records, bytes, and files as users see them.
`handover` and `reclaim` called the store directly, past the gate that the page drew.

## What was chosen
Folders nest as the system does, and each row of the table in `ARCHITECTURE.md` says what its folder may import. The test reads that table, so the page cannot drift from the code.
The old test only ordered packages by layer. It could not say that `handover` must not reach the store, since the store was in a lower layer.

- **The move was one mechanical commit** (`14ad0ac`), so that history follows the files and the later commits show real changes.
- **`coord` keeps the lookup of a bucket's name, and the verdict on a closed bucket.** They look like `object`'s business. But every pass of a request repeats the lookup,
  and waits out a closing, so they belong in the loop. Rights went to `object`, which hands `coord` a guard to call on each pass.
- **`object.Service` embeds the coordinator.** Listings and reservations concern records only. Forwarding them would have been code with nothing to say.
- **A write's four flags became two small states:** how far its record has got, and what its next pass does. Naming them showed that "pinned" had meant two things,
  a version that must be kept and a floor that must be.
- **Headers.** "No unrelated statement" cannot be tested. "The statement must define or assign a name that the condition uses" can, and it holds in every folder.

## Left as it was
`s3` still hands a write a body, a digest and three functions: one describes the file once it has been read, one is its condition, and one asks the socket. The last two must run in the middle
of the protocol. `check/inject` is imported by the disk and the transport, in builds with its tag, so that one import points up.

# Formats that can change

## The problem

Records, rows and the busiest messages were MessagePack arrays of a fixed length, shared by the wire and the disk. With one more field, every
stored record failed to decode, and the store takes that for damage. The handshake accepted the previous protocol, but there was one codec, so
the documented rolling upgrade could not have worked. Nobody had noticed, because there had only ever been one protocol.

## The encoding

One entry with a 4 KiB body, encoded and decoded, seven interleaved runs of each on a 32-vCPU AMD EPYC VM that was busy with other work:
`go test ./internal/proto/record -run none -bench EntryCodec`, with the `msgp:vartuple` lines changed or removed and the codec generated again.

| Encoding | Bytes besides the body | ns: median (range) | Reads format 1 | Can grow |
|---|---|---|---|---|
| Arrays of a fixed length | 134 | 628 (534 to 673) | yes | no |
| Arrays of any length (chosen) | 134 | 578 (481 to 634) | yes, the bytes are the same | at the end |
| Maps with the fields' names | 351 | 896 (828 to 1,093) | only with a second codec | anywhere |

The first two are equal within the noise. The price of arrays is that a field can never be moved or removed. msgp leaves a missing field as it
finds it, so a decoder must start from a zero value. Go arrays, such as a window's three owners, still have a fixed length.

The config's hash chain needed nothing. It covers each change as the bytes that were first written, which are passed on and stored as they are.
Only snapshots are encoded again, and they carry the hash as a value.

## Skipping a field is not enough

An older process that passes on a record drops the fields that it skipped, and one that skips part of a config change arrives at the right hash
with the wrong config. So new fields stay zero until the config's level says that everyone knows them.

- **One number for everything,** not one each for messages, rows and the config. A record is all of a message, a frame and a row, so they would rise together anyway.
- **The handshake negotiates nothing.** What two ends could agree on does not help when a record travels on to a third. It only refuses
  programs with no level in common.
- **A server's range is part of its boot,** which is a config change, so the compare-and-swap orders it against a rise. Members' ranges come
  with the status that they already ask each other for. A silent member holds the level.
- **A drained server that is down does not hold it,** since the config never forgets a server. It might only be paused, so servers refuse
  requests from a boot that is older than the level. That leaves a gap: a server that has not yet fetched the rise does not refuse, and might
  already hold a newer record. Closing it takes a second config change, with a wait for every server in between. That was not built.

## When a directory is stamped

Stamping with the cluster's level would let an upgraded server go back until the level rises. But a coordinator can hear of the rise before
an owner does, and send it a newer record while its stamp is still the old one. That too needs a rise in two steps. Stamping with the program's own
newest level, as it opens the directory, has no such race, and lets the store change its own rows with no condition. The price is that one
process goes back only with an empty directory, which the cluster survives as it does a lost disk.

## Keeping out a program that is already released

Format 1 looks for its format number in a row of the index, after Pebble has opened the index and written to it. Raising that number would have given a clear
message and changed files. But Pebble first parses every name that begins with `marker.`, and quotes one that it cannot. So the stamp is an empty
file with such a name, hidden from today's Pebble. The danger was that format 1 would take the error for damage and set the store aside. One test seemed
to show just that, but it had used today's stricter idea of damage.

With the program built at `7d35a80`, on four servers and three members:

| Step | Result |
|---|---|
| It is killed with SIGKILL under four writers, and format 2 starts on its directories | All 286 acknowledged files are whole, and all four disks pass the check. |
| It starts on a server's directory afterwards | Exit 1: `opening the index: invalid marker filename: "needs-a-baton-that-speaks-format-2"` |
| It starts on a member's | Exit 1: `it has format 2, and this build reads 1` |
| The cluster's 97 files, before and after those two | The same names and SHA-256 |
| `baton status` of each against a cluster of the other, and its server against newer members | Refused, with both ranges |

Format 1 has no level in its config, so this one step stops the cluster. To show that later steps need not, `TestRollingUpgradeToTheNextFormat` builds a
next release through a compiler overlay, with one more level and one more field in every record. It fails if a silent member or a drained server that still runs is ignored.

## Room for versions of a file

Nothing is reserved for S3's versioning, because nothing has to be. A record's `Origin` already names a value for as long as it lives, so it can be the version id.
An earlier version can be a record under an internal name that hashes as its file does, as an upload's parts are, so splits and handovers
carry it along. A bucket gains a field for its versioning state, and a record one for the version that it replaced. An older sweep would delete the bytes of a
replaced value, so turning versioning on must wait for the level that brings it. This is a sketch, and none of it has been tried.

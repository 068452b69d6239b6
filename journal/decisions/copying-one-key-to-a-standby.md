# Copying one key to a standby

## The problem

A worker must make one key equal at two sites, while it or a rival may pause anywhere. The model gave the order: reserve, read the source, write ([S2](../../docs/internals/standby.md)). It left open what travels, and had no tags, parts or clocks.

## What travels

| Option | Verdict |
|---|---|
| S3's GET and PUT, as the mirror has them | Not built. They cannot show a tombstone or an origin, or keep a date. A file of parts needs a call for each part's size, and each call costs 80 ms |
| The record in JSON, or in headers | Not built. A stored header need not be UTF-8, and a manifest of 10,000 parts fits no header |
| The record in its own encoding, and then the bytes | Chosen. One call crosses the link, and the worker passes its answer on unchanged |

The standby checks the bytes against the ETag, and the record against a CRC. The read names the origin that the standby has, so an equal file moves no bytes. A body of up to 1 MiB passes through memory, and can go to another server after a failure. A longer one streams.

A worker is the root with a signed header. A key of its own would have to be carried between the sites, and the worker needs both secrets anyway.

## What the model left open

- **Tags** keep a file's origin. Comparing their text repeats the model's mistake with equal ETags: the tags go from X to Y and back, one worker skips, and a paused one writes Y. So `From` has the date of their last change. Without versions, a retagged file is copied whole again.
- **"Later writes count past `From`"** took no rule for later writes. The copy's own ballot counts past it.
- **Dates can fall** across windows, if clocks are set back and a tombstone has been forgotten. S4 as designed would then keep a stale copy until an operator came. The source's own record of a higher ballot now replaces a copy if the history is intact.
- **S4 protects only files.** A tombstone for an absence has the standby's date, which would have held back a source whose clock is behind.
- **A window may end during a long transfer.** A file of parts keeps them: the worker reserves again, reads the source's record again, and completes. A file that was sent whole starts again.
- **One download for all parts.** Parts in parallel would be faster for one file, but the source holds a replaced file's bytes only for a download that has begun. A large file that is often rewritten would never arrive.

## Mistakes

- A limit of 5 s on each call failed the key, and left the write with a minute. A call now turns to another server after 4 s of silence.
- The source was read by its bucket's name alone. After a bucket had been deleted and made again, the new team's file could land in the old team's bucket at the standby. Both answers now carry the bucket's identity.
- Equal origins were taken for equal files. After a salvage at the standby the lag was 1 s, while 10 of 107 keys answered `DataLost`. A listing after a break now ends with an audit of its range.
- The test of lost bytes hung once in six runs. It had spoilt a blob that no record named, probably a refused attempt's. It now spoils every copy of those bytes.
- The first mutant of the counting rule survived: writes count past a file's date already. Only tombstones and tags need the rule.

## What was measured

A copy begins with a bid, which saves two of four round trips inside the standby. Its gain could not be measured. A first copy of 20,000 files of 4 KiB, with both sites on three cores of a crowded machine, took 14, 34 and 40 s with the bid, and 34, 38 and 44 s without.
Twelve files of 60 and 127 MiB (1.1 GiB) arrived in 10 s on those cores, with windows renewed every 3 s and a server killed at each site.

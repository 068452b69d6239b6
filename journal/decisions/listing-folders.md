# Listing: letting owners skip a folder

`baton bench calls` on a million files in 1,000 folders showed the worst gap among the calls other than GET and PUT. Listing the folders
ran at 730 to 1,800 a second, because the front end found each folder with a quorum round of its own. Durable SeaweedFS listed 24,000 a second, though with 100 folders.

| Option | Why not, or why |
|---|---|
| Owners return folder names | A folder exists if one *confirmed* file is in it. An owner that missed a delete would bring a folder back. |
| An index of folders | The delimiter is the caller's choice, and every write would pay. |
| Several seeks in parallel | Where the next folder starts is not known until this one is. |
| Owners return entries up to the first live one in each folder, and seek past the rest | Chosen. |

The coordinator weighs these entries as it does any others. A live winner shows the folder. If an owner's live entry turns out to be deleted, no quorum has been
heard about the names after it, so the page ends there and the next goes on. The mutant `list-past-a-skipped-folder` drops that rule, and the simulation catches it.

An owner steps over six entries before it seeks, since a seek costs about as much as a dozen steps and many folders are small.

The same change merged the answers in order instead of through a map, and wrote the files' XML without reflection. Afterwards the front end is 7% of a page's
CPU, and reading the index is 56%. [The past runs](../runs/runs-on-one-machine.md#other-calls) have the figures. Folders
went to 9,500 to 26,600 a second. A flat listing of a million files did not measurably gain on the crowded machine (186,000 and 219,000 files a second before,
196,000 and 179,000 after), though we had expected it to, and the commit's subject says so.

Tombstones were still read and sent one by one, and each route was asked apart. [Both changed later](listing-past-routes-and-tombstones.md).

## A token that skipped too far
An independent checker, with its own client, found one page among 900,000 calls that left out a file whose PUT had been acknowledged 3 ms before the page was asked for.
The page before it had read on past that key's tombstone to learn whether more files follow, and its token began where the reading had stopped.
The listing as a whole was still right, since the key was absent when the first page read it. But S3 resumes after the last key shown, and so does Baton now.
Neither the simulator nor `baton bench` could have seen it: neither follows an S3 continuation token while files change.

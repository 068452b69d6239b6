# Small blobs keep their copies

## The problem

A coded blob costs five requests and five reads of a disk for each cold GET, and nine pieces to write, list, scrub and free. None of that shrinks with the blob.
In the main job, one blob in seven is between 16 and 64 KiB, and those hold about 2% of the bytes. [Coding across blobs](coding-across-blobs.md) lost, and left this as its first piece of work.

## The rule

A coder passes over blobs of up to `code-above`, which is 64 KiB. Nothing stored changes. Readers and repair still look for the shards of any blob that `Gains`, since older releases coded them.

| Question | Options | Choice |
|---|---|---|
| A constant or a setting | A constant leaves a cluster of small files at three times their size, with no way out. | A setting. The tests of coding need it too, since their files are small. |
| A reader's first guess | One learned age for each group would flap, since an old small blob is in copies and an old large one is not. The era at which the rule began would be exact, but needs a new field of the config. | Small blobs learn an age of their own, which starts at never. |
| The backlog | It was a share of all copies, so one due blob made every kept copy of its group count. A count in the group's row would be exact, but is a new stored form. | It leaves out what the group had in copies when its coder last had none to wait for. Until then, as after a restart under load, it is too high. |

## What it costs

- Such a blob outlives two servers, and not four. So did its record all along, so no file is weaker by that count. It also outlives two zones, which shards do not.
- A lower setting does not code the blobs that the coders have passed.
- A small blob whose coding was under way at the upgrade keeps its copies beside its shards, until it is deleted.

[The measurements](syncs-scrubbing-and-what-is-left.md) are with those of two other changes.

# A piece of the config in one place

## The problem

A new field had to be named in five lists: `Config`, the copy in `Apply`, `Snapshot`, a positional literal in `Encode`, and `Decode`. One that was left out of the copy vanished at the next change, and no test would say so.
A server's boot had a sixth list, of the fields that outlive it. Each setting of a bucket had a type, a field of `Delta` and an edit of its own.

## The options

The obstacle to `next := *c` was the B-trees: a copied tree shares its nodes, and must be told so before it is changed.

| Option | Places for a new field | Why not |
|---|---|---|
| Each topic has `copy`, `save` and `load` | 4, in one file | The lists are nearer each other, and as easy to forget |
| Copy the tree at every `Set` | 1 | A delta of many routes would copy a path for each |
| A tree remembers its own address, and copies itself if that has changed | 1 | The address keeps an older config alive, which keeps the one before it |
| **A tree remembers the version that last edited it** | 1 | Chosen |

Only the last was built. `tree` has methods to read, and `edit`, which copies it once for each version. Tables encode themselves as lists of rows, so `Config` is its own snapshot, under the keys that 0.4.0 reads.
`Apply` no longer writes to the older config's trees, so calls on one config may overlap.

A bucket's settings are one `Options` value, which one edit replaces. A patch with a pointer for each option would send less, but each new option would be named twice.
Replacing the whole has two traps. Two changes in one draft must add up, so `ChangeOptions` starts from what the delta already has. And a user who removes rules that are not there has still said no to an import's, so the edit names the option that was set.
Until a cluster has format 5, the same call writes the three old edits, which `format4.go` keeps for stored deltas.

## What it costs

On a config of 100,000 buckets, with four cores of a busy AMD EPYC machine, so the times are only indicative. `go test ./internal/proto/config -run XXX -bench . -benchmem -count 2` gives the second row.

| | `Apply` of one route | `Encode` | `Decode` |
|---|---|---|---|
| 0.4.0 | 5.8 to 6.0 µs, 35 allocations | 51 to 53 ms, 57 MB | 126 to 144 ms |
| Now | 7.3 to 8.0 µs, 35 allocations | 59 ms, 48 MB | 143 to 148 ms |

We had expected the package to shrink. It grew by about 230 lines: the trees' codecs, the new edit beside the old ones, and the heads of five files. Four lists and the boot's are gone.

`fields_test.go` walks the structs by reflection. With the domains' index left out of `Decode`, and `Spend` left out of `Apply`, it named both.

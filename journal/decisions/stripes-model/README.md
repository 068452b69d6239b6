# A model of coding across blobs

It checks rules S1 to S6 of [Coding across blobs](../coding-across-blobs.md) for one group, against an oracle that says which blobs are dead. It has no dependencies.

    go run . -n 100000                          # the rules, at 3+2; exits 1 on a violation
    go run . -k 5 -m 4 -n 20000
    go run . -each -n 30000                     # each mutant's first failing seed, which must pass without it
    go run . -on repair-skips-dead -seed 54 -trace
    go run . -k 5 -m 4 -on holder-down -n 300   # fails: erasing waits for a holder. So does disks-full
    go run . -k 5 -m 4 -on shards-only,holder-down -n 300   # today's design passes
    go test .

A run is a storm, a calm in which the group must come to rest, and then the loss of any M holders.

| Check | Meaning |
|---|---|
| bytes | After each change of a disk or the config, every acknowledged live blob outlives every set of faults that B7 allows. |
| margin | In a healthy group, a blob with no copy has every share of some stripe. |
| erase | At rest, no server has bytes, parity or the name of a dead blob. There is no slow sweep to help. |
| leak | At rest there are no copies, and each live blob is in exactly one stripe. |
| stuck | The epoch completes, every live blob is coded, and every note ends. |
| waste | Rebuilding shares makes no copies. |

It leaves out real bytes, rot, shared slots, cursors, deadlines, and D4 to D6. A store and its sync are one step. Reads are checked against the disks, and not by messages.

# The cost of a copied file

The goal was twice as many files a second for each core as rclone, at 300 KB and at 4 KB. The copier's CPU for each file decides that, and it does not depend on how fast the stores are.

All figures are from one core of an AMD EPYC with SHA extensions, over loopback without TLS, between clusters in tmpfs. Other work kept the machine's load at 40 to 150 on 32 cores, so they are only indicative.

    cmd/baton-lab/backup-cost 300KB 5000
    cmd/baton-lab/backup-cost 4KB 15000

## The roofline

`openssl speed` gives 1.68 GB/s for SHA-256 and 0.75 GB/s for MD5 here. So 300 KB cost 179 µs and 400 µs.
The kernel took at least 149 µs to receive and send them, which on loopback includes delivery to the peer. With one SHA-256 the floor is about 330 µs. At 4 KB it is about 40 µs, nearly all in the kernel.

I had expected rclone to lose by hashing twice. Its time outside the kernel is much the same at both sizes, 0.6 to 1.5 ms, so its cost is in the calls. One MD5 of our own would have cost most of the lead.

## The steps

| Step | 300 KB | 4 KB |
|---|---|---|
| No SDK: `net/http`, our own signer, and one SHA-256. The ETag goes along as `Content-MD5`, so the vault checks the bytes from end to end. One run. | 618 µs | 167 µs |
| The same, in turns with the next two rows, on 2,000 files | 592, 659, 662 | |
| A pooled buffer of 512 KiB for `http.Transport`'s copy of the body. Not kept. | 633, 625, 587 | |
| Each call on the caller's goroutine, with `Request.Write` and `ReadResponse`. Kept. | 577, 590, 575 | |

The first version (commit 24ddd04c) had a `ReadFrom` that was meant to send the body from where it lay. A profile showed that it never did: `http.Transport` wraps the body, and then copies it 32 KiB at a time.
Our own transport gains about a tenth at 300 KB, for 140 more lines. It also never reads a body after the call has returned, so a buffer needs no lock. SHA-256 is then 36% of the profile, and nothing else is over 6%.

A restore at first checked the SHA-256 as well, and took 549, 523 and 538 µs. The cluster refuses a body that fails its `Content-MD5`, so for a file of one chunk the hash now runs only to explain a refusal.

A faster hash would save up to a third of a backup's CPU. I kept SHA-256, since a run reuses a chunk whose digest is the same, and users choose the bytes.

## The result

Three runs of each, in turns, in µs for each file. Tuned, rclone 1.73 makes one GET and one PUT for a file, and copies no metadata.

| | 300 KB | 4 KB |
|---|---|---|
| `backup create` | 556, 470, 463 | 124, 130, 141 |
| `backup restore` | 337, 275, 285 | 127, 151, 137 |
| rclone | 1,526, 1,654, 1,308 | 952, 1,174, 1,000 |
| rclone, tuned | 1,119, 1,113, 1,142 | 659, 796, 811 |
| `backup verify` | 289, 301, 313 | 51, 60, 55 |

At 300 KB the margin over the tuned rclone is thin. An earlier series, with the same code for `create`, had 438, 551 and 496 µs against 1,201, 1,071 and 981. Two of those pairs miss the goal, at 1.94 and 1.98 times.

A backup's peak memory was 78 MiB for 15,000 files of 4 KB, 65 MiB for 100,000 of 1 KB, and 84 to 104 MiB at 300 KB. A stripe's index is held whole, at about 200 bytes for each 1,000 files.
The stores had three cores, and limited every copier to a few hundred large files a second. So no rate was measured with the copier's core full.

# Carrying out the manual as a new operator

## The problem

The manual was written with the code in view. Known issues were 68% of the README, the changelog had 5,700 words, and few procedures said what a step prints. An operator could not tell a step that had worked from one that had not.

## Method

A model that had not read the code followed the pages, with the program of `8296373d`. Six servers and three control members ran with TLS on six loopback addresses of one machine, on three cores, with about 37 MiB of files.

- **Carried out:** deploy, bench, a move, the gateway, a credential, a quota, a revocation, a rewind of 30 files (all restored), a redeploy (40 s), a rotation up to the retirement of the old secret, a dead server's drain and its undoing, a rebalance, a salvage of two servers, and `control recover --lost`.
- **Only read:** the systemd steps, proxies, further disks, the power cut, upgrades, new addresses, a new list of members, moving in, public files and the access log.
- **Tried and failed:** the backup. The trial's vault, `rclone serve s3`, refused the trial's key with 403, and the cause was not found. `TestMovingInBackingUpAndRestoring` runs that page's commands, so the page was left as it was.

## What went wrong

| Step | What happened | Change |
|---|---|---|
| Deploy | The guide built three servers, and a redeploy needs four. It had no monitor's port or TLS, and mounted the disks after it had started the servers. | Six machines, in nine steps |
| `baton bench` over TLS | `certificate signed by unknown authority`. The guide did not name `ca_file`. | A table of where each client takes the authority |
| `baton init`, run again | It dropped the `ca_file` that had been added. `secret retire` keeps it. | Open, with no test |
| `baton bench` | It leaves its buckets, 100 by default. | The guide uses one, and removes it |
| A credential | It failed after 15 s on a private authority. The page did not name `--ca-file`. | It does now |
| `baton status` just after `control recover` | Two dead servers were `unknown`, and it counted 0 refusing routes. | The page says to ask again |
| `baton status` with no controller | Two messages run together: `not the controller a new cluster needs every witness`. | Not mended |
| `baton salvage` | 25 of its 34 rows were groups of 0 B. | Not mended |

## Choices

- **Four servers or six in the guide.** Four allow a redeploy, but leave the zones unequal and code nothing. Six are the fewest on which the default code works.
- **Have bench delete its buckets, or tell the operator.** Several generators can share those buckets, so one would have to know that it is the last. The guide now asks for one bucket.
- **Cut the old releases from the changelog, or move them.** Their data still opens, so their steps still hold, and went to a page of their own. Their lists of fixes stay in git.
- **Troubleshooting by symptom or by status.** It had 25 rows of equal weight. It now begins with the five outputs of `baton status` that decide which procedure to follow.
- **The journal's bugs** were one list, in no order after the numbered ones. They are now sorted into topics by the words of their titles, so a few could stand under another topic as well.

## Encryption and events

A model that had written neither feature carried out both pages, on loopback.

- Four servers and three control members went from 0.4.0 to encrypted as the page says, and no directory then showed a bucket's or a file's name. Directories were removed in place of wiping devices, and `cat` stood in for `systemd-creds`. The page named no port for `/-/ready`, did not say what a folder is, and left out that a server exits if its only disk loses its key.
- The first command for events failed, since the page never made the bucket `thumbnails`. Its "copy of `cluster.json`" would have given the app the console's password. `--existing` did nothing with a state that had been used, and the page did not say so.

# The scripts of the known bugs, run whole

**Problem.** Each of 114 scripts, kept outside the repository, shows one bug of an earlier release on real processes. They had not been run together since 0.4.0.

**Result, on 8296373d.** 104 pass unchanged, 6 pass once adapted, 1 shows its bug, and 3 gave no result. So the set does not pass. Rewriting three passing scripts for `baton backup` also found a gap in the manual.
Eight to ten scripts ran at a time on nine cores, and the machine's load reached 86. Each version of a script that reached its test ran once, and none with `CONTROL=1`.

## Passed unchanged

| Folder | Scripts |
|---|---|
| `admitted` | 01, 02, 03, 04, 05, 06, 07, 08, 09, 10, 12 |
| `bytes` | 01, 02, 03, 04, 05, 06, 07, 08, 09, 10, 11, 12 |
| `control` | 01 |
| `core` | 01, 02, 03, 04, 05, 06, 07, 08, 09, 10, 11 |
| `goclient` | 01, 02, 03, 04, 05, 06, 07, 08, 09 |
| `history` | 01, 02, 03, 04 |
| `late` | 01, 02, 03, 04 |
| `operator` | 01, 02, 03, 04, 05, 06, 07, 08, 09 |
| `outside` | 03, 04, 05, 06, 07, 08, 10, 11, 13 |
| `records` | 01, 02, 03, 04 |
| `restore` | 01, 02, 04, 05, 08, 09 |
| `rights` | 01, 02, 03, 04, 05, 06, 08, 09, 10, 12, 13, 14, 15, 16, 17, 18 |
| `s3` | 01, 02, 03, 04, 05 |
| `stock` | 01, 02, 03 |

`outside/01` to `09` first failed to start, before MinIO and SeaweedFS were installed. The new promise on late writes needed no adaptation.
`outside/06` proves little: it looks only for one refusal, and the copy of its pretended 6 GiB fails with another.

## Adapted

| Script | Change | Result |
|---|---|---|
| `restore/03` | Upgrades from 0.4.0 and goes back to it. With 0.2.0, which may no longer run beside this program, its set-up fails. | 0 of 2,400 files gone |
| `restore/06` | From 0.4.0, likewise | Format 5 is reached |
| `restore/07` | The stale image is 0.4.0, likewise | The server boots |
| `outside/01` | `baton backup` in place of `mirror`. Stricter: a command that fails now counts as the bug too. | All 3 files are back |
| `outside/02` | `baton backup`. A vault cannot be browsed, so the newer file is looked for after the restore. | All 1,008 are back |
| `outside/09` | `baton backup`. The bucket is deleted and restored, and bytes, metadata and `Expires` are compared. | The same |
| `restore/09` | `baton backup`. The first and last snapshots are each restored into a new cluster. | All 200, each time |
| `operator/04` | `baton backup create`, `verify` and `restore --only` | **Fails:** 0 of 240 restored |
| `restore/08` | `baton backup`, in the variant with two lost zones | **Fails:** 0 of 120 restored |

The last three pass with `mirror`, and are counted among the 104. The originals of `outside/01`, `02` and `09` were not run against the stores.

**The two failures have one cause.** `baton backup restore` sends files to the endpoints in `cluster.json`, and learns no others. Here the only endpoint was a lost server. `salvage` and `audit` work with that same file, since they ask the control plane, so nothing warns the operator. The restore then fails each file with "connection refused", which took 133 s for 240.
Nothing is destroyed, but the manual's next step said to delete the files that the restore names. The scripts had given `mirror` a file with a live server, which hid this.
"Two zones are lost" now says to update the endpoints, and not to delete a file for any other failure. That step has not been run. It would be better for the restore to ask the control plane for the servers, and to stop at once if none answers. Neither is built.

## Not passed

| Script | What happened | Why |
|---|---|---|
| `outside/12` | Shows its bug: a PUT with SSE-S3's header gets 501 | Encryption at rest is not built |
| `rights/11` | No result: `key revoke` fails and names the paused server | That is the new rule of revocation. The script must accept it, and then count the overwrites. |
| `operator/10` | No result: a new server did not start while four of six were down | Probably the new rule that the config needs most servers. The script lacks the manual's `control recover --lost`. It also brings those servers back with their disks, which the manual then forbids, so it needs a new design. |
| `rights/07` | No result: the first server of a new cluster did not serve within 60 s | **Unknown.** Its log was not kept. No fault had been applied. |

**Wrong guess.** About a dozen scripts were expected to need adapting because of `mirror` and late writes. The rules that stopped scripts were those of upgrades, revocation and the config.
Keep the servers' logs in the next run, with `KEEP_LOGS`.

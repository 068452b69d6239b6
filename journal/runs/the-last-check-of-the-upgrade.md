# The last check of the upgrade, old data and the manual

A model that had written none of Baton wrote these checks and played the newcomer. No person took part. Everything ran as processes on loopback, on four cores of an overloaded machine, so the waits say nothing about speed. The scripts are not in the repository.

On the final product, `6070c00a`, the upgrade from 0.6.0, the data of all six formats and the README's commands passed. Earlier runs found two bugs, which are fixed.

## The newcomer

On `5ede2091`, before reading any code, the model deployed six servers with TLS and a gateway, without systemd. Under load it paused a server half of the time, killed one, and emptied another's disk. `status` and `top` named the paused server and the cause, each recovery was one restart, and the load's 10,052 operations kept every promise. Its upgrade is the script below, whose steps came from the changelog and the manual.

| Page | What stopped or misled it | Now |
|---|---|---|
| The gateway | With the trial's certificate, the file as shown gave a gateway that was never ready. No command was given for a machine without systemd. | The page names `ca_file` and the command. |
| Troubleshooting | A server that loses its only disk shows as `down`, and that row did not lead to replacing a disk. | It does. |
| Deploy | Right after the start, `status` showed no servers. | The page says that this takes seconds. |
| Upgrading from 0.1.0 | `wait --until complete` timed out with everything copied, since a file that has been read keeps its old chunks for five minutes. | The page says so. |

## The upgrade

Six servers of `a6fdd5b9` held coded, multipart and versioned files. They had a gateway, a Go client, an events follower and a standby of that release. Checked load with no SDK retries ran through the old gateway, the old client and a new gateway. Each key had one writer, so every answer was known. Two loads on the same keys gave 94 wrong answers in 4 s, so the checker can fail.

The script does this:

1. It backs up with the old program, and replaces the standby's workers.
2. Optionally, it upgrades five servers and all control members, and goes back as the manual says. Locks, sessions and limits are refused meanwhile.
3. It upgrades the standby, and then the primary. Along the way the standby must follow new tags, removed versions, a deleted bucket and new settings, and both programs must operate the cluster.
4. It tries locks, a narrow session and both limits at a server and at both gateways. The old Go client also tries to remove each locked version.
5. It compares every version's bytes, id, date, headers and tags, and each key's last event. It kills the primary, promotes the standby, and compares again.
6. It restores the old program's snapshot into a new cluster, and compares that.

| Commit | Goes back | Result |
|---|---|---|
| `5ede2091` | No | Two runs ended in their setup: one by a mistake in the script, and one because other work had filled the disk. |
| `5ede2091` | No | **Failed** at the old gateway's limit, by the first bug. |
| `5ede2091` | Yes | Passed, with 50,151 calls. Its logs showed the second bug, so step 3 got its checks of the standby. |
| `f61cf040` | No | Two runs were cut short for lack of cores. |
| `f61cf040` with the fix of `6f88ee5e` | No | Passed, with 48,320 calls. |
| `6070c00a` | Yes | Passed, with 73,334 calls. The slowest took 4.0 s. A second run was stopped in its setup for lack of time. |

In the runs that passed, no call of the load failed or got a wrong answer. Only the last had its data on a disk, and the other two on tmpfs. A limit of 5 calls a second let 43 through in 8 s, by each way in.

### The two bugs

- **A gateway's own `SlowDown` never ended** (`f61cf040`). It had no `Content-Length`, and its last chunk waited for the upload's body. boto3 sends none without `100 Continue`, so after 2 s it got a broken connection. Today's gateway did that under overload. One of 0.6.0 still does, also past a limit: 36 of 200 PUTs. The script therefore counts that as a refusal at the old gateway, and the last run had two.
- **A new worker could not remove or retag a version at a standby of 0.6.0** (`6f88ee5e`). It sent a field that 0.6.0 refuses, and the upgrade replaces the workers first. Those keys waited until the standby's servers were new. The first script missed it, since it looked at the standby only before and after the upgrade.

## Old data

Each release wrote files of 0 to 10 MB with odd names, overwrites, deletes, copies, an open upload and a team's key. From format 3 they were coded, and from format 5 they had tags and versions, enabled and suspended. The cluster stopped, and `baton up` of the new program opened it. Every byte, version, date and header was compared at once, and again after an audit and a restart.

All six formats passed on `5ede2091` and on `6070c00a`, with `grace` at 10 s. With the default, format 1 first timed out as described above, and passed on `f61cf040` after waiting 301 s. On `6070c00a` the script's own time limit cut format 6 short, and it passed when run alone.

## The README and the install page

On `5ede2091` and `6070c00a`, "Use it" and the demo worked as typed in a fresh clone. So did `go install`, `deploy/release`, completion, and `baton up` outside the clone. The demo kept every promise, and no operation failed. It took 345 s beside other work, and 76 s on the final commit.

The console's picture was retaken on `6f88ee5e`, at 200 calls a second. It shows a few 5xx at the first move, whose cause was not looked into.

## Not run

Docker, systemd, the README's `go test`, an upgrade with TLS or consoles, a fault during the upgrade, and an upgrade from a release before 0.6.0 while the cluster serves.

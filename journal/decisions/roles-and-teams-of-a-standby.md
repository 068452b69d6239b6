# A site's role, and how its teams are copied

**Problem.** A standby needs its source's buckets, settings and keys within seconds, and it must lose a key when the source does.
`baton import` is the wrong tool: it only adds, and leaves alone whatever the cluster has. Several workers run at once, and any may pause.

## What a worker reads

| Option | Cost with 40,000 buckets and as many keys | |
|---|---|---|
| The pages of an export, each second | Over 40 round trips, or 3 s at 80 ms (by arithmetic). The pages come from different configs | Not built |
| Follow both configs by their deltas, and compare them in the worker | Two round trips to each site. Comparing takes 63 ms after a change of teams, and 0.2 µs otherwise | Chosen |

The times are one run of `go test ./internal/ops/standby -run - -bench ComparingTeams`, on a busy AMD EPYC. `Site.TeamsAt` makes the second case cheap.
The role, whether it has settled, and the floors are then functions of a config, so the controller answers no new question.

## Order

A worker reads the standby's config, then the source's, and sends the differences. The controller applies them only if the standby's `Site` is still the one that was read. That is S2 again, for the config.
An empty difference must be recorded too. Say that a CORS rule is added and taken back. A worker that saw it pauses, and another finds nothing to do. Unless the second moves `Site`, the first puts the rule on top.

Orders to demote and promote name the version that set the present role. Without that, a promotion that was held up through a switch and a switch back makes two primaries.

## A break is a version, not a count

The design counted breaks. But a count goes back with the disks, and a former primary needs to know whether its source broke *since the promotion*, which a count cannot say.
So the config has the version of the last break, and the standby has the version up to which it accepts them. A point of the source's history shows a rollback.
Reboots in turn are no break. Two unproven owners of one window are, so a power cut at the first site needs `baton standby accept`, and until then no key is revoked at the standby.

## Wrong guesses

- *A bucket is known by its name.* One that is deleted and made anew would give the new team the old team's files. A copy now records its original's time of creation, which also holds after a switch. Taking that time as the copy's own was dropped, since late requests are judged by it.
- *A key never changes, so it is only added or revoked.* Its grants name the standby's bucket ids. If the source goes back to before a deletion, the standby makes that bucket anew, and the key needs the new id.
- *A point shows a rollback for good.* A config keeps 16,384 hashes, so a break that nobody accepted would have healed by itself, and the newer buckets would have been deleted. The standby now records the break.
- *Settings can travel as JSON.* A policy that is not UTF-8 would arrive altered, differ for ever, and stop the lag for every team.
- *The workers' bucket can have an ordinary name.* A test found it in the standby's export. Leaving it out by name would have dropped a team's bucket of that name from backups, so its name is one that S3 refuses.
- *The root's signature and a header make a worker.* A presigned link has that signature, and its holder can add the header. Such a link read from a standby, and put 200 KB into a quota of 100 KB at the primary. The header now counts only if it is signed.
- *A bucket that no key can be granted is hidden.* Keys with `--admin` or `--read-all` need no grant, and read it at a promoted site. Rights and the feed now leave it out.

## Limits

- If no worker runs for 16,384 versions of the source's config, the point may miss a rollback in that time. Only the unproven disks then show it.
- A revocation is never undone, even if the source has lost it and an operator accepts that.
- The standby learns only of removals that it has seen. After a promotion, importing an export from before the standby began can bring back a deleted bucket, empty.
- The controller keeps the workers' report in memory. After an election the lag is unknown until the next report.

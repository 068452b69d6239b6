# Runs

Measurements and checks of the whole system. Each names the commit that it ran.

## Checks

- [A second reading of the last changes](a-second-reading-of-the-last-changes.md)
- [The last check of the promises](the-last-check-of-the-promises.md)
- [An outside check of pushes, early passes and hidden markers](an-outside-check-of-pushes-and-early-passes.md)
- [Shared rounds and bulk deletes from outside](shared-rounds-from-outside.md)
- [An outside check of format 7's first steps](an-outside-check-of-format-7s-first-steps.md)
- [Two checks that fail on other seeds](two-checks-that-fail-on-other-seeds.md)
- [The scripts of the known bugs, run whole](the-known-bugs-scripts.md)
- [The last check of the upgrade, old data and the manual](the-last-check-of-the-upgrade.md)
- [The last check of format 6: the record and the cost](the-last-check-of-format-6.md)
- [The last check of format 6: scripts, old data, the upgrade and the README](the-last-check-of-format-6s-scripts.md)
- [The last check of format 5](the-last-check-of-format-5.md)
- [Two promises, on their own terms](two-promises-on-their-own-terms.md)
- [Power cuts, lost disks and real clocks on separate machines](separate-machines.md)

## Measurements

- [The baseline](baseline.md)
- [Past runs: whole clusters on one machine](runs-on-one-machine.md)
- [Past runs: the gateway and the hot path against 0.4.0](runs-against-0.4.0.md)
- [The goals for waits and CPU: what is met, and why the rest is not](the-goals-of-waits-and-cpu.md)
- [Past runs: 60 and 1,000 machines](runs-on-many-machines.md)
- [The target on sixty machines](the-target-on-sixty-machines.md)
- [The goals of scale, and what the sizing rests on](the-goals-of-scale.md)
- [What format 6's fixes cost together](what-format-6s-fixes-cost.md)
- [Past runs: single parts](runs-of-single-parts.md)
- [Past runs: the manual's figures up to 0.6.0](figures-up-to-0.6.0.md)
- [Past runs: soaks, power cuts and other checkers](runs-of-the-checks.md)
- [The main job at full size: where the time goes](where-the-time-goes-in-format-6.md)
- [Twelve servers in turns: where the time goes](twelve-servers-in-turns.md)
- [Direct reads on twelve servers](direct-reads-on-twelve-servers.md)
- [Four hard cases, with all the new queues in place](hard-cases-with-the-new-queues.md)
- [The hard cases against 0.6.0, on a quiet machine](hard-cases-against-0.6.0.md)
- [A server that was away: slow under overload, and no hang](a-server-that-was-away.md)
- [The main job at full size, with direct reads: where the time goes](sixty-servers-with-direct-reads.md)
- [The main job among millions of records](a-fleet-of-real-size.md)
- [A second reading of the changed tests](a-second-reading-of-changed-tests.md)
- [The scripts of known bugs, after the first steps of format 7](the-scripts-after-format-7s-first-steps.md)
- [The first steps of format 7, together, on one machine](format-7s-first-steps-on-one-machine.md)
- [An outside check of sessions, limits and places](an-outside-check-of-sessions-limits-and-places.md)
- [An outside check of direct reads, the queues and the upgrade](an-outside-check-of-direct-reads-and-queues.md)
- [The old door's tests on the new door](the-old-doors-tests-on-the-new-door.md)
- [What binds the rate with pushes](what-binds-pushes.md)
- [Pushes, early passes and repair on twelve servers](pushes-and-repair-on-twelve-servers.md)
- [Object lock from outside](object-lock-from-outside.md)
- [The main job at full size, with pushes](sixty-servers-with-pushes.md)
- [The last runs at full size](the-last-runs-at-full-size.md)
- [The last check: the scripts of known bugs, and ceph/s3-tests](the-last-check-of-the-cases.md)
- [Every size through a gateway, against 0.6.0](every-size-through-a-gateway.md)

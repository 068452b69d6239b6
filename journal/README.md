# The journal

Each entry records one decision: the problem, the options with their numbers, and what went wrong. An entry describes the code as it was then.
The [manual](../README.md#documentation) describes it as it is now. The developers, testers and reviewers that entries name are models.

| Folder | Has |
|---|---|
| [Decisions](decisions/README.md) | Why a part is as it is |
| [Runs](runs/README.md) | Measurements and checks of the whole system |
| [Bugs](bugs/README.md) | Each bug's cause and fix |
| [Patches](patches/README.md) | The code of designs that lost |

## Read these first

| Question | Entry |
|---|---|
| Why does a handover need fences and quorums? | [Why the look-back pull alone is not enough](decisions/why-the-pull-is-not-enough.md) |
| Why does a handover move no file's bytes? | [Taking files' bytes off the routes](decisions/bytes-off-the-routes.md) |
| How does a route outlast a second fault? | [Stand-ins](decisions/stand-ins.md) |
| Why can clocks not misorder writes? | [No file's order rests on a date](decisions/late-writes-without-dates.md) |
| Why may control members lose their disks? | [The config rests on most servers](decisions/the-config-rests-on-most-servers.md) |
| Why a gateway, and not a balancer? | [A gateway for stock clients](decisions/a-gateway-for-stock-clients.md) |
| Why is the backup no longer a mirror? | [A backup that only adds](decisions/a-backup-that-only-adds.md) |
| What does the main job come to at full size, and what binds it? | [The last runs at full size](runs/the-last-runs-at-full-size.md) |
| Where does the CPU go? | [What an operation costs, against what it must](decisions/what-an-operation-costs.md) |

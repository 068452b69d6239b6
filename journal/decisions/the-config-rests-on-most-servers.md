# The config rests on most servers

## The problem

A version of the config was shown once two servers had noted its number, or with no note at all if every member had synced it. So members that had all rebooted needed every server but one.
Testers (models) showed both ends of that. After a power cut from which two of 30 servers did not return, there was no controller and no server opened its port.
And a version that was made beside a lone server [still forked](../bugs/rolled-back-control-members.md).
Three patches had softened the first: a tip for each member's disk, [a quorum only for versions that a member lacks](../bugs/a-reboot-while-a-zone-is-down.md), and a count of half of the heads.

## The rule

**A version is shown once half of the voters have saved a receipt for it. A start needs more than half.** The two sets share a server, so the founders learn of every version that was shown.
No member's disk is trusted, so whole, old and empty ones take the same path. Only if a receipt names a version that nobody within reach has do they wait for everyone.

## Options

`go test ./internal/control/ledger -run XXX -bench Change -benchtime 100x`, twice, on four cores of a busy 32-vCPU VM. The three members and all servers share those cores, over TLS, and the servers have no disks.
So the times are nearly all CPU, which a real fleet spreads over its machines.

| Who asks whom | Requests for a change, at 250 servers | Time at 60 | at 250 | at 1,000 |
|---|---|---|---|---|
| Each member asks three (0.4.0) | 9 | 2.3 to 3.1 ms | 2.1 to 2.6 | 2.3 to 2.7 |
| Each member asks all (a prototype of five lines) | 750 | 6.5 to 6.7 | 29 to 32 | 200 to 205 |
| **The leader asks all, and tells the others through etcd** | 250 | 4.8 to 6.2 | 13 to 16 | 45 to 52 |

With 250 real processes of `baton up` on the same four cores, of which they used half when idle, 40 buckets were created one after another, twice. The median call took 189 and 241 ms, against 149 and 187 with 0.4.0.
Each cost the members 10 to 20 ms of CPU, against 2 to 10, and all servers together 400 to 470 ms, against 290 to 380. The two programs differ in more than this rule, so that is only indicative.

- **Batching.** Each server has at most one request out, and the next names the newest version, so a slow disk takes many versions in one sync. Answers are weighed in batches: weighing after each is quadratic.
  The controller already puts all that is waiting into one version, so slower versions are also fewer.
- **A receipt for a range of versions ahead** would make nearly every change free. It was only reasoned about: after each power cut the receipts would name versions that nobody has, which is the case that needs everyone.
- **Asking only a bare quorum** halves the requests. But the sets then share a single server, and its disk may go back in the same power cut. Asking all makes that rare, and needs no second round when one is slow.
- **A strict majority on both sides** was the first plan. With six servers, a zone and one more leave three, and two such sets can be disjoint, so no tie-break serves every case.
  Giving ties to the showing side does, and deletes the tie-break. A start with exactly half now always waits.

## What the plain rule lacked

- **A fence.** The founders only read the receipts. A member out of their reach could collect receipts just afterwards, and show a version that the new epoch lacks.
  So the founders first have the servers save the new epoch, and judge by those answers. A server that knows of a later epoch counts for no earlier one. A change of members already worked so, and now every founding does.
- **Answers while the config is frozen.** Each question waited for the last version written, so `baton status` would have hung exactly when most servers are down.
  [An earlier entry](../bugs/one-dead-machine-refused-every-key.md) rejected answering from the last version shown, since another member might have shown more. Now a version is shown only by a write to etcd, so one linearizable read tells.
- **New addresses.** A server calls one member, and the prototype had each member go by its own callers, so none found a quorum. The members now pool those addresses in the status that they poll anyway.
- **Names.** A receipt was counted for whichever server the config had at that address, so one server could count twice. It now names its server.

## The upgrade

A member of 0.4.0 still shows a version after two receipts. So until the config has format 5, founders wait for all voters but one, and questions wait for the last version written.
The announcement is eight more bytes on a value of which 0.4.0 reads the first eight. A new member always tells an old founder that its disk may be old, since a missing field would mean that it is whole.

## Cost

- The config is frozen while most servers are down. A salvage of most servers needs `baton control recover --lost` first.
- With two zones, the larger cannot be down for a change, nor an equal one for a start. With two hosts, a start needs both: members that had not rebooted used to do with one.
- During the upgrade, members that restart together wait if two servers are down. With their tips they did not.
- One small request and one write to the records' journal on every server, for each version.

After a power cut of nine servers under load, with two left dead, the longest refusal of a key with no dead owner was 1.8 s. Before, it did not end.
The change deleted 567 lines of the product, with the members' tips and verdicts on their disks, and added 662. The fence, the announcements and the names are the difference.

**Tests.** `TestEveryMachineRebootsAndTwoServersStayDead`, `TestTheConfigChangesWithoutAZoneAndOneMoreServerButNotTwo`, `TestMembersBeginWithMostServers`, `TestServersThatVouchIncludeOneThatHasNotedEachVersion`, and those of `planeMutants`.
The simulator has a stand-in for the ledger, so the rule is tested on real members, and its overlap on every layout of five servers.

## Details that the manual leaves out

These hold at format 7, and go with [operate/troubleshooting.md](../../docs/operate/troubleshooting.md).

"Half" and "most" count every zone the same if there are three or more. Otherwise they count every host the same if there are three or more, and otherwise every server.

| Down | The config changes | Members that restart together begin again |
|---|---|---|
| One zone of three | Yes | Yes |
| That, and one more server | If its zone has two or more | If its zone has three or more |
| The smaller of two zones | Yes | Yes |
| One of two equal zones, or of two hosts | Yes | No |
| The larger of two zones | No | No |

Both columns also need most of the control members. With two zones, one zone has most members, so its loss stops the control plane.

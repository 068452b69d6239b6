# Any member passes a call on

## The problem

The controller alone lost its links to three of six servers. Those could not boot, or make or list buckets, for as long as that lasted, though they reached both other members. That is one fault.
The leader [gave way](../bugs/a-controller-that-no-server-reached.md) only to a member that heard more servers than it did, and another member [hears only those that the leader misses](../bugs/a-controller-that-some-servers-do-not-reach.md).

## Options

Only the last was built.

1. **Give way to any member that hears a server.** If no member reaches every server, the lead goes round for ever, and each change of controller costs a full report from everyone.
2. **Every member always passes calls on.** It needs no new field. But a server stays with whichever member answers, so two thirds of all reports would take two hops, and a follower's pause would silence a third of the fleet.
3. **A caller asks for it.** After a call that got no answer, its requests say that they may be passed on. While they are, it tries the controller in the background, and goes direct again once that answers.
   No timer is involved, and no request waits for the probe.

A first draft of the third had the caller name the member that it could not reach. With another member dead, that name was overwritten in each round, so it became a plain flag.
A request that was passed on and got no answer counts as one that may have taken effect.

The config's receipts need the other direction. A member that sees a version wait for 250 ms [asks the servers itself](the-config-rests-on-most-servers.md).

## Cost

- A server behind the cut loses one report, and then has one more hop. If the controller reaches under half of the servers, each change of the config takes 250 ms longer.
- The periodic audit runs in the controller, and is not passed on. It failed if the controller reached no server, until [members relayed its calls](../bugs/an-audit-behind-a-cut.md).
- Servers and members of 0.4.0 pass nothing on, and new members no longer give way. So during the upgrade, a controller that is cut off has to be restarted.

It deleted 82 lines of the product, with `audience.go`, and added 72.

**Tests.** `TestTheControllerAloneIsCutOffFromServers`, under checked load. `TestRequestsArePassedOnForAsLongAsTheControllerIsOutOfReach` and `TestARequestThatWasPassedOnInVainMayHaveTakenEffect` each have a mutant.

# What the console still gets wrong

Six faults were reported from a browser. **None is fixed, and none has a test.** The causes below come from reading the code.
They were not reproduced, no option was built, and the only figures are the report's.

## The busiest buckets do not change at low rates

After two buckets swapped rates of 8 and 2 a second, the list showed 5 and 4 for 200 s.

The first guess was the console or `BusiestBuckets`, but both only pass on what owners report. `Owner.load` reports a new rate
when it differs from the last by 20% **and by more than 10 a second**, or has fallen to 0. No two rates under 10 differ by that much.
So the old reading stands until the route's size or strain changes, or the server sends a whole report.
`baton_cluster_bucket_ops` has the same readings.

| Option | Cost |
|---|---|
| Lower `noticeableOps` | Counts are noisy at low rates, so most routes in light use would report in most periods |
| Report a route in use again after a fixed time | Steady reports from every such route, each with one period's noise |
| Sum the difference between the requests served and those that the last report predicts, and report when the sum passes a bound | A field for each route. Noise mostly cancels, and a lasting change adds up |

The third looks best. Each changes the servers' reports, so it needs the simulator and the mutants, and a count of reports with many routes.

## The timeline runs on while the cluster is stopped

`app.js` draws at `Past.now()`, which is the page's clock plus the controller's last offset. Once that time passes a planned start,
`outlook` says "Opening", though nothing has been heard. While the page is marked as stale, it should draw at the time of the last
sample, and give that sample's age. Today it says only "What is shown is old".

## No coded bytes, and a margin of -1 shows as 0

The overview has both values. `codingNote` leaves out `coded_bytes`, and `showSummary` clamps `failures_tolerated` at 0.
`verdict` also takes -1 for "One more lost server would lose files", unless a worse verdict comes first.

## "0 of 9 servers up" after a change of controller

A server's health is `unknown` until the new controller hears from it, and the figure counts only `up`.
Keeping the old count would hide a real outage that began with the controller's death. It is better to show how many are not yet heard from.

## With no controller, a token's holder cannot sign out, and loses the list of members

These two have one cause. `Console.identify` asks the controller about a credential at each request, and answers 502 before any handler runs.
A password's session is checked in the console's memory. `TestTheMembersAreShownWithNoController` signs in with the password, and so passes.

- The console keeps no session for a token. The page can forget the token without asking.
- Adding the members to that 502 would give their addresses to anybody who sends the tokens' prefix. Remembering good tokens would let
  a revoked one see them. The safe option is for the page to keep its last list, marked as old. `askForOverview` now empties the list.

## What is shown of the newer features

| Feature | Today | What is missing |
|---|---|---|
| Stand-ins | A lane in the timeline, and a loan among a bucket's windows | The table of servers leaves out `lent_routes` |
| Versions | A bucket's versioning, and the number of its lifecycle rules | Versions are counted with files, not apart |
| Gateways | Nothing | The overview has no list of them |
| The backup's age | Nothing | The overview lacks it. `backup create --metrics` writes it to a file for Prometheus |

## How to test these without a race

`TestTheConsolesVerdict` has a scripted controller, which can hold a margin of -1, unknown servers or a plan for as long as a test needs.
For the timeline, make that controller fail, and then move the page's `Date.now` past the plan's start.
`Owner.Loads` takes its period as an argument, so the rates need no clock.

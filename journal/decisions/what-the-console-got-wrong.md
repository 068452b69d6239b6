# What the console got wrong

These faults were reported from a browser. Each now has a test in Chromium, which failed on the old code:

    go test ./test -tags browser -run 'ConsolesFigures|OfAStoppedCluster|FollowLowRates'

## The busiest buckets did not change at low rates

After two buckets swapped rates of 8 and 2 a second, the list showed 5 and 4 for 200 s.

The first guess was the console or `BusiestBuckets`, but both only pass on what owners report. An owner reported a new rate
when it differed from the last by 20% **and by more than 10 a second**, or had fallen to 0. No two rates under 10 differ by that much.

Reports must stay rare, since a server may hold thousands of routes. `TestRandomArrivalsTakeFewReports` gives one route random arrivals
for 20,000 periods of 2 s. Each cell has the share of periods with a report, and the mean error of the controller's rate:

| Rule | 1 a second | 2 | 8 | 30 |
|---|---|---|---|---|
| The old one | 0%, 1.00 | 0%, 2.00 | 0.0%, 4.01 | 6.2%, 3.12 |
| Report a change of 1 a second, not 10 | 28%, 0.72 | 37%, 0.78 | 52%, 1.57 | 22%, 3.10 |
| Add up the requests that the last report did not predict, less 20%. Report their mean rate when the sum reaches 8 | 16%, 0.59 | 5.3%, 0.41 | 3.3%, 0.71 | 5.7%, 2.52 |
| The same, at 32 | 7.2%, 0.77 | 3.0%, 0.52 | 0.0%, 0.72 | 6.2%, 3.11 |
| The same, at 16 | 11%, 0.67 | 3.6%, 0.44 | 0.2%, 0.54 | 5.8%, 2.88 |
| **At 16, and a route is idle only after 6 s of silence** | 0.7%, 0.14 | 0.0%, 0.16 | 0.2%, 0.54 | 5.8%, 2.88 |

- With a sum of 32, a change from 0 to 3 or from 15 to 9 took over 10 s to show. With 16 both show within 10 s.
- The sum alone was expected to do, and did not. At 1 a second, one period in seven is empty. Each was reported as 0, and the bucket left the list.
- The cost is at 0.1 a second: 1.9% of periods now report where none did, and the reading is no better. At 100 a second nothing changes.
- There was a second fault. A whole report, as to a new controller, did not update the owner's note of what it had reported.
  So the controller could keep a rate for a route that had gone idle.

Reports were not counted on a real cluster with many routes.

## The page

| Fault | Fix | Rejected |
|---|---|---|
| With the cluster stopped, the timeline ran on, and a plan turned to "Opening" | The timeline stops at the last overview, and the page gives its age. A lane's words always go by the last overview's time | Only stopping the timeline: a page is marked as old after 2.5 s, and could say "Opening" until then |
| A margin of -1 showed as 0, under "One more lost server would lose files" | It shows -1, and "Some files cannot be read" | |
| A new controller showed "0 of 9 servers up" | It shows "Counting", and how many have been heard from | Keeping the old count would hide an outage that began with the controller's death |
| With no controller, a token's holder lost the list of members | The page keeps its last list, with "was up" | The console cannot check a token then. Sending the list would give it to anybody, and remembering good tokens would admit a revoked one |
| That holder could not sign out | The page forgets the token without asking. Ending a password's session asks no member either, which it did during a rotation | |

A token's holder who reloads the page during the outage still gets only the number of members that answer.

## Gateways and the backup

The cluster knows neither, so `baton console` takes `--gateways` and `--vault`, and asks them itself. These options were not built:

- **Servers report the gateways that call them.** That needs no flag, and covers gateways on loopback. But a dead gateway would vanish
  from the list, just when it matters, and each report would grow with the number of gateways.
- **The console reads the file of `backup create --metrics`.** That needs no key to the vault. But the file is on the backup's machine,
  and still looks good after the vault has been emptied.

A bucket's versions are still counted with its files, since its usage has one count for both.

## The deploy guide, as typed

The guide was followed with one network namespace for each of its six machines, and without systemd or the user `baton`.
`baton bench` failed with `certificate signed by unknown authority`: `init` came before the certificate, and so had no `--ca-file`.
The two steps have changed places. After that, the bench, a redeploy, a gateway, and a move through a console with a credential all worked.
`ca_file` is an absolute path, so a `cluster.json` that is copied to a console's machine must be edited before `--gateways` works. The error now says so.

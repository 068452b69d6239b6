# One rule for hosts, without an outage at the upgrade

## The problem

[A host under no domain](../bugs/a-host-under-no-domain.md) has two meanings. Clusters that began with 0.4.0 refuse it. Older ones read the bucket from the path, since their clients use a balancer's name that nobody had to give.
There, a PUT of `logs/today` to `misspelt.s3.corp.test` overwrote the file `today` of the bucket `logs`. `TestAnUpgradedClusterRefusesAMisspeltBucketInTheHost` showed it.

## The options

| Option | Why not |
|---|---|
| Refuse as soon as a server has the new program | Every client behind an unnamed balancer fails in the middle of a rolling upgrade |
| Learn the domains from requests | The first misspelling would become a domain |
| Refuse once any `--domain` is given | A cluster that is given none keeps the bug |
| **Refuse from format 5, and hold that back while such a host is in use** | Chosen |

A server reports the unknown hosts of signed requests that it has served in the last hour, at most 16. The controller leaves the format at 4 while a running server reports one, and `status` names the host and the flag.
One server with the flag releases all the others at once, since each forgets a host that the config covers.

The first design had only the hour. But a server remembers nothing at its start, and after a full stop the format would rise within a second, before any client had come. So an old cluster also waits until every process has been new, and no host reported, for 30 s, or `grace` if that is less.
A longer watch would catch rarer clients, and keep every other fix of format 5 waiting. A client that it misses gets a 400 that names the flag, and loses nothing. So no safety rests on either time.

The client's tests had run under the old rule, and the new one failed seven of them. `RoundTrip` promises to take any host, but sent it on, so on a cluster that began with 0.4.0 it got 400. It now signs with its first endpoint's host.

## What it costs

It adds about 145 lines. Until the format rises, the old rule and its bug stay, and any holder of a key can prolong that by using new names. `status` shows them.
The next release runs beside format 5 only, and can delete all of this, with `admitUnknownHost` and `refuseHostsName`.

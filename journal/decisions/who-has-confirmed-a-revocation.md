# A revocation says who has confirmed it

## The problem

`baton key revoke` promised that no server takes the key, including those that it could not reach. It inferred that: a few servers that are cut off refuse keys after 20 s, so it waited that long unless they might be most servers.
But they count "most" by whichever config they have. So the members kept [the last 256 sets of voters](../bugs/revocations-and-earlier-electorates.md), and the command asked 32 servers what they had last seen of each silent one.
Patches followed for [drains](../bugs/a-revocation-refused-beside-a-drained-server.md), [taken names](../bugs/a-revocation-after-a-name-was-taken.md) and [older programs](../bugs/revocations-beside-older-programs.md).
Five tests that were expected to fail still showed it wrong in both directions.

## The rule

The command reports what it has seen. It names the servers that have answered with a config that lacks the key, and those that have not. It exits with 0 only if there are none of the second kind, and otherwise with 2 (202 over HTTP).
A repeat asks again, since the config remembers revoked keys. The servers' lapse after 20 s stays, but no answer of the command rests on it.

## The choice that was left: servers that have gone

The config keeps every server for ever. These were reasoned about, and the last was built.

1. **Count them all as unconfirmed.** That infers nothing. But every fleet that has ever retired a machine then gets 2 from every revocation, and scripts learn to ignore it.
2. **Count none.** That keeps the old bug: most servers are cut off, a salvage writes them off, and the command succeeds while they take the key.
3. **A third exit code.** It is the first option under another number.
4. **A drained server has left, and one that was written off has not.** A drain hands routes over with a quorum's consent, and promises that the machine may be destroyed. Such a server is named, and not counted.
   A salvage rests only on an operator's word, so its server stays unconfirmed until one starts under its name.

A process whose name another has taken is in no config, so nothing can ask it. It takes keys for over 20 s only if most servers are in that state.
That now takes an operator's declaration, or new processes at their very addresses, because [the config does not change without half of the servers](the-config-rests-on-most-servers.md).

## Cost

- With one server down the command exits with 2 at once, where it used to exit with 0 after 20 s.
- A drained server that was left running, and is cut off, may take the key until its lapse, though the command has exited with 0. The command names it.

It deleted 313 lines of the product and added 159. Members no longer work out the voters of every version.

**Tests.** `TestARevocationNamesTheServersThatHaveNotConfirmedIt`, `TestAServerThatAnswersWithAnOldConfigHasNotConfirmedARevocation`, `TestNoChangeOfTheFleetConfirmsARevocationThatMostServersHaveMissed`, each with a mutant,
and `TestRevocationReachesAServerThatWasCutOff` on real processes. The simulator's `TestTeams` fails a run in which a server that was named as confirming takes the key.

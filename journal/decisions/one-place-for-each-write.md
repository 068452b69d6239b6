# One place for each write

**Problem.** Nine rules kept a write that was held up from undoing a later one: L1 to L7, T4 and T5, in 1,100 words. Five types held what a call knew: `Sight`, `Pulse` with its trail, a ticket, `Rank` and `removalAge`.
Each had its own idea of "from before the client can have left", and its own way to learn it. Two wrong answers were open, and a third turned up as the five were compared.

**Choice.** One type, `Place`. Every query that a call makes of its key goes through one pure function, `standing.step`, and `decide` compares the key's value with the result. [Records](../../docs/internals/records.md#late-writes) has the three rules.

## Why it is safe

Say that B begins over 300 ms after A's last byte. A's place is a ballot that two owners had heard of while A was in time, so before B began. That is A's own announcement, or a record's ballot, which was announced or promised before it was committed.
B's first query meets one of those owners, or runs under a later window, as it must after a restart or a floor. So B's ballot is above the place, and A does not replace B's value.

If B is still under way, A commits either under its own announced ballot, which is lower, or by a round with a lineage, which tells B to go on top. If B was a delete that owners may have forgotten, their marks refuse A's query under its old floor.
A reservation is announced before it is signed, so all its attempts have one place. The query that a long call repeats only moves its floor, or raises its place while it is in time.

## What a late call asks the owners

| Option | Result |
|---|---|
| For how long no other write has *begun* ([the patch](../patches/places-by-announcements.patch), which covers saves, deletes and copies with no reservation) | 300 seeds pass, and 104 of 117 scripted tests. Three show new refusals, and in two a write that waited for room replaces a later save. |
| **For how long they have had the key's *record*,** which they already say | Every scripted test passes with its old expectation, but for two known bugs that no longer show. |

The first was the plan. It was not taken further, for reasons that follow from the protocol and were not measured:

- **Announcements do not move with a route, and records do.** A handover can open and settle between two queries of a long call. The new owners know nothing of what the old ones heard, so the call needs a rule about records anyway.
- **A write that announces itself and dies** refuses a late one, though nothing would be undone.
- **Owners of format 6 give no such answer.** Throughout a rollout, late writes would be refused with no rival. The second option changes no message and no stored field, so old and new coordinators see each other's writes as before.

What the first would gain stays open. A held-up write can still land while a later copy works, which is then refused. A renewal still refuses a call that is late at its first query.

The two wrong orders came from raising a place that the write already had. So a late answer raises the place only of a call that has none, or that can go beneath nothing. A call that waits for room asks nothing until it is late.

## The three wrong answers

| Bug | Cause | Fix |
|---|---|---|
| [A removal of null and a conditional save both won](../bugs/a-removal-of-null-and-a-swap-both-won.md) | A reserved removal put itself before any later null version | Only before a plain save from after its reservation. Otherwise the lineage says whether an attempt has won, and if none has, the client starts again. In 300 races with boto3, both won in none. |
| [An abandoned save landed after a removal that found no null version](../bugs/a-save-after-a-removal-of-null.md) | The removal left no trace | It commits a head that changes nothing. Its costs are a delete's. |
| A reserved write undid a later change of tags | Tags were compared by counter alone. A floor makes owners forget announcements, so a later change can have a lower counter than a place from a clock that was ahead. | They are compared by window and counter, as values are. `TestARetagAfterAHandoverOutlivesAPlaceFromAClockThatWasAhead` |

An earlier fix of the first lost saves, since a DeleteObjects starts a key again on its server, and another attempt may have answered by then. It now does so for no later null version, and refuses that key. That is the one new refusal.

## What stayed

**A late conditional write still waits for a rival that is under way,** to get 412 and not 503. That is no rule of safety, and was meant to go.
These are the failed tries in `TestConditionalWritersTakeTurnsOnSlowDisks`, summed over `-shift 0` to `-shift 5`:

| Writers, and their syncs | Tries, about | Nine rules | One place | One place, with no such wait |
|---|---|---|---|---|
| 3, 900 ms | 2,900 | 68 | 66 | 64 |
| 3, 300 ms | 10,900 | 102 | 93 | 140 |
| 12, 300 ms | 38,000 | 980 | 1,023 | 3,575 |

**A long call still holds its key's turn,** since the guarantees promise that. It is a third of the code, with a Complete's care not to wait for itself.
An Abort and a Complete still count parts, which have keys of their own, and gateways keep their second.

So the guess that 650 lines would go was wrong. About 100 did: 54 of `coord`, and 47 of `object` and `upload`. What has shrunk is the number of things that a new kind of write must get right: it takes a `Place`, and asks it.

## Refusals

These are the failed calls of about 104,000, on 32 cores of an AMD EPYC, with the two programs in turn. Every promise held in all six runs.

    baton demo --gateways 2 --buckets 1000 --keys 1 --size 300KB --tail 1 --puts 0.22 --rate 3000 --swappers 8 --fault pause --outage 3s

| Nine rules (d3adf88b) | One place (2dd51dc4) |
|---|---|
| 1,109; 1,288; 1,284 | 170; 518; 539 |

Both were overloaded: the p99 of a PUT was 1.8 to 3.5 s. The calls were not sorted by their errors, and the difference is not traced, so it is no claim of a gain. At 400 calls a second on six servers, neither failed any in six runs.

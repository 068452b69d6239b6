# Replacement and salvage

**Replacement keeps no state of its own.** A route needs it if it will have an owner that is dead, and counts against the cap if only its older windows name one.
Both follow from the config, so a new controller carries on. It only loses how long each server has been down, which delays it. Recording each batch as a plan was
rejected by reasoning: a dead server's 2,000 routes would push the operator's plans out of the history. The same pass takes from a drained server whatever other plans
still bring it, so `drain` need not reason about loans or later moves.

**Targets** are chosen mainly by what they are about to receive. Choosing the least full, as `drain` does, would send everything to one new server and its one disk.

**Mass outage** is three servers or more that are also a third of those with routes. A share alone would stop a cluster of six from repairing two losses. With three zones,
a third is one zone, and replacing it would add half to every other disk.

Measured on a 32-vCPU AMD EPYC VM with one virtio disk (ext4) for all seven servers, at a load average above 140 from other work. After
`baton bench --buckets 300 --keys 20 --size 200KB --tail 1.5 --keep` with `replace-after=1s`, a server with 412 MB was killed, and `status` showed no route short after 6.2 s.
Of that, 2.5 s is noticing and `replace-after`, and the window starts 3 s later, while its owners copy ahead. `dd conv=fsync` wrote 419 MB there in 1.4 s. So at this size
the waits are the limit, and the figure says little about 30 TB.

**Salvage marks owners in the window, and does not just lower its quorum.** With a bare quorum of one, a lost server that was only cut off could be that one, since an answer
says for itself since when its sender counts. A written-off place never counts. Giving up also registers a boot with a lost disk, so no later vouch reaches behind it.

**It goes back to the last window that all three owners pulled.** A window settles on two pulls, and those can be the two that were lost. The survivor may then hold almost
nothing, while the previous owners still hold everything older. So `Settled` falls back, the only time that it ever does, and the lost owners' reports cannot settle it again.

**What it cannot do.** Two given-up servers that still run, cut off together, are a quorum by their own config. No rule without a clock can stop them, so the command says to switch them off.

With two of six servers killed under 500 requests a second and `salvage` run 3 s later, the 8 routes were refused for 3.7 s, and the history check found nothing lost:
the third owner is normally milliseconds behind. `TestSalvageServesWhatIsLeftAndNeverCountsTheOldDisks` arranges a real loss.

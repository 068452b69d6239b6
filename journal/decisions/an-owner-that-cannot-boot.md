# An owner that cannot boot

## The problem

A restarted server answered nothing until the controller had registered its boot. So if two processes restarted while the control plane was down, the routes that they shared refused until it was back, although both machines could prove their disks whole.

## The rule

**A process that fails to boot answers for its records under its last boot, if its machine proves that it is no different from the last process after a pause.** It is then an *interim owner*. Pauses are already safe, whatever the config has done meanwhile.
The proof has three parts.

1. The last process has ended, and the disk has all that it showed. The [tip](../bugs/a-vouch-for-a-disk-that-went-back.md) proves both.
2. **No announced ballot is forgotten.** Owners keep those in memory, so that an abandoned write loses to a later one. That is why a restarted owner takes writes only under a new window, which only the controller can make.
   So the machine now also keeps a ceiling on their counters in memory, 50 ms ahead. The interim owner has every write count past it. Syncing each announcement instead would add a sync to every write.
3. **The last process has not told others where its log ends.** Those [last words](../bugs/a-reboot-beside-a-dead-owner.md) prove a disk whole after a reboot. Had an interim owner acknowledged more since, they would vouch for a disk that has lost it.
   The first draft missed this. Now a process that says them withdraws its ceiling first, and one that hears no controller as it stops says nothing.

An interim owner coordinates nothing, reports nothing, and has no background work. Once the boot is registered, its last answers are awaited, and the server starts as usual.

## Rejected, by reading what rests on a boot

**Go on as a whole server under the old boot.** A holder's reports are numbered within a boot, so the controller would drop them. Holders compare their pieces because a boot begins an epoch.
The config's note of the log's reach is tied to one run, and `redeploy` and `wait` tell processes apart by their boots. Each would need a patch.

## What still waits for the control plane

- The server's S3 port, and its pieces. Files are read from their other holders, and new ones go to groups with enough other holders.
  So a cluster of three takes only small files meanwhile, and a file whose third copy was never made cannot be read.
- A route that has not completed a window since the server's last boot, because only the lost memory knew whether it had been pulled.
- A server that was stopped in good order while the control plane was still up, and any whose machine has rebooted.

## Cost

- Up to 20 writes a second to a second file of 16 bytes in `/dev/shm`.
- A key whose date is far ahead raises the ceiling, and with it the dates of the files that are written through that interim owner.
- A machine that reboots in good order while it hears no controller now comes back in doubt.

On six servers under checked load, on four cores of a busy 32-vCPU VM, the longest refusal was 1.4 s, of which 1 s is the first attempt to boot. The change added about 190 lines, and deleted none.

**Tests.** `TestTwoProcessesRestartWhileTheControlPlaneIsDown`, in the simulator and on real processes. Each part of the proof has a script and a mutant:
`TestADiskThatWentBackAnswersNothingWithoutTheControlPlane`, `TestAnInterimOwnerCountsPastTheProposalsThatItHasForgotten` and `TestAProcessThatHasSaidItsLastHasNoInterimOwner`.
Every seed fails if an interim owner answers from a disk that has gone back.

Plain seeds reach that in one run of a hundred. So for one batch of 600, every restart that had the proofs was held as an interim owner for up to 3 s, and 298 reached it. None failed, once the checker had been corrected:
it took a position that the interim owner had shown for one that an old disk lacked. The first guess, that the boot forgot what the interim owner had seen of other servers' logs, was not the cause. It was true, though, and is mended.

## What the full seeds found

Seeds 4235 and 4755 of `TestCoding`, two in 5,000, had a whole disk fail its check. The check compares the disk with a config, and assumed that nothing changes the disk meanwhile. An interim owner does: it splits and drops routes by later configs.
An interim owner has already proved its disk whole, so its boot now leaves that comparison out. `TestADiskIsWholeAfterItsInterimOwnerHasDroppedARoute` scripts it.
A later process needs no such exception: its check has the controller's config, which is no older than any by which an ended process dropped a route.

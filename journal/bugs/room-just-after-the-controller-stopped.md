# Overwrites got 507 just after the control plane had stopped

**Found by** a developer (a model), when an unrelated change shifted the schedule of `TestOverwritesNeverFailForRoom`. Two writers of seven were refused, on disks that were 70% live.

**Cause.** Owners believe for 5 s the controller's last word that every disk has room, and release nothing early meanwhile. A write waits 8 s for room, of which only 3 were then of any use.

**Fix.** If the controller has said nothing since a write began to wait, its 8 s start when that word runs out.

**Cost.** On a cluster that is really full, a 507 can take 13 s in the first seconds of such an outage.

**Test.** `TestAWriteWaitsForRoomUntilOwnersKnowThatItIsShort`.

# K17: repair took the room that writes need

**Found by** a tester (a model).

**How it showed.** Two dead servers of 14 filled the other disks of their zone.

**Cause.** A successor only had to have room for the slot or the route.

**Fix.** A move that nobody has ordered leaves a tenth of each server's space. The exception is a group that the next failure would lose.

**Cost.** On a fleet that is over 90% full, a dead server's files lack a copy or a shard until an operator drains it or adds servers. `status` counts those groups.

**Test.** `TestRepairLeavesRoomForWrites`.

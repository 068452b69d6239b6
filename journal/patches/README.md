# Patches

The code of designs that were tried and not kept. Each applies to the commit of its time, and its entry has the figures.

- [a-gateway-that-refuses-reads.patch](a-gateway-that-refuses-reads.patch): [A door that follows the cores](../decisions/a-door-that-follows-the-cores.md)
- [floods-and-overloads.patch](floods-and-overloads.patch): [A door that goes by the load](../decisions/a-door-that-goes-by-the-load.md)
- [busy-versioned-keys.patch](busy-versioned-keys.patch): [The outcome of a versioned write](../decisions/a-longer-lineage-for-versions.md)
- [coding-that-rests.patch](coding-that-rests.patch): [The goals for waits and CPU: what is met, and why the rest is not](../runs/the-goals-of-waits-and-cpu.md)
- [encrypting-once.patch](encrypting-once.patch): [Encryption at rest](../decisions/encryption-at-rest.md)
- [lone-commits-in-place.patch](lone-commits-in-place.patch): [No work twice in the stores](../decisions/no-work-twice-in-the-stores.md)
- [resting-between-versions.patch](resting-between-versions.patch): [What a version of the config costs the fleet (open)](../decisions/what-a-version-costs-the-fleet.md)
- [sealed-frames.patch](sealed-frames.patch): [Sealing a frame once, and why it was removed](../decisions/sealed-frames.md)
- [shed-narrowed-writes.patch](shed-narrowed-writes.patch): [Refusals for the longest queue](../decisions/refusals-for-the-longest-queue.md)
- [spreading-at-once.patch](spreading-at-once.patch): [Splitting by what the owners can carry](../decisions/splitting-by-strain.md)
- [trim-the-queue.patch](trim-the-queue.patch): [Nine faults at 70% of capacity](../decisions/nine-faults-at-seventy-percent.md); [Refusals for the longest queue](../decisions/refusals-for-the-longest-queue.md); [The goals for waits and CPU: what is met, and why the rest is not](../runs/the-goals-of-waits-and-cpu.md)
- [turns-after-a-stall.patch](turns-after-a-stall.patch): [Four bugs that had no test](../decisions/four-bugs-that-had-no-test.md)
- [ways-to-shed.patch](ways-to-shed.patch): [Refusals for the longest queue](../decisions/refusals-for-the-longest-queue.md)
- [diskless-coordinator.patch](diskless-coordinator.patch): [Two ways to take bytes past the coordinator that lost](../decisions/a-diskless-coordinator-and-receipts.md)
- [passes.patch](passes.patch): [Two ways to take bytes past the coordinator that lost](../decisions/a-diskless-coordinator-and-receipts.md)
- [stripes-model.patch](stripes-model.patch): [Coding across blobs](../decisions/coding-across-blobs.md)
- [carriers-benchmark.patch](carriers-benchmark.patch): [A gateway's reads share connections](../decisions/shared-connections.md)
- [threads-in-turns.patch](threads-in-turns.patch): [Threads that follow the load](../decisions/threads-that-follow-the-load.md)
- [count-messages.patch](count-messages.patch): [Messages that serve no call](../decisions/messages-that-serve-no-call.md)
- [places-by-announcements.patch](places-by-announcements.patch): [One place for each write](../decisions/one-place-for-each-write.md). It needs `go generate`.
- [relay-on-shared-connections.patch](relay-on-shared-connections.patch), which is for the bug scripts and still needed: [A second reading of the changed tests](../runs/a-second-reading-of-changed-tests.md)
- [cost-of-sessions.patch](cost-of-sessions.patch): [Sessions that are stored nowhere](../decisions/sessions.md)
- [choice-by-reported-load.patch](choice-by-reported-load.patch): [Queues behind the front door](../decisions/queues-behind-the-front-door.md)
- [pushes-under-overload.patch](pushes-under-overload.patch): [Pushes under overload](../decisions/pushes-under-overload.md)
- [pushes.patch](pushes.patch): [Gateways push uploads to their holders](../decisions/pushes.md)
- [huge-pages.patch](huge-pages.patch): [What is left of a call's CPU](../decisions/what-is-left-of-a-calls-cpu.md)
- [scripts-at-format-7.patch](scripts-at-format-7.patch), which is for the bug scripts: [The last check](../runs/the-last-check-of-the-cases.md#adaptations)

# A redeploy behind a whole repair

## The problem

A batch may stop only once the other holders of its groups have every piece. The manual said that those groups are repaired first, and no code put them first.
A holder's groups take turns evenly, so all of them finish together at the very end. A batch that needed one group of five waited for 483 of 500 pieces.

## The options

| Option | Why not |
|---|---|
| The controller names the awaited groups in its advice | A new message and a bound on it, for what the config already says |
| A class of its own in the pacer | A redeploy's convenience would pass blobs that are nearer to being lost |
| Always repair one group at a time | The batch's last group would still come near the end |
| **Each holder ranks its groups by the config, within their class** | Chosen, and the only one built |

`rankOf` asks `CanSpare`, as the controller does: could the group do without the batch, this holder, and the slots that are being moved? If not, its turns go to the head of their queue.
Groups that a later batch will need come second, so the time of a restart is not spent on shards that hold up nobody.

The batch now waits for 164 pieces, of which it needs 100. The figures are from fake time: `go test ./internal/server/blob/holder -v -run RedeployWaitsFor`.

## What it leaves

The whole redeploy still needs every group that lacks a copy, since each has two other holders to restart. It can end before the repair only where a wide group merely lacks a shard. The change adds 50 lines and deletes none.

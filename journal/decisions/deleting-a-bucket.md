# Deleting a bucket while the control plane stops

DeleteBucket has the controller append a closed window, lists the bucket under it, and then asks the controller to delete or reopen.
Other requests waited for that last step. If the control plane stopped before it, a file that had been saved between the deleter's
first look and the closing got 503 for the whole outage. `TestAClosedBucketIsServedWithoutTheControlPlane` shows it on the old code.

The simulator had stopped the control plane and recycled buckets for thousands of seeds without seeing this. It did both only in storms,
where a refusal may last as long as the storm. Its drills hold refusals to 5 s, and none of them deleted a bucket.

## Options

The first four were only reasoned about. Each fails on a short schedule.

| Option | Why not |
|---|---|
| Serve after a timeout | The request to delete may be on its way, or committed where no server has heard of it. A write would be acknowledged and then lost. |
| Serve only reads | Writes stay refused. And a record that one owner holds can be missed by the listing, spread by the pull, and read, just before the bucket is deleted as empty. |
| Fix the reopening window together with the closed one, a few seconds later | The same as a timeout: nothing stops the deletion once that window has opened. |
| Let a waiting request list the bucket itself, and go on if it finds a file | Two listings can disagree about a record that one owner holds. And once a DELETE is served, a slow deleter finds the bucket empty while others write. |
| **A verdict on the owners** | Chosen. |

Deleter and writer must agree on one bit without the controller, and the store already has a way to agree: a conditional write. Each closing
has one record under an internal name. The deleter writes `delete` after an empty listing, a request that has waited 2 s writes `keep`, and the
first counts. No message or stored type changed, and neither did the controller.

- The record is a tombstone, so quotas and listings pass over it and the sweep frees it. It is forgotten only when the floor has passed
  the closed window. By then the bucket has been reopened, and the controller refuses that closing's deletion.
- A request waits before it votes, or any poller would keep an empty bucket from being deleted.
- Servers do not remember verdicts. During such an outage, each pass of a request to that one bucket costs one more query.

## What remains

If `delete` has won and the control plane then stops, the bucket is refused until it is back. It holds no file, and may be deleted already.
A name that no bucket has gets the same 503 during an outage.

The first form of the drill `deleteWithoutControl` met this at its 36th seed. Its clients deleted the saved file through a server that had
not yet heard of the closing, so the listing was rightly empty. The drill now only reads and overwrites that file. In the other half of its
runs nothing is saved first, writes race with a paused deleter, and the history is the check.

    go test ./test -run StopsDuringADeleteBucket
    go test ./internal/check/sim -run 'ClosedBucket|DuringADeletion'
    go test -tags mutants ./internal/check/sim -run 'MutantsAreCaught/.*bucket'

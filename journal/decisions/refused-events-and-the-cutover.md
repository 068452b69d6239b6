# Refused events, and the mirror after the cutover

Both commands are left running, and each had a default that harmed every team.

## One refused event stopped all others

A post was repeated until it was taken. Now a refused post is halved, and the events at fault are kept in the state and posted again.

| Option | Why not |
|---|---|
| Drop the event after some tries, or write it to a file | An app that answers 500 for an hour would lose that hour's events, or need an operator |
| Set aside only after a 4xx | An app that crashes on a file answers 500, or hangs up. The manual's thumbnailer does. |
| Post an empty batch, to tell an outage from a bad event | Apps that read `Records[0]` fail on it |
| A queue for each bucket | One file would still stop its team |

Nothing is lost by setting aside, so a wrong guess costs only order, which the sequencer gives back. Only failures that cannot be an event's still hold everything.

## The mirror did not know of the cutover

| Option | Why not |
|---|---|
| The first `--delete` run that succeeds ends the move | People repeat such runs for weeks before they cut over |
| A command that ends the move | Whoever forgets the job forgets that. Revoking the key does as much. |
| Others' writes in the same bucket | Most teams are idle, and their buckets would be emptied |
| **Others' writes in any bucket of the run** | Taken. A trial write before the cutover costs an `--accept-loss`. |

A new state has no record to compare with, so there the sign is a bucket that has files already.
Until the apps' first write nothing tells the two sides of the cutover apart, and that stays a known issue.

## Details that the manual leaves out

These hold at format 7, and go with [operate/events.md](../../docs/operate/events.md).

After any other failure, one bad event must not hold up the rest. The command finds the events at fault, names them in its log, and goes on. It keeps them in `--state`, and posts them about every 10 s, until the webhook takes them or a later event of their file, or their bucket is deleted.

# A gateway that pauses in mid-body

## The problem
A reviewer (a model) found two faults by reading [the gateway](a-gateway-for-stock-clients.md). Both concern an upload
that gets a date and no reservation: one on an autosaved key, or a form or chunked body that the gateway does not keep.

1. The gateway pauses with the body's end in its socket. The client leaves unseen, and saves with `If-Match`. The server
   has not paused, so rule L5 puts the old PUT on top.
2. The server counts from the date, so the upload is late after 1 s though its client is still sending. A form or a
   conditional PUT gets no help from L5, and is refused after a handover.

They have one cause. A server asks its own kernel when the client's last byte came, and its own pulse whether it has
paused since. It knew neither fact of a gateway.

## Options
They were judged by argument, and only the last was built.

| Option | Why not, or why |
|---|---|
| A gateway that has stalled withholds the body's end | It can pause between its check and its write. The second fault stays. |
| Reserve again after the body, as the Go client does | That write has no pulse. A gateway whose server reads slowly is late, so a large PUT would starve beside an autosave. |
| No L5 for a dated write | It starves in the same way. |
| Any wait for a dated body breaks the pulse, and nothing more | It is safe, but a client that rests for a second is refused beside an autosave. |
| **That rule, and the body ends in the date of its last byte** | Chosen. |

The server measures the wait, so no check of the gateway's can go stale. A pause after the tail was made leaves an old
date and a gap. A pause that the server spends wholly on earlier bytes has delayed nothing, and falls under L5's stated
limit. The gap is half of L5's second, since buffers hide the start of a pause. The rule still rests on that second, as
L1 to L7 all do: behind a hidden close, no byte proves that a stock client is present.

The date travels in the 512 bytes that already carried the Go client's newer token. A chunked body has no length, so
the server holds its last 512 bytes back.

## Cost
A dated upload of over 1 MiB makes one more request, for the time. A dated form of that size is now read to its end
before it is stored. The product grew by about 140 lines, and no mechanism was deleted.

## A mistake
The first version put the tail after the body's announced size. That size leaves out the framing of chunks, so a chunked
upload got 400. `TestADatedUploadsTailIsNoPartOfItsFile` found it.

## The review's other findings
- A won bid skipped the look that notes the file which a write replaces, so that file's parts waited for reclaiming.
  `TestAWonBidFreesThePartsOfTheFileThatItReplaces`
- A gateway started with the root's, an admin's or a backup's key, and `baton demo` gave it the root's. It now refuses a
  key that may list every bucket. `TestAGatewaysKeyReadsRoutesAndNothingElse`

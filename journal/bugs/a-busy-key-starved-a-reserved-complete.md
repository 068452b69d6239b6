# A busy key starved a reserved Complete, and a part waited for itself

**Found by** testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| Beside 32 writers of a versioned key, 8 of 8 Completes failed through a gateway, and none at a server. | A Complete reserves the key's value, so each save ended its reservation. After two of those the gateway sent it with its date, and it was late by then. The Go client never stopped reserving. | If the key's lineage shows four writes within 500 ms, the server gives no reservation. The client dates the call, and may repeat it, since a claim on the upload makes its attempts take effect once. |
| Through a gateway, a part that was sent again at once took 252 ms, and not 5. | A reserved part is written by a round. A part's commit leaves its proposal, so that later sendings count past it, and so left its turn too. | The commit ends the turn. |

**A regression.** At first the client offered this in a header that began with `X-Baton-`, which servers refuse if they do not know it. So no Complete had a reservation, and each stayed with one server. The test of the offer had a stub in the server's place, and the tester's script passed by that very accident. `TestStockClientsNoticeNoFaultBehindAGateway` failed by it now and then. The offer is now `Baton-May-Repeat`, which older servers ignore (`TestAServerReservesAComplete`).

**On slow disks.** A tester (a model) then had 12 of 12 Completes refused at a gateway, with syncs of 80 ms and one save every 300 ms. That key was not busy by the rule, though its gaps were shorter than a Complete. The span is now 500 ms and 24 of the server's usual commits, up to 5 s.

**Cost.** A second attempt at such a Complete is usually late, and is then refused if the key has been saved again, as one that a server has held up would be.

**Tests.** `TestACompleteOfABusyKeyIsDatedAndOutlastsItsServer`, `TestWhichKeyIsTooBusyForTheReservationOfAComplete` and `TestAReservedPartThatIsSentAgainDoesNotWaitForItsLastSending`.

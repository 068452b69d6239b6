# The console's false figures

**Found by** a tester (a model), in a browser.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Idle buckets led "Busiest buckets" for five minutes after a load | Clean-up's inspections counted as traffic | They count no more | `TestCleanUpIsNoTraffic` |
| A drain with nothing left showed "Moving files' bytes". `baton drain` said "100% done", and spoke of salvage | The server kept the strays that any move leaves. Only the command knew, and it had one phrase for all strays | A plan says what its server is kept for, and the command stops at 99% until it is over | `TestADrainSaysThatItWaitsForTheLeftoversOfItsMoves` |
| A drain that was undone showed as complete, and reopened with the next drain of its server | Its state was read from the server's | The plan records the undo | `TestADrainThatWasUndoneStaysUndone` |
| A finished rebalance reopened | Any later move out of one of its groups looked like its own | A handover records the epoch whose completion ends it | `TestAFinishedRebalanceStaysFinishedWhileItsGroupsMoveAgain` |
| The stand-ins' lane counted 85 routes, and the status 69 | It counted windows | A route counts once in a lane | `TestTheTimelineCountsARouteWithTwoStandInsOnce` |
| A new controller showed two failures to spare beside a dead server | The page gave a figure that counted on unheard servers | It shows "Counting" | `TestTheConsolesFigures` |
| In an outage, a bucket's card showed the last bucket's owners. A double click on "Sign in" drew every lane twice | The card waited for an answer, and the button stayed enabled | Typing clears the card, and the click disables the button | `TestTheConsoleBesideSlowAnswers` |

Each of these tests failed without its fix. The cap of 99% has no test. The two in a browser check what the page makes of the new fields, against a scripted controller.

**Rejected.** Asking only about the server that a handover replaced would have needed no new field. But a narrow group does not say which slot a former holder had, so a server that returned and left again would still reopen the plan.

**Cost.** Two fields of a plan in format 6. Plans that ended under format 5 can still reopen, until they are forgotten. Clean-up no longer adds to a route's strain.

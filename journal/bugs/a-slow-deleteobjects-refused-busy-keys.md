# A slow DeleteObjects refused busy keys, and other calls that a fault failed

**Found by** testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| Of 20 DeleteObjects of 1,000 keys on a busy machine, 3 refused a key that was being saved twice a second. With the bound of 300 ms, 5 did at a server. | The call was late before it got to that key, and a late delete replaces no save that it has not seen in time. | It begins with the files that were saved in the last minute, latest first. |
| A copy got 500 if its answer was lost and its source was then deleted or replaced. | The second attempt stopped at the source. | An attempt that cannot use the source looks for the copy. |
| A DeleteObjects whose answer was lost did not say that a null version had been a delete marker. | The reservation noted that only of versions with ids. | It notes it of null too. |
| After two of three zones were lost and the standby was promoted, a gateway stayed at 503. No release had this. | The last server still answered its probes. | A client follows a later reign unless some old server is ready, and a file has been served in the last 10 s. |

**Cost.** A DeleteObjects sorts its keys, and an attempt at a copy that cannot use its source looks up its own key. Neither was timed by itself.

**Turned down,** from reading. Keeping every key's turn until its delete would take some 20,000 queries a second, and two such calls would wait for each other.

**A wrong try.** A call of over 32 keys was given a gateway's bound of 1 s at a server too. Four runs at a load of 150 then refused no key, but a tester (a model) held such a call for 0.6 s, and it deleted a later save, 6 times of 6. That was undone.

**Left open.** A key that has not been saved lately is still refused if a save comes once the call is late. `TestASlowDeleteObjectsDeletesAKeyThatIsSavedMeanwhile` is expected to fail.

**Tests.** `TestADeleteObjectsBeginsWithTheKeysThatWereSavedLast`, `TestALookAndAReservationRankKeysByTheirLastSave`, `TestConditionalWritesAndCopiesTakeEffectOnce`, `TestEveryAttemptAtADeleteObjectsFlagsANullMarker` and `TestAClientLeavesWhatIsLeftOfADeposedPrimary`.

# K124: healthy servers were replaced

**Found by** a tester (a model).

**How it showed.** With one zone cut from the controller's, its servers lost their routes to servers that they could not reach, and answered 503 while the cut lasted.

**Cause.** The controller went only by the reports that reached it.

**Fix.** Servers call those that the controller does not hear, and report each that answers and says that it cannot reach the controller. That starts its `replace-after` again.

**Cost.** A server that is cut off from the controller alone stays down in `status`, and holds up its routes' completion, until it is reconnected or drained.

**Test.** `TestAServerThatOthersHearIsNotReplaced` and `TestAServerListensForThoseThatTheControllerDoesNotHear`.

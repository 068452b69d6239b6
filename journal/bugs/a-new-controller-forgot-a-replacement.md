# A new controller forgot that a server had been replaced

**Found by** a fixer (a model), from reading.

**How it showed.** Just after a change of controller, `key revoke` exited 0 while a replaced process that was cut off could take the key for up to 20 s more.

**Cause.** The command outwaits such a process, but only the controller's memory knew of it.

**Fix.** A boot at another address marks its server in the config. A controller clears the mark once it has known of it for 22 s, so no clocks are compared. The rise to format 6 marks every server, since a tester found that a boot just before it was forgotten.

**Cost.** Format 6, and one more version of the config for each such boot. Before format 6, `key revoke` returns no sooner than 22 s after a change of controller.

**Test.** `TestANewControllerKnowsThatAReplacedProcessMayTrustItsKeys`, `TestTheReplacementThatEndsAnUpgradeOutlastsItsController`.

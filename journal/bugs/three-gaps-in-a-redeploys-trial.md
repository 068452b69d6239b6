# A redeploy misjudged a second restart, a resumed trial and an old receipt

**Found by** a tester (a model), the third by reading. All are gaps in [an earlier fix](a-redeploy-of-a-dying-program.md).

**How it showed.** A command that restarted its server twice, as a package's install and then `systemctl restart` do, failed the redeploy, which blamed the new program. A program that died after 6 s reached one more batch each time that the redeploy was resumed.

**Cause.** The controller counts a stopped server as up for a while, so the turn ended on the boot in between. A trial began only after a batch of the same command. And a controller of 0.5.0 does not say which boot was cleared to stop, so every receipt for a server had the same text.

**Fix.** A turn ends once the server answers a ping after its command has ended, or, if the operator cannot reach it, once the controller still counts it as up 10 s later. A redeploy that finds turns over begins with a trial. No receipt counts without a boot.

**Cost.** A resumed redeploy takes 10 s longer. Under a controller of 0.5.0 it repeats the commands that were under way.

**Test.** `TestACommandMayRestartItsServerTwice`, `TestAResumedRedeployBeginsWithATrial`, `TestNoReceiptCountsUnderAControllerThatNamesNoBoot`.

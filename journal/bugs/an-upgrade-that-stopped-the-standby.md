# The documented upgrade stopped the standby

**Found by** a tester (a model).

**How it showed.** From the moment of format 6, nothing more reached the standby. And if the primary had ever been salvaged and went first, overwrites and deletes waited for `accept`, though nothing was lost.

**Cause.** The steps replaced the workers last, and a worker of 0.5.0 refuses a config of format 6. The rise of a salvaged primary is a doubt, which workers recorded as a break while the standby's controller could not end one.

**Fix.** The steps replace the workers first, then the standby, and then the primary. The old workers themselves cannot be mended, and the primary does not know of them. In the other order a doubt now stays a doubt until the standby is upgraded.

**Cost.** In that order, `switch` refuses until then, and a version that is removed meanwhile still needs `accept`.

**Test.** `TestADoubtWaitsForTheStandbysUpgrade`. The order of the steps has no test in CI.

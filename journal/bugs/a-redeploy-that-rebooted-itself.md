# A redeploy rebooted its own machine at every resume

**Found by** a fixer (a model), from reading.

**Cause.** A resumed redeploy repeats a command that has left no receipt. One that reboots the machine never leaves one.

**Fix.** Before each command, the receipt's file notes the machine's boot. If two commands in a row for a server end with a reboot, and the server is back, the second counts as a success.

**Cost.** One needless reboot. A single one could have been a power cut in the middle of an installation.

**Test.** `TestACommandThatRebootsThisMachineIsRepeatedOnlyOnce`.

# K39: erasing could be late while status said nothing

**Found by** a tester (a model).

**How it showed.** A server that was cut off and replaced ran on with a deleted file, and `status` gave no warning. By reading, steps that were each nearly late could also add up to 1.5 times `erase-within`.

**Cause.** `status` named only servers that were up, and nothing waits for a replaced one. The limits for the steps were set one by one.

**Fix.** A server that has been down for half of `erase-within` is late until it returns or is drained. The limits for the steps now add up to `erase-within`, if `grace` is at most 1/32 of it and `renew-every` 1/16, as by default. With tighter settings they cannot without false alarms, so that part is open.

**Cost.** The warning comes sooner: by default after a loop has lagged for 3 hours, or a floor is 6 hours old.

**Test.** `TestErasingIsLateOnAReplacedServerUntilItIsDrained` and `TestErasingIsLateOnlyIfOneOfItsStepsIs`. `TestAShortEraseWithinIsLateOnlyIfOneOfItsStepsIs` is expected to fail.

# K39: erasing could be late while status said nothing

**Found by** a tester (a model).

**How it showed.** A server that was cut off and replaced ran on with a deleted file, and `status` gave no warning. By reading, steps that were each nearly late could also add up to 1.5 times `erase-within`.

**Cause.** `status` named only servers that were up, and nothing waits for a replaced one. The limits for the steps were set one by one.

**Fix.** A server that has been down for half of `erase-within` is late until it returns or is drained. The limits for the steps add up to `erase-within`. A healthy step must stay well inside its limit, so `grace` now gives way at 1/32 of `erase-within`, and `renew-every` at 1/16. They used to at twice that, and the limits were stretched to match.

**Cost.** The warning comes sooner: by default after a loop has lagged for 3 hours, or a floor is 6 hours old. An `erase-within` under 16 hours has routes renewed up to twice as often as before, and one under 160 minutes halves `grace`.

**Test.** `TestErasingIsLateOnAReplacedServerUntilItIsDrained`, `TestErasingIsLateOnlyIfOneOfItsStepsIs` and `TestAShortEraseWithinIsLateOnlyIfOneOfItsStepsIs`.

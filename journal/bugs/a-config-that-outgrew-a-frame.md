# A config within the limits outgrew a frame (K116)

**Found by** a tester (a model). With 3,000 large CORS rules no blank server booted, and the control plane did not survive a restart.

**Cause.** Keys and rules were bounded by count, and a whole config travels as one message of at most 128 MiB.

**Fix.** The config counts the bytes of keys' names and grants and of CORS rules. An order that would take them past 48 MiB is refused, and one that adds nothing always fits.

**Cost.** 500,000 keys cannot each name 1,000 buckets: about 7 million grants fit. A config that an earlier release let outgrow a frame must be cut down before its members stop.

**Test.** `TestOrdersThatWouldOutgrowAMessageAreRefused`.

# A refusal arrived as a broken pipe

**Found by** CI. `TestCachesAndBuffersFitTheMemoryLimit` failed on a busy machine with a broken pipe, where the server had answered `SlowDown`.

**Cause.** A server reads on after it refuses a large upload, so that its answer is not lost in a reset. It left out requests with `Expect: 100-continue`, but SDKs send their bodies after a short wait, or at once.

**Fix.** It reads on for those too.

**Test.** `TestARefusedUploadGetsItsErrorWheneverItLooks`, `TestAShedUploadStoresNothingAndKeepsItsConnection`.

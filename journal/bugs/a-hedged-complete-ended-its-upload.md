# A hedged Complete ended its upload, and made no file

**Found by** a tester (a model): `leads/05`.

**How it showed.** One Complete through the gateway got 404, and its parts were gone.

**Cause.** A swap had ended the reservation, and the gateway had started again. A forgotten attempt then claimed the upload, and paused.
A plain save hid whether it had made the file, so the next attempt ended the upload.

**Fix.** An attempt whose reservation has been passed takes no claim. Before it says so, it rewrites the upload's record or settles its claim.
Without that second step, an attempt that had read the key before the swap could still claim the upload later.

**Cost.** None: such an attempt used to write that record twice.

**Left.** If an attempt with a good reservation pauses under its claim, and a plain save comes before the next attempt, nobody can tell whether the file was made. The upload ends, and the call gets 500.

**Test.** `TestAForgottenAttemptAtACompleteDoesNotEndItsUpload`.

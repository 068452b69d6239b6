# A backup trusted its vault to have what it had stored

**Found by** a model, in a review.

**How it showed.** Once a vault had lost a chunk, as to a lifecycle rule of its own, every later run exited 0 with a snapshot that could not be restored. A run also exited 0 if the vault's listing hid the new snapshot.

**Cause.** A run reused the base's entries without a look at their chunks, and never listed its own head.

**Fix.** A run lists each bucket's chunks, asks by name for any that the listing lacks, and copies those files again that have lost one. It ends by finding its snapshot as `backup list` would.

**Cost.** One call for each 1,000 chunks in the vault, and a bit of memory for each. Each shard that shares a bucket lists all of it. Spoilt bytes still need `verify`.

**Test.** `TestARunCopiesAgainWhatItsVaultHasLost`, `TestChunksThatAVaultDoesNotListAreReused`, `TestARunFailsIfItsVaultDoesNotListItsSnapshot`.

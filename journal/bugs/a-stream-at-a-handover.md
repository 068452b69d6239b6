# K81: a long streamed upload failed at a handover

**Found by** a tester (a model).

**How it showed.** The Go client failed an upload that the SDK alone stored.

**Cause.** Its reservation expired, and its body could not be sent again.

**Fix.** A body that can be sent only once gets a reservation that does not expire.

**Test.** `TestAStreamOutlastsAHandover`.

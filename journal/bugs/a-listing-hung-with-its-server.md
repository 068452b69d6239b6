# A listing hung or broke with its server

**Found by** testers (models).

**How it showed.** Through a gateway or the Go client, a listing waited without end if its server froze in the middle of the answer, and was torn if that died.

**Cause.** An attempt won at its header. Only a file's body was held or resumed.

**Fix.** An attempt reads any document whole before it counts, and is hedged and failed over until then. If a gateway has no memory for it, the document is streamed, and breaks off once its server has been gone for 30 s.

**Cost.** A document of over 32 KiB takes a share of a gateway's memory, and its first byte comes later.

**Test.** `TestAListingOutlastsAServerThatStopsInItsMiddle`, `TestAListingThatFindsNoMemoryEndsWithItsServer`.

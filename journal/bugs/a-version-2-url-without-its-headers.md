# The holder of a version 2 URL dropped its headers (K113)

**Found by** a tester (a model). By escaping the separators between two `response-*` parameters, the holder kept the signature and lost the headers, so an uploaded page was rendered.

**Cause.** The signed text joins names and values unescaped, and any name that began with `response-` was taken as signed.

**Fix.** Only the six real names count, and a value that would be signed as two parameters is refused.

**Test.** `TestLegacyURLs`.

# XML attributes passed the memory limit (K123)

**Found by** a tester (a model). A root element with 4 MiB of attributes took 25 times that to decode.

**Cause.** The bound counted elements only.

**Fix.** It also bounds the attributes of one tag, and the namespaces of a document.

**Test.** `TestATagWithTooManyAttributesIsRefused`.

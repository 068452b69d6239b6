# A half-read lifecycle rule expired a whole bucket

**Found by** testers (models): `users/03`, `assumed/09`, and three sightings with no script.

**How it showed.** A rule with `<Filter Prefix="tmp/"/>`, with no filter at all, or with an empty `<NewerNoncurrentVersions>` got 200, and then deleted everything. A tag's `<value>` was dropped. `DELETE ?UploadId=x` deleted the file. A thousand ordinary rules were refused as too many elements.

**Cause.** `encoding/xml` drops attributes, unknown and repeated elements, and whatever follows the root, and reads an empty number as 0. Only lifecycle rules had a check of their shape, which knew some of these. The same mistake let `<Object VersionId="1">` in a DeleteObjects delete the current file. Parameters were screened in one letter case.

**Fix.** Every request's XML goes through `unmarshalStrictly`, which takes the Go struct as the schema. A rule must have a `Prefix` or a `Filter`. A parameter that differs from a known one only in case is refused.

**What cannot be mended.** A rule that 0.5.0 half read is stored as the wider rule, and looks like one that was meant so. The changelog tells operators to read their rules.

**A first try** refused every subresource in any case, on reads too. That would have broken links to which a CDN adds `Policy=`.

**Cost.** Each document is tokenized twice. A program that sent a rule with no filter, which S3 refuses too, must add `<Filter/>`. The load generator was one.

**Tests.** `TestALifecycleRuleIsTakenWholeOrRefused`, `TestADocumentIsTakenWholeOrRefused`, `TestTheMostLifecycleRulesAreTaken`, `TestAParameterInAnotherCaseIsNotIgnored`.

# A version 2 URL dropped its condition (K12)

**Found by** a tester (a model). boto3's default presigned PUT left `IfNoneMatch` and the length out of the URL, and its holder overwrote a file.

**Cause.** Version 2 has no place for either, so a server cannot learn what the signer asked for.

**Fix.** Such a URL can only read. Any other gets 400, with the setting that cures it.

**Cost.** Apps that presign uploads with boto3 must ask for version 4.

**Test.** `TestLegacyURLs`, and `test/clients/forms.py` with boto3.

# A console outlived its secret (K111)

**Found by** a tester (a model). `secret retire` said that nothing accepted the old secret, while a console that had missed its restart took the old password and made admin keys.

**Cause.** The cluster does not know its consoles, and one that has both secrets derives from the older.

**Fix.** Such a console asks the control members whether they still accept the older secret, before it honours the password or makes a key.

**Cost.** During a rotation each such call waits for the control members, at most 3 s.

**Test.** `TestAConsoleStopsUsingASecretThatTheClusterHasRetired`.

# K50: a download is cut, and a listing is slow, beside a dead server (open)

**Found by** the developers (models), who admitted both in the manual.

**Cause.** The Go client resumes a download of over 1 MiB only from the same version, which is gone if the file was replaced. With an owner down, a listing must read every tombstone in its way.

**Fix.** None was tried.

**Test.** `TestALargeDownloadOutlastsItsServerAndItsFile` and `TestAPageCostsLittleWithAnOwnerDown` are expected to fail.

# K74: a timeout hid that a write might be stored

**Found by** a tester (a model).

**How it showed.** Under `http.Client{Timeout}`, a stored write failed with an error that was not `ErrIndeterminate`.

**Cause.** net/http replaces the error once its timeout has passed.

**Fix.** The write ends a little earlier. If it is too late even so, its doubt is given as status 500.

**Cost.** Such a write has up to 200 ms less.

**Test.** `TestATimeoutOfAnHTTPClientHidesNoDoubt`.

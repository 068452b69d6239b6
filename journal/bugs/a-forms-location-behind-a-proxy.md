# Behind a proxy, a form got an http URL

**Found by** a tester (a model). A form's `Location` named the proxy's TLS port with `http://`.

**Cause.** The form's fields replace the request's headers, and `X-Forwarded-Proto` went with those.

**Fix.** That header is kept.

**Test.** `TestAFormsLocationHasItsProxysScheme`.

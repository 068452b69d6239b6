# Behind HAProxy, a refused upload broke boto3's next call

**Found by** a tester (a model).

**How it showed.** After a PUT was refused before its body, the next call on that connection hung or got 400.

**Cause.** HAProxy kept the connection open, and took the next request for the body that was never sent.

**Fix.** The shipped file closes the connection after it refuses a request with `Expect`.

**Test.** `TestHAProxyEndsAConnectionWhoseBodyWasRefused`.

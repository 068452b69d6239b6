# Behind HAProxy, `aws s3 sync` skipped files and exited 0 (open)

**Found by** a tester (a model), in 2 of 12 crashes of one server. Baton had acknowledged none of the missing files.

**Cause.** HAProxy closes the client's connection when a server breaks off inside an upload. One thread of the CLI (2.36.47) then failed every attempt with a broken pipe, and the CLI's own handler of that error raised an exception, so it was never counted.

**Fix.** None. `http-reuse never` did not help. The proxy would have to take the rest of the body before it answers, and we know of no such setting in HAProxy 2.6. Breaking off a frozen server's small writes [had the same effect](a-call-that-waited-behind-haproxy.md).

**Test.** `TestHAProxyTakesTheRestOfAnUploadWhoseServerHasDied` is expected to fail.

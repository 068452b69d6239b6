# K8: HAProxy cut healthy transfers

**Found by** a tester (a model). The shipped file cut transfers on a busy server, and the end of a download at a graceful stop. It failed with TLS servers and with 100 metadata headers.

**Cause.** A server that failed a quick check lost its connections.

**Fix.** Such a server only gets no new requests. The file takes TLS servers and hundreds of headers, and answers in S3's errors.

**Cost.** A call that had reached a paused server waited for up to 50 s. Now [reads no longer do](a-call-that-waited-behind-haproxy.md).

**Test.** `TestHAProxyEndsADownloadFromAServerThatHasStopped`, `TestTheAWSCLIWorksThroughHAProxyWithTLS`.

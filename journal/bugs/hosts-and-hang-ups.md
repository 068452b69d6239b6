# A forgotten host, a file named like a health check, and a gateway's panic

**Found by** testers (models).

**`gateway/08`.** Once its first endpoint's machine was replaced, every call of the Go client got 400, or went to a bucket named like that machine.
All attempts have that endpoint's host, which the cluster had forgotten. The client now signs `Baton-Path-Style`, and a server then ignores the host.
A fixed host would have broken presigned URLs and `Location`. Test: `TestAClientOutlastsTheHostOfItsFirstEndpoint`.

**`keys/07`.** With its bucket in the host, a public file named `-/ready` came back empty, since every unsigned request for that path was a health check.
It is none if the bucket publishes the path. Test: `TestAPublicFileMayBeNamedLikeAHealthCheck`.

**`record/04`.** The gateway panicked when an uploader hung up after its refusal, since net/http went on reading the broken body beside the next request.
The gateway now takes such a connection over and closes it. Test: `TestAnUploaderThatHangsUpAfterItsRefusalCausesNoPanic`.

**Cost.** One more signed header in each of the Go client's requests.

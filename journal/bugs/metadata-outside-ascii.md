# Metadata outside ASCII broke stock clients (K105)

**Found by** a tester (a model). After a form stored "Café", boto3 garbled it and the AWS CLI could not move the file.

**Cause.** The value came back as raw bytes.

**Fix.** It comes back encoded by RFC 2047. The limit of 2 KiB counts the decoded bytes, so a client can send back what it has read.

**Test.** `TestMetadataComesBackInASCIIAndCanBeSentAgain`.

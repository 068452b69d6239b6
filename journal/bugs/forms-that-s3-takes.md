# Forms that S3 takes were refused (K16)

**Found by** a tester (a model). `${filename}` outside the key, a credential that ends in `/`, and a policy with a trailing comma or `\$` failed. A form of 120 MB needed nine times that free.

**Cause.** Baton read each more strictly than S3. The spool counted every slot of one file as unwritten, and as many for each other file.

**Fix.** It reads them as S3 does. The spool counts one unwritten slot for each queue.

**Test.** `TestFormsTakeWhatS3Takes`. The spool's count has no test of its own.

# A write under an unknown host reached another bucket (K47)

**Found by** a tester (a model). `PUT /logs/today` for `desings.s3.corp.test` overwrote a file of the bucket `logs`.

**Cause.** An unknown host was read in path style unless it began with one of the caller's buckets. The request alone cannot say which is meant.

**Fix.** A cluster that begins in format 4 refuses every unknown host that has a dot, and names the flag to give. An upgraded one keeps the earlier rule, so the bug stays open there: its clients may use a balancer whose name it was never told, and the upgrade would refuse them all.

**Why no one rule does both.** 0.3.0's manual says that under any other host the bucket is read from the path. So a program whose balancer is named `desings.s3.corp.test` may send `PUT /logs/today`, and must be served.
A program that misspells `designs` sends the same bytes with the same signature, and must be refused. Either may be the cluster's first request under that host, so its history does not help. Only the operator knows, and `--domain` is how to say it.

**Cost.** A new cluster needs `--domain` for its balancer's name.

**Test.** `TestOneServersDomainHoldsOnAll`. `TestAnUpgradedClusterRefusesAMisspeltBucketInTheHost` is expected to fail.

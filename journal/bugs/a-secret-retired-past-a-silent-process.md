# A secret was retired while a process did not answer

**Found by** a tester (a model), as a lead.

**How it showed.** `baton secret retire` refused for a running process that lacked the new secret, but went ahead for one that was down or paused. That process was locked out when it returned.

**Cause.** Only those that answered were counted.

**Fix.** It refuses for a silent process too. A server that is gone for good is drained first.
The same tester noted that `baton changes` did not say which access key an order had made. It now does.

**Cost.** A secret cannot be retired while a control member is down.

**Test.** `TestASecretIsNotRetiredBehindTheBackOfASilentProcess`.

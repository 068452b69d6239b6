# `control recover --lost` trusted a leader that had no quorum

**Found by** a tester (a model). Two members were wiped and restarted, and the command ran at once. It said that the control plane was serving, but no member kept its list, and the control plane stayed down until it was run again.

**Cause.** The command returned as soon as any member said that it led. That is etcd's local belief, which outlasts the quorum for a moment. Only a member that waits keeps the list.

**Fix.** The command also needs a majority of the members to answer that they are in an epoch. Until then it goes on sending its list.

**Cost.** It no longer succeeds if it reaches the leader but no majority.

**Test.** `TestRecoverTrustsNoLeaderWithoutAQuorum`.

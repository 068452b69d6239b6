# HAProxy could resend a slow read to a frozen server, and leave it there

**Found by** a reviewer (a model), who saw that the storms behind HAProxy let every call wait out the fault. Holding reads to 5 s again led to this case, which was shown with stubs.

**Cause.** A read was resent once, and then waited for up to 62 s. If its first server was only slow, the second could be a frozen one whose check had yet to fail.

**Fix.** The second server gets 3 s to begin its answer, and then a third gets the read. `retries` is 5, so that refused connections in between do not use the attempts up.

**Cost.** A read that takes over 3 s to begin on every server is sent three times, and is answered 3.8 s late. It can still end on a frozen server if the second was healthy and took that long.

**Test.** `TestHAProxyLeavesNoResentReadOnAFrozenServer`, `TestHAProxyWaitsForAReadThatIsSlowEverywhere`. `TestHAProxyFailsNoCallWhenAServerFreezes` holds every read of a storm to 5 s.

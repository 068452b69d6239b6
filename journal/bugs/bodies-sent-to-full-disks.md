# K20: overwrites on full disks were sent again and again

**Found by** a tester (a model).

**How it showed.** Each PUT crossed the network 8 to 27 times, for up to 20 s, and GETs failed.

**Cause.** A write that waited for room found out whether there was any by sending its body again.

**Fix.** A writer keeps what each holder last said of its room, and asks again with an empty message. It sends a body only if two holders may have room. A write is refused within 2 s, unless garbage is about to be released. It then waits up to 8 s, so that overwrites on crowded disks still succeed. [A queue](../decisions/who-waits-for-garbage.md) decides which writes wait.

**Cost.** A write that would have found room between 8 and 20 s gets 507.

**Test.** `TestFullHoldersAreSentNoBodiesAndRefusalsComeSoon` and `TestAWaitingWriteIsSentOnceThereIsRoom`.

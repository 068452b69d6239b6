# Slow forms passed the memory limit (K122)

**Found by** a tester (a model). 6,000 slow browsers took 780 MiB of 640.

**Cause.** Each form kept 96 KiB of buffers, where a connection is allowed 40.

**Fix.** It keeps 24 KiB.

**Cost.** A form's file waits on the disk from 16 KiB, where it did from 64.

**Test.** Only the finder's measurement on real processes.

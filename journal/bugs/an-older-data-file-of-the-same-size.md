# An older data file of the same size was no fault (K52)

**Found by** a tester (a model). Copied over the live one, it went unnoticed until each piece was read.

**Cause.** The probe passed any file with a sound label.

**Fix.** The probe also reads the frame that it saw last time. If that page is blank or has an earlier frame, the disk fails, and the next start rebuilds its index.

**Test.** `TestAnOlderDataFileOfTheSameSizeIsAFault`.

# Two bugs that the full check found

## A split put off a vouch

**How it showed.** Seed 4902 of `TestCoding`, at f42def44: a read was refused for over 15 s. One owner had just restarted, and another's syncs took 2.8 s, so the first could not pull from it.
The controller vouches for a whole disk once its route has not settled for 10 s. But the route was split twice meanwhile, and each half began that wait anew. That code is as it was at a6fdd5b9.

**Fix.** The halves inherit their parent's wait. `TestASplitPutsOffNoVouch`

## A closed connection kept its share

**How it showed.** `TestSurplusClientsTakeTurnsAndNoRequestIsCut` got an EOF, and then did so in 14 of 900 runs on a crowded machine. The listener gives a connection's place away as it is closed, and net/http reports the close a moment later.
In between, the next request found its caller over its share, was not protected, and was cut after 500 ms. That order, too, is a6fdd5b9's.

**Fix.** A connection leaves its share before its place is given away. None of 900 runs failed then. `TestAClosedConnectionLeavesItsShareToTheNext`

**A wrong first test** blocked inside `ConnState`, under a lock of `httptest`, and hung.

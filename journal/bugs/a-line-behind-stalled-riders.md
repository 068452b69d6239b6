# A line stood still behind stalled riders (partly open)

**Found by** the script `stress/07`: thirty clients save one versioned key through a gateway, and its owners are paused in turn for 2 s. It failed in four runs of four, where a6fdd5b9 passed two of two.

**How it showed.** In about one pause of seven, no save of the key ended until the owner woke, and some were then refused as late. No answer was wrong.

**Cause.** A trace of two owners' turns showed it. The paused server had seven invited riders whose rows never came. The gateway sent each again, and such a twin goes just ahead of its first attempt.
The twins were refused at once, since the last invited already had its promise. But the bid behind each pair slept on the *stalled* attempt's turn, which only that bid could end. So each pair cost a whole turn of 0.3 s, though its time had long run out. The two owners also fell out of step, and then let live bids run out.

**Fix.** If the proposal just ahead has stalled, a bid watches the first in line instead. No answer's safety depends on that wait.

| On a crowded machine | Pauses | With no save for 0.9 s |
|---|---|---|
| Before | 27 | 4 |
| After | 60 | 2 |

**Not chosen.** Always watching the first. The bid behind 128 riders would wake for each of them.

**What stays.** The two cases that are left were not traced. A paused server's bids that were still waiting each get a turn of their own, as in a6fdd5b9.

**Test.** `TestAStalledBidCostsNoSecondTurnBehindItsTwin`, with a mutant.

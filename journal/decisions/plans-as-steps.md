# Plans are edited as steps

**Problem.** A planned window names three owners. If plan A makes `abc` into `dbc` and a later plan B makes that `dec`, removing A's window leaves B
to carry out A's move as well, although `cancel` said that it would not happen.

Options, reasoned about:
- *Refuse to cancel a plan that another follows, or cancel both.* Operators order moves while others are under way, so this would be the common case.
- *Choose B's owners again.* That needs B's flags and changes owners that have already copied ahead.
- *Treat each window as a change to the one before* (chosen). B is "replace the second owner by e", so without A it gives `aec`. The steps are derived from
  neighbouring windows, so servers still read plain owners. If a step would name a server twice or lose a zone, it keeps the owners that it was planned with.
  New owners take the place of the old one from their zone, which keeps that rare.

A window is a loan if a later step hands back something already moved. So a move in the middle of a loan does not complete and strand the lender's bytes.

Handing back needs the old owners after the floor has dropped them, so the config keeps each plan's handovers, for 256 plans and 500,000 routes.
With them, a plan of 10,000 routes on 60 servers is a change of 329 KB, and one of 50,000 routes on 1,000 servers is 2.4 MB
(`go test -run '^$' -bench Controller ./internal/control`).

## Details that the manual leaves out

These hold at format 7, and go with [operate/moves.md](../../docs/operate/moves.md).

A route can have 16 moves pending, and a server cannot borrow a route while it lends or borrows it in another loan.

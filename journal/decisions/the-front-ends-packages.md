# The front end's packages

`internal/s3` was 84 files around one struct, `request`. Any of them could touch the socket, a signing key or a token, and a reader could not tell which did.

| Option | Verdict |
|---|---|
| Export `request`, and spread its files over folders | The same coupling, with capital letters. Not built. |
| A chain of `http.Handler`s that pass state in the context | An allocation for each layer, and the order of the refusals would be hidden in the wiring. Not built. |
| Packages that own their state, as values inside `request` | Taken. |

`transport.Exchange` owns the connection, the turn and the spool. `auth` owns the keys, `sealed` the cluster's MACs, `ext` the tokens and tails, and `payload` a body's digests.
`s3` keeps the calls, in 44 files, and `request.serve`, which shows the order of every check on one screen.
The calls that give out reservations stay there too: they parse the same conditions, sources and parts as the writes that they are for.
So do the tests that speak HTTP to a whole front end. Those of one package's own functions have moved.

## Cost

`go test ./internal/s3 -run - -bench 'Get4K/baton|Authorize/10$' -benchmem`, and the counts inside `TestTheAllocationsOfARequest`. The machine was busy, so only counts are given.

| | a6fdd5b9 | Split |
|---|---|---|
| Objects for a GET and a PUT of 4 KiB | 46 and 71 | 46 and 71 |
| Objects for a signature and its rights | 8 | 8 |
| Bytes for a GET | 6,549 | 6,572 |

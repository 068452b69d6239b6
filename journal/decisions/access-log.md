# The access log

**Problem.** A read or an overwrite left no line that named its key, and behind a gateway even a deletion's line had the gateway's address.

## One call behind a gateway

A gateway turns a call into a reservation, hedged attempts, and ranges that it fetches under its own key.

| Option | Verdict |
|---|---|
| The gateway writes the log | It has exactly one line for each call. But it verifies no signature, and often runs on the application's own machine. |
| Only a call's first attempt is logged | That is the attempt whose server has died. |
| Servers believe `X-Forwarded-For` from gateways' addresses | A gateway beside an application has that application's address. |
| **The gateway vouches for an address and a call id, with a MAC under its key** | Chosen. All lines of a call share a `request_id`, and nothing needs setting up. |

A gateway's reservation gets a line only if it is the write's answer, and then under the write's name. A download's ticket holds the key that began it, so a resumed range names the client even if the first server has died with its line.
`TestAnAuditorCountsAClientsCallsBehindAGateway` counts 36 calls, beside a paused server.

## The writer

The server's other log hands each line to a goroutine and waits for its write, so that an exit loses no deletion. That is a system call and two wake-ups for each line. The access log writes in batches instead, and a killed server loses its last batch.
A stuck file drops lines and counts them. Refusing calls instead would let a log's disk stop the store.

## Cost

The aim was under 3% of a small call. These are the log's shares of three servers' CPU profiles, over 20 s. The servers shared one core of an AMD EPYC whose other cores were busy, so the figures are only indicative: each rests on 25 to 60 samples.

    baton up --servers 3 --access-log
    baton bench --duration 24s --workers 32 --buckets 10 --puts 0 --deletes 0 --lists 0 --heads 0
    go tool pprof -top -nodefraction=0 -focus 'logAccess|linelog' PROFILES    # from /debug/pprof/profile

| | Only GETs of 4 KiB | The default mix, with 20% PUTs |
|---|---|---|
| A batch every 20 ms | 2.7%, 3.3%, 3.6% | 2.2%, 2.7% |
| Every 100 ms, and no parsing of an absent version or a proven key | 2.1%, 2.5%, 2.9% | 2.0% |

The first guess was that `encoding/json` would be the cost. Of the 3.6% it took 0.9, and the writes took 1.0, at about 40 lines each. So the library stays.
Checking a gateway's MAC is not in these figures, and is done with the log off too.

A comparison of whole clusters with the log on and off, at 15,000 calls a second on four cores, showed nothing: both were saturated, so both used all their cores.

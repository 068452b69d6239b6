# The tail of a calm cluster

## The problem
With no move and no fault, the median wait was 3 ms and the p99.9 was 46. Percentiles name no cause, so `baton demo --explain` now shares out the time of the slowest thousandth.

    BATON_CACHE=64MiB baton demo --servers 12 --keys 1 --size 300KB --tail 1 --puts 0.22 --new-keys 0.05 --rate 3000 \
        --set grace=2s --set code-after=5s --fault none --replace 0 --second-move=false --explain

## BBR
On a quiet 32-vCPU AMD EPYC VM, with the data in memory (`--dir /dev/shm`), 79 of the 87 slowest calls were GETs of ordinary size. Their answers began after 2 ms, and their bodies took up to 127.

The first guess was a lost wake-up, since a download waits just 100 ms for its socket before it spools. That was wrong. The machine's congestion control was BBR, which paces a connection at the rate that it has lately measured.
In network namespaces of their own, on six cores of a busy machine at 600 calls a second, 16 of the 18 slowest calls were GETs with a mean of 49 ms in the body under BBR. Under Reno the slow GETs spent 2 ms there.
The servers' CPU for each call was 4,011 and 3,811 µs, in one run each.

Asking operators to change a sysctl is no fix, and BBR is right for a browser far away. So a connection loses BBR only if its handshake took under 3 ms (`client/shared/congestion`). That covers the S3 port, the gateway, the peers' port and the Go client.
A stock client's own uploads are still paced by its own kernel.

# Every size through a gateway, against 0.6.0

**The question.** Small files, large files and TLS were to gain from the gateway's new paths, or at least lose nothing. Each path had been measured as it came in. What do they come to together?

**The answer.** Every kind of call takes less CPU, counting both ends: 0.79 to 0.95. **But waits on an idle machine have grown,** most of all for large files. So that goal is missed.

## The method

Six servers and a gateway of one build ran on an idle AMD EPYC VM of 32 vCPUs, at a fixed rate for 8 s. "Old" is a6fdd5b9 and "new" is a3f9e285, in turns, three times each. No call failed. TLS is between the gateway and the servers.

    journal/runs/gateway-cells.py [--tls] --rounds 1 --seconds 8 --cells 4k,300k,32m-get,32m-put ./baton ./baton

The cell `32m-put` was added as `(6, "--size 32MiB --puts 1 --buckets 2 --keys 3")`. Small files have 22% PUTs, at 4,000 and 1,500 calls a second. Large ones have 24 GETs or 6 PUTs a second, so their p99 is the second longest wait, or the longest.

| | Build | Gateway, µs | Servers, µs | Median, ms | p99, ms | p99.9, ms |
|---|---|---|---|---|---|---|
| 4 KiB | old | 397; 412; 428 | 1,187; 1,235; 1,291 | 1.6; 1.7; 1.8 | 5.8; 6.1; 6.4 | 7.5; 8.4; 8 |
| | new | 322; 302; 339 | 1,080; 1,033; 1,144 | 1.8; 1.7; 1.9 | 7.5; 6.8; 7.5 | 12.5; 10; 10.9 |
| With TLS | old | 417; 442; 442 | 1,232; 1,313; 1,315 | 1.7; 1.8; 1.8 | 6; 6.5; 6.4 | 7.5; 8.4; 7.9 |
| | new | 331; 321; 331 | 1,094; 1,049; 1,087 | 1.8; 1.8; 1.8 | 7.4; 7.2; 7.4 | 12.7; 10.7; 11.8 |
| 300 KB | old | 663; 624; 646 | 3,035; 2,573; 2,663 | 2.4; 2.2; 2.4 | 17; 12; 12 | 26; 17; 18 |
| | new | 570; 587; 616 | 2,186; 2,281; 2,373 | 2.4; 2.5; 2.7 | 15; 15; 16 | 57; 40; 40 |
| With TLS | old | 775; 851; 887 | 2,648; 2,885; 2,985 | 2.5; 2.7; 2.8 | 12; 14; 14 | 19; 20; 20 |
| | new | 885; 871; 821 | 2,538; 2,523; 2,304 | 2.9; 2.9; 2.9 | 16; 18; 16 | 40; 75; 29 |
| GETs of 32 MiB | old | 14,000; 14,400; 14,700 | 60,300; 64,800; 64,800 | 32; 33; 34 | 46; 51; 55 | |
| | new | 21,300; 20,700; 22,700 | 41,300; 39,200; 44,000 | 43; 43; 47 | 368; 339; 456 | |
| With TLS | old | 44,800; 48,000; 52,800 | 69,900; 77,000; 88,400 | 54; 59; 63 | 76; 84; 81 | |
| | new | 41,200; 39,900; 39,800 | 61,100; 58,600; 57,000 | 65; 59; 59 | 375; 432; 376 | |
| PUTs of 32 MiB | old | 21,100; 21,900; 23,400 | 431,000; 366,000; 375,000 | 81; 80; 83 | 291; 155; 166 | |
| | new | 21,900; 21,100; 20,400 | 409,000; 350,000; 353,000 | 123; 109; 96 | 616; 237; 201 | |
| With TLS | old | 37,700; 35,100; 40,200 | 415,000; 386,000; 410,000 | 92; 94; 97 | 258; 177; 233 | |
| | new | 37,200; 37,000; 35,300 | 418,000; 385,000; 389,000 | 154; 131; 127 | 969; 615; 333 | |

Ranges and parts were not timed.

## Is it the threads?

The first guess was that [threads which follow the load](../decisions/threads-that-follow-the-load.md) come too late for a large transfer. So the new build ran against itself with all threads always on, for 12 s a cell. The host starved the third pair, which is left out.

| | All threads | As shipped |
|---|---|---|
| GETs: the median, ms | 35; 33; 35; 34 | 42; 40; 37; 41 |
| Their longest wait | 400; 364; 260; 63 | 300; 451; 398; 120 |
| PUTs through the gateway: the median | 109; 103 | 86; 93 |
| PUTs without it | 77; 84 | 93; 100 |

The threads explain about 6 ms of a large GET's median. **They do not explain its longest waits,** which came in the first 2 s in six of the eight cells. The PUTs point both ways. The cause was not found.

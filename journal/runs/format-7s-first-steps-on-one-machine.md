# The first steps of format 7, together, on one machine

Twelve servers, the control members and a gateway shared eight cores of a quiet 32-vCPU AMD EPYC VM, under the main job's load with no move or fault. The programs ran in turns, three times each. No call failed.

    baton-lab fleet local ./baton --cores 0-7 --load-cores 8-11 [--rate 1300]

| | a6fdd5b9 | f42def44 |
|---|---|---|
| Flat out: calls a second | 2,069; 2,325; 1,759 | 2,012; 2,272; 1,798 |
| Its p99.9, ms | 126; 111; 209 | 214; 113; 163 |
| At 1,300 calls a second: CPU for each in servers, µs | 4,448; 4,580; 4,537 | 3,809; 3,503; 3,561 |
| In the gateway, µs | 519; 522; 506 | 496; 445; 435 |
| Its p99.9, ms | 117; 200; 252 | 87; 64; 56 |

**At 63% of the old capacity a call takes 0.79 of the CPU, where the goal is 0.5. Flat out, nothing has changed.** [Fewer threads](../decisions/threads-that-follow-the-load.md) and fewer background messages remove work that a busy server was already sharing among many calls.
[On separate machines](twelve-servers-in-turns.md) the gain was under a tenth. What is left is in each call: the index's rows, coding, and bytes that cross twice.

# Twelve servers in turns: where the time goes

## The questions

One machine has no links between servers, and the run at full size found that the links bind first. So these need separate machines:

1. Does `baton-lab fleet` repeat that run's figures on a6fdd5b9, with a fifth of the servers? It found 2.2 bytes sent for each of the clients', and about 520 calls a second for each server.
2. What have the changes since then gained, flat out and in the main job at 70%?

# The last runs at full size

**The questions.** Each needs the links, round trips and number of peers that only separate machines have.

1. What has the main job gained against a6fdd5b9 on the same sixty machines? The last such run of a6fdd5b9 was half void.
2. Does any call fail at 70% of the new capacity, and how fast is a dead server rebuilt under that load?
3. Does the main job pass at 719 calls a second for each server, which is Lanternly's 115,000 on 160? Only then is a run on 160 worth its machines.
4. What does a small call cost among 1,020 servers and among sixty, and how long do clients wait when a zone of the 1,020 goes silent?
5. Sixty passed at that rate with no failed call. So do 160 servers carry Lanternly's 115,000 calls a second through the main job?

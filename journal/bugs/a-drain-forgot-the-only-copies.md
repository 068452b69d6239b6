# A drain forgot that its server had the only copies

**Found by** a tester (a model), in the fix of [K67](draining-a-salvaged-server.md).

**How it showed.** A salvaged server turned up, and crashed during its drain. The controller changed, and `drain` said that the server might be destroyed. 546 of 600 files depended on it.

**Cause.** Only the server's last heartbeat said so, and a new controller took the lack of one for a no.

**Fix.** From format 4 the config marks a salvaged server at each boot, and whenever it reports such pieces. Only a report that it has none, or another salvage, clears the mark.

**Cost.** A salvaged server that dies with the mark shows as draining until it is started or salvaged again.

**Test.** `TestADrainOutlastsTheCrashOfASalvagedServerAndOfTheController`.

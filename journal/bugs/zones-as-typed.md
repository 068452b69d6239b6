# K9: one zone in several spellings

**Found by** a tester (a model).

**How it showed.** A server started with `--zone "z1 "` was in a zone of its own, so two copies shared a real one. `Z1` was shown as another zone than `z1`.

**Cause.** Each place compared the text in its own way, and none dropped spaces. Hosts had the same mistake with a final dot and with IPv6.

**Fix.** Zones and hosts are compared only through `Server.ZoneKey` and `Server.Host`, which also covers the names that a config already has. The controller gives a booting server the spelling that its zone has. `--zone`, `--advertise` and `--controls` are tidied, or refused.

**Cost.** None.

**Test.** `TestAZoneInSeveralSpellingsIsOneZone`, `TestSpellingsThatAConfigAlreadyHasNameOnePlace` and `TestZonesAndHostsAreUnderstoodOrRefused`.

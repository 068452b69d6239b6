# Nothing served after every process got a new address (K51)

**Found by** the developers (models), who had admitted it in the manual.

**Cause.** The members asked each server at the address in the config, and no server could register a new one until they had begun. They also waited for their own old addresses to refuse connections.

**Fix.** A server's watch gives its name and any new address, and waiting members ask it there. Once every server has moved to them, former members need only be silent.

**Test.** `TestEveryProcessMayGetANewAddress`.

# One member's reboot stops the control plane while a zone is down (open)

**Found by** a tester (a model). Two members and four of six servers were up, and there was no controller. A member's first start after 0.3.0 does the same.

**Cause.** [The guard against rolled-back members](rolled-back-control-members.md) wants all servers but one, unless most members are up and have not rebooted.

**Fix.** None, since the wait may be needed for safety. The manual and the message now state the rule.

**Test.** `TestOneMemberRebootsWhileAZoneIsDown` is expected to fail.

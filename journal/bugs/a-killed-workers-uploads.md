# A killed worker's uploads outlasted a promotion

**Found by** a tester (a model), as a lead. It was repeated by killing a real worker while it copied a file of four parts.

**How it showed.** After `standby promote`, the new primary lists an upload that no client has begun. Its parts count against the team's quota until `upload-expiry`.

**Cause.** Only a later worker aborted such an upload, once it had copied that key. A promotion leaves no later worker. A switch could miss one too, if the key had lost its parts and the killed worker had not saved it as owed.

**Fix.** Both commands abort every open upload just before they promote a site that is paired. Afterwards only a date would tell those from clients' uploads. A site that was demoted and never paired keeps its clients' uploads.

**Tests.** `TestAPromotionEndsTheUploadsOfAKilledWorker` and `TestAPromotionThatTakesBackADemotionKeepsClientsUploads`.

**Cost.** A promotion, and a switch's pause in writes, take one more listing of each bucket's uploads, 64 at a time. After 2 s the site is promoted anyway, and the command says that uploads may stay.

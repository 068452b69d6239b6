# Bugs

A K number is the bug's place in the list of those that testers found in 0.3.0. The testers are models. [The limits and contradictions of its manual](limits-and-contradictions.md) have a page of their own.

"Open" in a title was true when the entry was written. The [known issues](../../docs/reference/known-issues.md) list what is open now.

## Backups, restores and the mirror

- [A whole disk counted as lost, after a boot that nobody heard of](a-whole-disk-after-an-unheard-boot.md)
- [A loss at the other site was no break](a-loss-at-the-other-site-was-no-break.md)
- [A rewind could not undelete a large file](rewind-could-not-undelete-a-large-file.md)
- [A restore knew only the lost servers](a-restore-with-only-lost-endpoints.md)
- [The documented backup dropped files (K7)](a-backup-that-dropped-files.md)
- [An import revived revoked keys (K10)](an-import-that-revived-keys.md)
- [The manual had files deleted that the backup had (K68)](unreachable-files-in-a-restore.md)
- [A restore overwrote new saves (K94)](a-restore-over-new-saves.md)
- [A daily backup emptied the vault during a restore (K95)](a-backup-during-a-restore.md)
- [A second backup during a restore passed for whole](a-second-backup-during-a-restore.md)
- [An export that import refused (K102)](an-export-that-import-refused.md)
- [A backup that had lost its state emptied the vault](a-backup-with-no-state.md)
- [After a salvage, a backup replaced a file that had been busy](a-backup-of-a-file-that-was-being-saved.md)
- [After every machine went back to a snapshot, the backup destroyed all that was newer](a-backup-after-every-disk-went-back.md)
- [A new disk made the backup report a salvage](a-salvage-that-never-happened.md)
- [A daily backup deleted what a salvage had lost](a-backup-after-a-salvage.md)
- [A daily export wiped the keys out of the backup](an-export-during-a-restore.md)
- [A repeated restore brought a deleted bucket back](a-restore-that-revived-a-bucket.md)
- [A restore succeeded, and left what a salvage had undone](a-restore-after-a-salvage.md)
- [An import brought back buckets, quotas and CORS rules that had been removed](an-import-that-revived-buckets.md)
- [Kept files stopped the backup](kept-files-stopped-the-backup.md)
- [Two kinds of file that the mirror got wrong](copies-that-the-mirror-got-wrong.md)
- [A restore brought back a file that was deleted ahead of it (partly open)](a-delete-ahead-of-a-restore.md)
- [A restore filled a bucket that had been deleted and made again](a-bucket-deleted-ahead-of-a-restore.md)
- [A backup failed whenever a bucket was deleted during it](a-backup-that-failed-for-a-deleted-bucket.md)
- [A running backup deleted the only copies once its cluster was replaced or put back](a-backup-that-outlived-its-cluster.md)
- [After a rollback, a backup replaced a version that its note did not tell of](a-note-older-than-the-vault.md)
- [After a return to snapshots from before the upgrade, the backup destroyed all that was newer](snapshots-from-before-the-upgrade.md)
- [A running restore brought back files after another had ended it](a-restore-that-another-had-ended.md)
- [A restore filled buckets that it had not created, or that had been deleted](buckets-that-a-restore-took-for-its-own.md)
- [A restore could not end in a bucket near its quota](a-restore-and-its-quota.md)
- [The daily export dropped the keys that an interrupted import had not reached](an-export-after-half-an-import.md)
- [A salvage after a backup's listing put older versions in the vault](a-salvage-after-a-backups-listing.md)
- [A snapshot from within a backup let the next one delete the only copies](a-snapshot-during-a-backup.md)
- [An upgraded cluster refused the daily export for good](an-export-refused-after-an-upgrade.md)
- [After a rollback, the daily export dropped the newer keys](an-export-after-a-rollback.md)
- [After a rollback, the export took quotas back, and dropped an upgraded cluster's keys](rules-that-went-back-in-the-export.md)
- [Three rollbacks that the backup did not notice](rollbacks-that-the-backup-missed.md)
- [An upgrade during a backup kept a deleted bucket's files](an-upgrade-during-a-backup.md)
- [A restore never succeeded once the backup had copied a new bucket](a-restore-that-met-its-own-backup.md)
- [One failed call kept all of a bucket's deleted files in the vault](a-failure-that-the-backup-remembered.md)
- [A repeated restore failed on a bucket that had come and gone meanwhile](a-restore-that-met-a-deleted-bucket.md)
- [A deleted bucket stayed in the vault, and a restore made it again](a-deleted-bucket-in-the-vault.md)
- [A repeated restore succeeded with files missing](a-restore-repeated-after-a-rollback.md)
- [A backup forgot its notes of a vault whose bucket dates move](a-vault-whose-bucket-dates-move.md)
- [A backup whose state had gone back too deleted the last copies](a-state-that-went-back-too.md)
- [A restore took a newer file for an older one, because it had an mtime](a-newer-file-with-an-mtime.md)
- [After a rollback, the export dropped the key of a bucket whose name had been used before](an-export-and-a-reused-name.md)
- [A backup's marks made the daily export fail](too-many-marks.md)
- [A backup that was cut short failed for good in a bucket that was made by hand](a-vault-bucket-made-by-hand.md)
- [An export with an older secret file dropped live keys](an-export-with-an-older-secret.md)
- [One dead server among a store's endpoints failed the mirror](a-mirror-beside-a-dead-endpoint.md)
- [After a salvage during an upgrade, the backup deleted the lost files (partly open)](a-salvage-that-old-servers-hid.md)
- [A backup advised `--accept-loss` for files that a restore had yet to bring](a-loss-accepted-during-a-restore.md)
- [A move from `rclone serve s3` left an overwritten file stale](bucket-dates-that-move.md)
- [A backup with a team's key missed a rollback (open)](a-backup-that-could-not-mark.md)
- [A vault that changes a key's name lost the file (partly open)](a-vault-that-renames-keys.md)
- [An export during an upgrade took a later change for a rollback (partly open)](an-export-from-before-the-cluster-had-an-id.md)
- [A month of one minute](a-month-of-one-minute.md)
- [A restore that guessed at histories](a-restore-that-guessed-at-histories.md)
- [A restore that revived settings](a-restore-that-revived-settings.md)
- [What the restores of 0.5.0 left behind](what-old-restores-left.md)
- [A rewind that undid too much, or too little](a-rewind-that-undid-too-much.md)
- [A standby after a break](a-standby-after-a-break.md)
- [A rewind takes an older version for one that has gone](a-rewind-across-a-hole.md)
- [A rewind guessed at a standby, after a restore of some files, and before format 6](a-rewind-that-guessed.md)
- [Uploads that the Go client gave up](uploads-that-the-go-client-gave-up.md)
- [A slow DeleteObjects refused busy keys, and other calls that a fault failed](a-slow-deleteobjects-refused-busy-keys.md)
- [A reserved copy was dated at its start](a-reserved-copy-was-dated-at-its-start.md)
- [A gateway went back to the deposed primary](a-gateway-went-back-to-the-deposed-primary.md)
- [A busy key starved a reserved Complete, and a part waited for itself](a-busy-key-starved-a-reserved-complete.md)
- [A restore's end reached the standby before its files](a-restore-that-ended-before-its-files.md)
- [A mirror's restore could not go on after a switch](a-mirrors-restore-after-a-switch.md)
- [A rejoin during a restore kept files for good](a-rejoin-during-a-restore.md)
- [A comparison and `--only` passed lost tags](tags-that-a-comparison-passed.md)
- [Breaks that nobody saw](breaks-that-nobody-saw.md)
- [Events that never came](events-that-never-came.md)
- [Mending an old version](mending-an-old-version.md)
- [Snapshots behind delete markers](snapshots-behind-delete-markers.md)
- [Snapshots that were not restored whole](snapshots-that-were-not-restored-whole.md)
- [What a switch left behind](what-a-switch-left-behind.md)
- [The mirror misjudged what its state proves](the-mirror-misjudged-its-state.md)
- [The mirror took other stores' behaviour on trust](the-mirror-trusted-other-stores.md)
- [Restores that refused too much](restores-that-refused-too-much.md)

## The control plane

- [A control member gave an outdated reason](a-member-gave-an-outdated-reason.md)
- [Salvaged servers that are left running serve old data (open)](salvaged-servers-that-are-left-running.md)
- [Repair filled the disks in an outage (K17 and K125)](outages-by-place.md)
- [A member with a hung disk kept the control plane down](a-stuck-member-held-up-the-epoch.md)
- [Rolled-back control members forked the config (K42)](rolled-back-control-members.md)
- [Former members founded a second control plane (K64)](a-second-control-plane.md)
- [A controller that no server reached never gave way (K78)](a-controller-that-no-server-reached.md)
- [A config within the limits outgrew a frame (K116)](a-config-that-outgrew-a-frame.md)
- [Healthy servers were replaced (K124)](a-server-that-others-hear.md)
- [A change of the members waited for a destroyed server (K130)](members-that-waited-for-a-drained-server.md)
- [A condemned bucket refuses while the control plane is down (open)](a-condemned-bucket-with-no-control-plane.md)
- [A controller whose disk hung stopped the control plane](a-controller-whose-disk-hung.md)
- [A member with its old directory stopped a healthy control plane](an-old-member-that-outranked-the-rest.md)
- [A server in a crash loop was never replaced](a-crash-loop.md)
- [One member's reboot stopped the control plane while a zone was down](a-reboot-while-a-zone-is-down.md)
- [The control plane never began if its first member was cut off from the servers](a-first-member-that-reached-no-server.md)
- [A controller that half of the servers do not reach never gives way (open)](a-controller-that-some-servers-do-not-reach.md)
- [A server that had been replaced counted against "most servers"](a-replaced-server-that-still-counted.md)
- [A replaced server counted among "most servers" again](a-replaced-server-that-counted-again.md)
- [One dead machine froze the config, and every team's key got 503](one-dead-machine-refused-every-key.md)
- [Servers that were replaced long ago kept a cluster from starting](replaced-servers-that-blocked-a-power-on.md)
- [A member could not join an epoch that waited for it](a-member-that-could-not-join.md)
- [`control recover --lost` trusted a leader that had no quorum](recover-and-a-leader-without-a-quorum.md)
- [Blank servers filled their links with copies of the config, and did not boot](a-link-full-of-snapshots.md)
- [Overwrites got 507 just after the control plane had stopped](room-just-after-the-controller-stopped.md)
- [`control recover --lost` forgot that a server had a newer config](a-declaration-that-forgot-a-newer-config.md)
- [A torn append cost a control member its whole archive](a-torn-append-cost-the-archive.md)

## Disks, pieces and repair

- [A second fault left no group for new files](no-group-after-a-second-fault.md)
- [M holders were away, and one bit had flipped (K1)](m-holders-away-and-a-flipped-bit.md)
- [Six procedures did less than the manual said](six-procedures-that-fell-short.md)
- [Servers that were restored from before the encryption did not start](restored-from-before-encryption.md)
- [`resume` trusted a disk that was a minute old](resume-trusted-an-old-disk.md)
- [A power cut made a server forget its mounts](a-torn-list-of-mounts.md)
- [A holder was healed for a slot that had left it (K2)](healed-for-a-slot-that-had-left.md)
- [One fault beside a batch stopped coded files (K3)](a-fault-of-two-slots.md)
- [A small file with three damaged copies (K6)](a-lost-small-file.md)
- [False alarms of lost and unreachable files (K13)](false-alarms-of-lost-files.md)
- [Repair took the room that writes need (K17)](room-for-writes.md)
- [Disks that filled early were never coded (K18)](coding-on-full-disks.md)
- [Overwrites on full disks were sent again and again (K20)](bodies-sent-to-full-disks.md)
- [Routes that never had a turn (K21)](routes-that-never-had-a-turn.md)
- [A heartbeat waited for the disk (K22)](a-heartbeat-that-waited-for-the-disk.md)
- [A disk out of inodes hung its server (K23)](out-of-inodes.md)
- [A late disk's group waited for a dead disk (K26)](a-late-disk-awaited-a-dead-one.md)
- [A failed disk's new group waited for a dead disk](a-failed-disk-awaited-a-dead-one.md)
- [A vouch for a disk that went back unseen (K30)](a-vouch-for-a-disk-that-went-back.md)
- [A disk of pieces went back by under a second (K31)](a-disk-that-went-back-by-under-a-second.md)
- [A returning holder dropped the last good copy (K32)](the-last-good-copy-was-dropped.md)
- [A whole read that never ended (K36)](a-whole-read-that-never-ended.md)
- [A group waits for a needless salvage (open in part) (K44)](a-needless-salvage.md)
- [A stranger's disk of 0.2.0 had its pieces deleted (K48)](a-strangers-disk-of-0.2.0.md)
- [An older data file of the same size was no fault (K52)](an-older-data-file-of-the-same-size.md)
- [Backups that passed the disk check, and were erased (K62)](backups-that-passed-the-disk-check.md)
- [Restored servers destroyed the pieces of deleted groups (K63)](backups-of-a-deleted-group.md)
- [One failed read erased a sound piece (K66)](a-failed-read-erased-a-piece.md)
- [Intact files were called lost after a salvage from backups (K69)](intact-files-called-lost-after-a-salvage.md)
- [Restored copies of 0.1.0 were called lost (K70)](restored-copies-of-0.1.0-called-lost.md)
- [A journal of records that was cut short (K71)](a-journal-that-was-cut-short.md)
- [A code was accepted and never applied (K72)](a-code-that-saves-nothing.md)
- [The sweep took the first blobs of an upload under way (K84)](a-pause-cost-an-upload-its-blobs.md)
- [A server with a hung disk sent its holds to former owners (K86)](holds-went-to-former-owners.md)
- [A hung first disk stopped slow transfers (K87)](a-spool-on-a-hung-disk.md)
- [A server with a hung disk accepted connections and never answered (K88)](ports-that-outlive-an-exit.md)
- [Small files filled the first disks (K89)](small-files-on-the-first-disk.md)
- [A deleted name was never erased while a client polled it (K91)](a-polled-name.md)
- [A server that had not booted moved groups to a new disk (K93)](groups-moved-before-the-boot.md)
- [An old disk after a restart of everything (K97)](an-old-disk-after-a-full-restart.md)
- [A server and its copy both counted (K98)](a-server-and-its-copy.md)
- [Files were coded while the code was shown as none (K103)](a-code-that-does-not-fit.md)
- [A bound on waits had been raised to fit the code](a-bound-that-had-been-raised.md)
- [A crash loop made a server throw away its sound disks](too-many-starts.md)
- [A server could not start with no inode at all](no-inode-at-all.md)
- [A damaged copy beside a whole stripe was not made again](a-copy-beside-a-stripe.md)
- [A bad sector in an index needed an operator](a-bad-sector-in-an-index.md)
- [A machine that reboots beside a dead owner (open after a crash)](a-reboot-beside-a-dead-owner.md)
- [A test of erasing failed now and then](a-table-that-outlived-a-crash.md)
- [Failed reads destroyed a small file](a-failed-read-erased-a-small-file.md)
- [One failed read condemned a sound record store](a-failed-read-condemned-a-store.md)
- [Garbage that was dealt twice made refusals slow](garbage-that-was-dealt-twice.md)
- [Bytes that were never synced condemned a store](unsynced-bytes-condemned-a-store.md)
- [A further disk panicked its server](a-further-disk-panicked-its-server.md)
- [Deletes wedged full servers](deletes-wedged-full-servers.md)
- [Room was kept for segments that did not exist](room-kept-for-segments-that-did-not-exist.md)
- [The last room of a disk refused write-backs, and a delete on a busy machine](the-last-room-of-a-disk.md)
- [Unreadable blobs held up coding and repair](unreadable-blobs-held-up-coding.md)
- [Stand-ins that could not cover](stand-ins-that-could-not-cover.md)
- [A replaced process counted its own earlier vote](a-vote-from-before-its-successor.md)
- [A dropped group awaited a dead disk](a-dropped-group-awaited-a-dead-disk.md)

## Drains, redeploys, loans and upgrades

- [A redeploy rebooted its own machine at every resume](a-redeploy-that-rebooted-itself.md)
- [A redeploy and one more fault froze the config](a-redeploy-and-a-fault-froze-the-config.md)
- [The pieces of replaced files held up a redeploy](dead-strays-held-up-a-redeploy.md)
- [A drained server took files again once it was wiped (K5)](a-wiped-drained-server.md)
- [An import in format 4 dropped rules or ended the members](an-import-in-format-4.md)
- [One crash in an upgrade from 0.4.0 refused every team's key](a-waiting-version-in-format-4.md)
- [A redeploy rolled out a program that died, and trusted any restart](a-redeploy-of-a-dying-program.md)
- [A redeploy misjudged a second restart, a resumed trial and an old receipt](three-gaps-in-a-redeploys-trial.md)
- [Going back emptied servers that had the last copies](going-back-emptied-last-copies.md)
- [A redeploy restarted nothing beside a rebalance, drain or repair (K19)](a-redeploy-beside-repair.md)
- [An old program that could drop a record's fields (K40)](an-old-program-that-dropped-fields.md)
- [A late command stopped a server whose routes were back (K49)](a-late-restart-command.md)
- [A drain let go of the only copies (K67)](draining-a-salvaged-server.md)
- [An interrupted drain of a disk showed as complete (K76)](an-interrupted-disk-drain.md)
- [A disk was emptied after its drain had been undone (K77)](an-undone-disk-drain.md)
- [A redeploy failed uploads of the Go client (K80)](uploads-that-left-a-stopping-server.md)
- [The steps for going back a release lost files (K96)](going-back-a-release.md)
- [A redeploy handed routes back before their server had caught up (K100)](handing-back-too-soon.md)
- [A redeploy left two owners catching up at once (K101)](two-owners-catching-up.md)
- [A loan filled its borrowers (K126)](a-loan-needs-room.md)
- [A borrower kept a route after two loans (K127)](overlapping-loans.md)
- [A slow clock held up a drain (K128)](a-slow-clock-and-a-drain.md)
- [A redeploy left out drained servers that run (K131)](a-drained-server-in-a-redeploy.md)
- [A drain could end on a report from before its last move](a-drain-that-ended-on-an-old-report.md)
- [A drain could let go of a piece that nobody had judged](a-drain-and-silent-owners.md)
- [A drain forgot that its server had the only copies](a-drain-forgot-the-only-copies.md)
- [A drain took the cluster's domain with it](a-drain-that-took-a-domain.md)
- [A drain under overwrites waited for the hourly renewal](a-drain-waited-for-a-renewal.md)
- [A drain waited for ever for a server that had died in it](a-drain-waited-for-a-dead-server.md)
- [After a salvage, drains still waited for a renewal](a-drain-long-after-a-salvage.md)
- [Disks that turned up after a salvage in mid-upgrade were erased](a-salvage-in-mid-upgrade.md)
- [A redeploy waited for the log of a server that had restarted](a-proof-that-awaited-a-bystander.md)

## The Go client

- [The Go client wrote with no reservation (K34)](writes-with-no-reservation.md)
- [ErrIndeterminate with no fault (K46)](a-hedge-that-was-dropped-too-late.md)
- [A reservation was given up while an attempt was in doubt (partly open)](a-reservation-given-up-in-doubt.md)
- [A late reserved attempt undid a later PUT (K57)](a-late-reserved-attempt.md)
- [A timeout hid that a write might be stored (K74)](a-timeout-that-hid-doubt.md)
- [A long streamed upload failed at a handover (K81)](a-stream-at-a-handover.md)
- [A hedged reservation marked a file's second as shared](a-hedged-reservation-shared-a-second.md)
- [Calls of the Go client waited on a paused server for ever](calls-that-waited-on-a-paused-server.md)
- [Late calls of the Go client undid later ones](late-calls-of-the-go-client.md)
- [A held-back stream of the Go client brought a deleted file back](a-stream-that-outlasted-a-tombstone.md)
- [The Go client hedged without bound under overload](hedges-without-bound.md)
- [A stream from an open pipe hung](a-tail-that-waited-for-an-end.md)
- [A forgotten host, a file named like a health check, and a gateway's panic](hosts-and-hang-ups.md)
- [A drained server's address led to another cluster](a-retired-address-led-to-another-cluster.md)
- [A gateway stayed with the site that had been left](a-gateway-stayed-with-the-old-site.md)
- [A resumed download: spliced, cut off, and open to a revoked key](a-ticket-said-too-much-and-too-little.md)
- [A listing hung or broke with its server](a-listing-hung-with-its-server.md)
- [A gateway ran with an admin's key, and kept bad calls from the log](a-gateway-that-started-first.md)
- [An upload went beneath a write from its last moments in the network](the-last-moments-of-an-upload.md)
- [Calls that a server took, and a gateway did not](calls-that-only-a-gateway-refused.md)
- [An older gateway had a tail stored as part of a file](two-tails.md)

## Keys, secrets and signatures

- [A new controller forgot that a server had been replaced](a-new-controller-forgot-a-replacement.md)
- [A version 2 URL dropped its condition (K12)](a-version-2-url-that-overwrote.md)
- [`key revoke` succeeded while a former server took the key](a-revocation-and-former-servers.md)
- [A retired secret still opened the members' disks](a-retired-secret-in-etcd.md)
- [`secret retire` passed a member whose disk had hung](a-hung-member-passed-for-renewed.md)
- [A reservation from before a rotation got 400 (K14)](a-reservation-from-before-a-rotation.md)
- [Servers that were cut off together honoured a revoked key (K37)](a-revoked-key-in-a-partition.md)
- [A paused server committed a revoked key's uploads (K108)](a-revoked-key-after-a-pause.md)
- [A revoked credential made an admin key (K109)](a-revoked-credential-made-a-key.md)
- [A revoked admin key finished a CreateBucket (K110)](a-revoked-key-made-a-bucket.md)
- [A console outlived its secret (K111)](a-console-with-a-retired-secret.md)
- [An unsigned If-Range widened a signed range (K112)](an-unsigned-if-range.md)
- [The holder of a version 2 URL dropped its headers (K113)](a-version-2-url-without-its-headers.md)
- [A member refused its own config after a rotation (K117)](an-archive-stamped-with-the-old-secret.md)
- [A rotation hid a redeploy's command](a-rotation-hid-a-restart-command.md)
- [A revocation was confirmed while most servers took the key](a-revocation-confirmed-after-a-drain-order.md)
- [A revocation was confirmed after the fleet had changed behind a cut](revocations-and-earlier-electorates.md)
- [A revocation was confirmed after a name had been taken behind a cut](a-revocation-after-a-name-was-taken.md)
- [A revocation was confirmed while servers of 0.3.0 took the key](a-revocation-during-an-upgrade.md)
- [A revocation fails needlessly beside a drained server](a-revocation-refused-beside-a-drained-server.md)
- [A secret was retired while a process did not answer](a-secret-retired-past-a-silent-process.md)
- [A revocation misjudged a change of address during an upgrade (open)](revocations-beside-older-programs.md)

## Late and conditional writes

- [A removal of null and a conditional save both win](a-removal-of-null-and-a-swap-both-won.md)
- [A write that was held up undid a later one (K33)](a-write-that-was-held-up.md)
- [Forked workers both won a lock (K35)](forked-workers.md)
- [A long copy onto a busy key never succeeded](a-copy-onto-a-busy-key.md)
- [A write of over 24 MiB that was held up undoes a later one](a-held-up-write-of-over-24-mib.md)
- [An old tombstone was taken for a newer write](an-old-tombstone-for-a-new-write.md)
- [A held-up write brought a file back after two moves](a-delete-that-two-moves-hid.md)
- [A window that opened late let a deleted file back](a-window-that-opened-late.md)
- [Late calls on buckets undid later ones](late-calls-on-buckets.md)
- [A DeleteBucket that stalled halfway undid later CORS rules](a-deletion-that-stalled-halfway.md)
- [A late DeleteBucket destroyed a later upload](a-late-deletion-and-a-later-upload.md)
- [Under load, a pause switched off the guard against late writes](a-pause-that-excused-itself.md)
- [Long writes were taken for late ones](long-writes-taken-for-late.md)
- [A late write starved on a busy key](a-late-write-starved-on-a-busy-key.md)
- [Over TLS, a write that was held up undid a later one](a-held-up-write-over-tls.md)
- [Two more ways to lose an outcome with no stall (K46)](two-more-lost-outcomes.md)
- [A write kept its ballot at a boundary, and lost its turn](a-turn-lost-at-a-boundary.md)
- [A conditional write was excused for turns that it never waited for](turns-that-were-never-waited-for.md)
- [A replacement that waited for room was taken for late](a-wait-for-room-taken-for-late.md)
- [A call on a bucket took effect twice](a-call-on-a-bucket-took-effect-twice.md)
- [A TLS goodbye made an abandoned write prompt](a-goodbye-made-a-write-young.md)
- [A pipelined write takes a later request's date (open)](a-pipelined-write.md)
- [A split refused every DeleteObjects that was waiting](a-split-made-keys-young.md)
- [B1: an abandoned long copy undid later conditional writes](a-long-copy-undid-swaps.md)
- [Busy versioned keys lost their order](a-place-in-line.md)
- [A write that was held up briefly undid a later one](a-brief-holdup-undid-a-save.md)
- [Three refusals that 0.5.0 did not have](three-refusals-that-were-new.md)
- [Tags that showed and went, and changes that failed with no fault](tags-that-showed-and-went.md)
- [A large PUT waited for its own turn](a-put-waited-for-itself.md)
- [An abandoned removal destroyed later tags](a-late-removal-destroyed-tags.md)
- [A change of tags named a version that never was](tags-named-a-version-that-never-was.md)
- [A hedged part was stored twice](a-part-stored-twice.md)
- [Removed versions kept full disks full](removed-versions-kept-their-room.md)
- [One busy key stopped listings of versions](a-busy-key-stopped-listings.md)
- [A lost head's row undid acknowledged tags](a-row-that-outlived-its-head.md)
- [A retry got 500 once versioning was enabled](a-retry-across-enabling.md)
- [A busy versioned key collapsed on slow disks](a-line-on-slow-disks.md)
- [An upload got 200 and was never stored](an-upload-beneath-an-earlier-write.md)
- [Null, dates and origins were taken for a file's identity](names-that-proved-sameness.md)
- [A repeated call got another answer than its first attempt](repeats-got-other-answers.md)
- [Acknowledged tags were lost, or went back](tags-that-no-guard-saw.md)
- [Tags landed on the save that overtook them, and starved long copies](tags-on-the-wrong-save.md)

## Memory, connections and logs

- [The console and status showed what was old or untrue (K15)](what-status-showed.md)
- [The console's false figures](the-consoles-false-figures.md)
- [A lost zone held up live pulls](a-lost-zone-held-up-live-pulls.md)
- [A save in doubt from before versioning](a-save-in-doubt-from-before-versioning.md)
- [A read that runs a round posts an event, and needs room](a-read-that-runs-a-round.md)
- [An abandoned save lands after a removal of the null version](a-save-after-a-removal-of-null.md)
- [Two messages hid their point](two-messages-that-hid-their-point.md)
- [A stray outlived its proof](a-stray-that-outlived-its-proof.md)
- [A control member exits on a full disk (open)](a-control-member-on-a-full-disk.md)
- [A cut that the status did not show](a-cut-that-status-did-not-show.md)
- [An audit failed behind a cut](an-audit-behind-a-cut.md)
- [A server was ready while every route refused](ready-while-every-route-refused.md)
- [A wait for lost versions never ended (open)](a-wait-for-lost-versions.md)
- [Large requests killed a console (K24)](a-console-out-of-memory.md)
- [Lines of the log were lost in silence (K115)](log-lines-lost-in-silence.md)
- [Deletions went unlogged while the log's disk was full](a-log-on-a-full-disk.md)
- [A stop lost the lines that waited for the log](log-lines-lost-at-a-stop.md)
- [Connections with no key locked a port (K118)](strangers-who-locked-a-port.md)
- [Slow readers of DeleteObjects stopped uploads (K119)](slow-readers-of-deletions.md)
- [Short headers took a server past its memory (K120)](headers-that-took-memory.md)
- [Slow uploads over TLS were taken for endless headers](slow-tls-uploads-taken-for-headers.md)
- [Failed TLS handshakes flooded the log](handshakes-that-flooded-the-log.md)
- [Slow readers of listings took memory without bound (K121)](slow-readers-of-listings.md)
- [Slow forms passed the memory limit (K122)](slow-forms-and-memory.md)
- [XML attributes passed the memory limit (K123)](xml-attributes-and-memory.md)
- [A server died with the reader of its log (K129)](a-server-died-with-its-log.md)
- [Carried log lines were removed though their write had failed](carried-lines-and-a-broken-log.md)
- [A broken log took the count of its lost lines](a-count-that-a-broken-log-took.md)
- [One team's DeleteObjects took every team down](bulk-deletes-took-every-team-down.md)
- [Strangers held every connection](strangers-held-every-connection.md)
- [A team with several keys held every connection](a-team-held-every-connection.md)
- [A crash lost the lines that waited for the log](log-lines-lost-at-a-crash.md)

## Multipart uploads

- [Racing Completes got 500 (K41)](racing-completes.md)
- [A repeated Complete brought a file back (K56)](a-complete-that-ran-twice.md)
- [A new server emptied part of another cluster's disk (K65)](a-strangers-disk-was-emptied.md)
- [The part that began last counted (K75)](the-part-that-ends-last.md)
- [Refused Completes jammed their upload (K79)](a-jammed-upload.md)
- [Multipart files that were deleted in bulk kept disks full (K90)](parts-deleted-in-bulk.md)
- [A Complete that named a part twice got 200 (K106)](a-part-named-twice.md)
- [A Complete acknowledged a file whose parts were lost](a-complete-of-lost-parts.md)
- [A slow attempt at a part undid a later sending](a-slow-attempt-at-a-part.md)
- [A slow part was refused for its earlier sending](a-part-refused-for-its-earlier-sending.md)
- [Late calls undid a part that was committing](a-part-that-was-committing.md)
- [Lowering upload-expiry aborted busy uploads](a-lowered-upload-expiry.md)
- [Parts of open uploads were deleted after a salvage](parts-tidied-during-a-restore.md)
- [Replacing a file in parts needs room for both (C19)](replacing-in-parts-under-a-quota.md)
- [Two equal Completes beside a save both failed](two-completes-beside-a-save.md)
- [A held-up Complete or copy brought a deleted file back](a-watch-that-began-late.md)
- [A hedged Complete ended its upload, and made no file](a-hedged-complete-ended-its-upload.md)

## Proxies

- [HAProxy cut healthy transfers (K8)](haproxy-cut-healthy-transfers.md)
- [HAProxy hid a close (K54)](a-close-that-haproxy-hid.md)
- [Three GETs made nginx answer 502 to everyone (K83)](three-gets-shut-nginx.md)
- [A redeploy made nginx refuse everybody](a-redeploy-shut-nginx.md)
- [nginx did not start in front of 40 servers](nginx-and-forty-servers.md)
- [Behind a proxy, a form got an http URL](a-forms-location-behind-a-proxy.md)
- [Behind HAProxy, `aws s3 sync` skipped files and exited 0 (open)](a-sync-that-skipped-files.md)
- [Behind HAProxy, a refused upload broke boto3's next call](a-refused-upload-broke-the-next-call.md)
- [HAProxy cut an upload that paused](haproxy-cut-a-pausing-upload.md)
- [Behind HAProxy, calls waited a minute for a paused server (partly open)](a-call-that-waited-behind-haproxy.md)
- [Behind HAProxy, a read got no answer if its server closed in order](haproxy-passed-on-a-close.md)
- [HAProxy could resend a slow read to a frozen server](a-read-resent-to-a-frozen-server.md)
- [HAProxy waited 2 s for a frozen server's handshake](haproxy-awaited-a-handshake.md)

## Quotas

- [A split bucket was counted by guesses (K114 and K38)](counting-a-split-bucket.md)
- [Racing overwrites passed a quota](racing-overwrites-and-a-quota.md)
- [A write outlived its claim on a quota (partly open) (K38)](a-claim-that-lapsed.md)
- [Two owners that had missed different writes agreed (partly open)](owners-that-missed-different-writes.md)
- [A write that fitted got 403, by the mean of two counts](a-refusal-by-the-mean-of-two-counts.md)
- [A quota went by the old owners' count in a handover](a-quota-in-a-handover.md)
- [A lost file could not be restored under its quota](a-lost-file-and-its-quota.md)
- [Redeploys, a hung disk and an upgrade made quotas refuse writes that fit](quotas-that-refused-what-fits.md)
- [A server counted the routes of only 1,024 buckets](too-many-split-buckets.md)

## Status and waiting

- [The status counted on dead servers and hung members](a-status-that-looked-too-good.md)
- [A slow status never arrived, and reports walked every route](a-slow-status.md)
- [Margins left out the records (K4)](margins-without-records.md)
- [A server that reached few others stayed ready (K25)](a-stranded-server.md)
- [Erasing could be late while status said nothing (K39)](erasing-late-in-silence.md)
- [A server that had turned records away counted as a copy (K43)](records-turned-away.md)
- [A wait believed a process that had ended (K59)](a-wait-believed-a-dead-process.md)
- [An owner that had missed records counted as a copy (K60)](records-missed-in-a-pause.md)
- [A holder that had missed blobs counted as a copy (K61)](blobs-missed-in-a-pause.md)
- [Settled was said while a restarted server served nothing (K99)](settled-before-the-pull.md)
- [A hung peer looked quick in the metrics](a-hung-peer-that-looked-quick.md)
- [`locate` showed a spare of five](a-spare-of-five.md)
- [The last zone's servers stepped aside](the-last-zone-stepped-aside.md)

## S3 calls, and the rest

- [One zone in several spellings (K9)](zones-as-typed.md)
- [A slow PUT landed in a bucket that was made again (K11)](a-slow-put-into-a-new-bucket.md)
- [Seven bugs at the front door that stay open, or are none](what-stays-open-at-the-front-door.md)
- [Forms that S3 takes were refused (K16)](forms-that-s3-takes.md)
- [Stalls under overload (open) (K27, K28 and K45)](stalls-under-overload.md)
- [A write under an unknown host reached another bucket (K47)](a-host-under-no-domain.md)
- [A download is cut, and a listing is slow, beside a dead server (open) (K50)](a-download-and-a-listing-beside-a-dead-server.md)
- [Nothing served after every process got a new address (K51)](new-addresses-for-everyone.md)
- [A flipped bit in the spool (K55)](a-flipped-bit-in-the-spool.md)
- [Abandoned calls on buckets still ran (K58)](abandoned-calls-on-buckets.md)
- [A retry was refused by its own work (K73)](retries-of-completes-and-copies.md)
- [One team's flood refused another's reads (K82)](a-throttle-for-the-wrong-bucket.md)
- [A paused owner freed a download of a deleted bucket (K85)](a-paused-owner-freed-a-download.md)
- [An emptied bucket could not be deleted (K92)](a-bucket-that-kept-reopening.md)
- [Two saves in one second passed for one (K104 and K53)](two-saves-in-one-second.md)
- [Metadata outside ASCII broke stock clients (K105)](metadata-outside-ascii.md)
- [Conditions and ranges that were ignored (K106)](conditions-that-were-ignored.md)
- [A slow call reached another team's new bucket (K107)](a-slow-call-into-a-new-bucket.md)
- [One start of 0.2.0 made an empty directory a stranger's (K132)](an-empty-directory-of-0.2.0.md)
- [A steady slow download was cut (K133)](a-steady-download-was-cut.md)
- [A download failed at its fourth break](the-fourth-break-of-a-download.md)
- [A file's second is marked wrongly (partly open)](seconds-that-are-marked-wrongly.md)
- [A refusal arrived as a broken pipe](a-refusal-that-arrived-as-a-broken-pipe.md)
- [A DeleteObjects that was given up at once deleted a later save](a-dated-call-that-was-given-up-at-once.md)
- [A state that went back deleted a file that had been saved again (open)](a-save-of-the-same-bytes.md)
- [A half-read lifecycle rule expired a whole bucket](a-half-read-document.md)
- [Deletes that a gateway lost, failed or refused](deletes-through-a-gateway.md)
- [A key under a delete marker was taken for empty](markers-taken-for-nothing.md)
- [A bucket went with its hidden versions](a-bucket-went-with-hidden-versions.md)
- [A retired secret opened a store that was set aside](a-retired-secret-opened-a-store-set-aside.md)
- [The Go client sent a call without its date](a-call-went-without-its-date.md)
- [A late removal destroyed a file in a bucket that had been made again](a-removal-reached-a-new-bucket.md)
- [An upload over a slow link starved beside plain saves](an-upload-starved-on-a-slow-link.md)
- [After an undelete, a file failed conditions on its own date](a-date-that-never-passed.md)
- [A pause just after the kernel's answer made a request young](a-pause-after-the-kernels-answer.md)
- [A test's flipped bit was sometimes no damage](a-bit-that-did-not-flip.md)
- [A new disk's label was never synced](a-label-that-was-never-synced.md)
- [Lifecycle rules deleted after their removal, after a jump of the clocks, and too late](rules-that-outlived-their-removal.md)
- [The mirror brought back a copy in doubt, and dropped protections](a-copy-in-doubt-that-was-deleted.md)
- [Events stalled on a dead HTTP/2 connection](events-on-a-dead-connection.md)
- [A backup gave up at its vault's rate limit](a-backup-at-a-rate-limit.md)
- [The manual gave the standby's commands to the role operate](the-standbys-commands-need-the-secret.md)
- [A key that may not destroy could end others' uploads](an-upload-that-any-key-could-end.md)
- [Deletions were in no log, and one key pushed others out of the access log](deletions-in-no-log.md)
- [A backup trusted its vault to have what it had stored](a-backup-that-trusted-its-vault.md)
- [A standby copied in the clear, and its lag hid lost bytes](a-standby-that-claimed-too-much.md)
- [Three gaps in the mirror](three-gaps-in-the-mirror.md)
- [The mirror left a deleted bucket's versions in silence](versions-that-the-mirror-left.md)
- [Two sites' clocks and windows were compared](two-sites-clocks-and-windows.md)
- [A doubt let the standby delete its last copies](a-doubt-that-cost-the-last-copies.md)
- [A write after a rollback replaced the standby's last copy](a-write-that-hid-a-rollback.md)
- [Five gaps in imports, backups, the mirror and a switch](five-gaps-in-second-copies.md)
- [A standby removed newer versions to put back an old one](a-hole-beneath-newer-versions.md)
- [Changing buckets held up a standby's lag and its switch](buckets-that-held-up-a-switch.md)
- [Events missed deletes, and mixed two buckets of one name](deletes-that-events-missed.md)
- [Events told of deletes that nobody had made, and came twice](deletes-that-nobody-made.md)
- [Two fixes left deletes of lost files, and a rewind's guess](what-two-fixes-left.md)
- [A restored bucket's removals did not reach the standby](removals-that-stayed-behind.md)
- [Rejoin named the wrong deletes, and the mirror copied a half-restored bucket](what-rejoin-and-the-mirror-misread.md)
- [Lifecycle rules did not read back as they were put](rules-that-read-back-otherwise.md)
- [A panic under a lock could hang its process](a-panic-under-a-lock.md)
- [The documented upgrade stopped the standby](an-upgrade-that-stopped-the-standby.md)
- [Listings, headers, copies and connections were charged to nobody](memory-that-nobody-was-charged-for.md)
- [Pages, passes and Completes had no bound on their work or memory](pages-passes-and-completes.md)
- [After a drill, no lost key could be restored](keys-lost-after-a-drill.md)
- [Tags whose head had lost never reached the standby](tags-whose-head-had-lost.md)
- [Clocks that stayed ahead for a week reached a rule's date](a-jump-that-reached-a-date.md)
- [A killed worker's uploads outlasted a promotion](a-killed-workers-uploads.md)
- [The first start after 0.4.0 took a cut for a torn write](a-cut-after-0.4.0.md)
- [A promoted standby took half of a restore for the whole](half-a-restore-at-a-standby.md)
- [Files stayed public after their policy's removal had returned](a-policy-that-outlived-its-removal.md)
- [Four waits and refusals of a standby that stay](four-waits-of-a-standby.md)

## Format 7

- [A retention comes out short after an unnoted jump back (open)](a-retention-after-an-unnoted-jump.md)
- [Two bugs that the full check found](a-split-put-off-a-vouch.md)
- [A line stood still behind stalled riders (partly open)](a-line-behind-stalled-riders.md)
- [A write that waited for room on disks kept no place](a-wait-for-disks-that-kept-no-place.md)

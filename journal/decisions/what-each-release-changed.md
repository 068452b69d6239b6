# What each release changed

Somebody who runs today's release needs none of this, so [the manual](../../docs/reference/older-releases.md) keeps only the steps of each upgrade.
These are the changes of behaviour up to 0.6.0. Where two differ, the later one holds.
What each release added and fixed is in `CHANGELOG.md` at the commits `a6fdd5b9`, `12b2ab5b` and `f375ef6`.

## 0.6.0

### For S3 clients

- An XML body with an unknown or repeated element, an attribute or an empty number gets `MalformedXML`. A parameter in the wrong case, such as `UploadId`, gets 501.
- A lifecycle rule's `Date` is reached by counting days from when the rules were put. Time without a controller delays it, even from before the upgrade, until you put the rules again. `NewerNoncurrentVersions` of 0 gets `InvalidArgument`, so leave it out.
- Changing a policy or a public access block [waits for every server](../../docs/operate/public.md): 3 s if one is out of reach, and 21 s if several are. It gets 500 if most are.
- DeleteBucket refuses a bucket that holds any version or delete marker.
- A write or a change of tags that is delayed for 300 ms, and no longer 1 s, gets 503 if its key has been written meanwhile.
- A conditional save may wait up to 10 s for a long copy or upload of its key. Send a longer one in parts.
- DeleteObjects calls [take turns](../../docs/internals/load.md). Large listings, exports, the change feed and a Complete of over 256 parts [wait for memory](../../docs/internals/load.md). After 20 s they get `SlowDown`.
- An access key that has over 15 in 16 of a server's connections at work gets `SlowDown` for further calls.
- Among very many deleted files, a page of ListObjectsV2 can be short or empty and still be truncated.
- A `--no-destroy` key aborts or completes only its own uploads, and aborts none from before format 6. It begins none where versioning is not enabled.
- `X-Baton-Version` and events' sequencers grow longer after a promotion, so that they sort above the other site's.

### For backups and restores

- While a bucket with versions is being restored, teams' calls, other writes and a suspension get 409.
- A bucket that a restore revives gets no policy or lifecycle rules, so set them again. Nor does an import give rules to a bucket that 0.5.0 has restored.
- A restore refuses a bucket that another snapshot has filled. Without `--teams`, it changes no setting of a bucket that is in use.
- A former standby imports only for buckets that were restored there, or from its own snapshots and exports since its last promotion.
- A comparison with a snapshot also names missing or expired versions, lost tags, and deleted files that are back.
- `prune` needs `--accept-loss` once after a power cut, after a `standby accept` at that site, and after the upgrade of a cluster whose groups were ever salvaged. It removes nothing while the snapshots show an unfinished restore.
- `backup create` lists the vault's chunks, at one call for each 1,000. For a bucket that is being restored, it keeps what the previous snapshot has. It fails if the restored snapshot was not the vault's newest, or if a key has another history there.

### For operators

- A stand-in needs room for the whole route. Without one, the route shows as exposed.
- If the primary may have lost data, a standby only adds files and takes revocations until `accept`. After a plain power cut it checks by itself. Its lag is null while it has lost any file's bytes.
- `standby switch` refuses while a key that works at the primary is revoked at the standby.
- An encrypted primary cannot use a plain standby. Encrypt the standby before you replace its workers, or they copy no file.
- `mirror` needs `--accept-loss` once if the source has object locks, or versioning that your own bucket lacks. It also needs it if it may not read the source's tags, or if the destination ignores conditional writes, which it tries on `.baton-mirror-probe`.
- `mirror` enables versioning in buckets that it has created, if their sources have it. If such a source is deleted, `--delete` fails until you remove the copy's versions.
- `mirror` refuses a `--state` from another cluster. Its first run with an older state asks both stores about every file, and `--delete` asks another store for every file's tags.
- The log has every deletion at every level, also those by lifecycle rules. Install the new `baton-server.service`, which lifts journald's rate limit.
- The `--state` of `events` grows with the files that it has posted, so that it can post their deletes after a long stop. A deleted bucket has no event after its `Baton:Resync`. A file that a salvage may have lost gets a log line, and no delete.

## 0.5.0

### What behaves differently

- A server that is silent for 3 s gets stand-ins, and `status` counts its routes as `lent_routes`. The console's cause `redeploy` is now `stand-in`.
- A new or wiped directory is [encrypted](../../docs/operate/encryption.md), unless its process has `--plain`. It is lost without the secret, and 0.4.0 cannot open it. Old directories stay plain.
- While most servers are down, the config cannot change. Start most of them, or run `baton control recover --lost`.
- `redeploy` goes on beside a dead server, and may have it replaced after 30 s.
- `key revoke` names the servers that do not answer, and exits with 2. The HTTP API answers 202.
- Without `--accept-loss`, `mirror` replaces and deletes only files that it has written, and none when it copies out of Baton.
- `export --to` no longer compares or refuses, and keeps the earlier file under a dated name.
- `/-/ready` on the S3 port also fails on a server that is [far slower than its peers](../../docs/operate/deploy.md). Restart servers only by `/-/live`.
- The cache may pass 1 GiB on a machine with over 10 GiB. `--cache 1GiB` keeps the old size.
- `client` in logs has no port, and is the true client behind a gateway or a `--trusted-proxy`.
- PutBucketCors refuses an origin that no browser sends, such as `localhost:3000` or `https://example.com:443`.

## 0.4.0

### Before you upgrade

- A presigned URL of Signature Version 2 can now only read. Give boto3 `Config(signature_version="s3v4")` wherever it presigns a write.
- A `code` whose K+M is 2.7 times K or more, such as 3+6, is refused. It never coded anything, so set `none` or another code.
- Give each container a `/dev/shm` that outlasts it, or its restart is taken for a reboot. After a crash and reboot beside a dead server, their routes refuse [until that one is back or given up](../../docs/operate/power-cut.md).
- If you back up with rclone, keep that backup until [Baton's own](../../docs/operate/backup.md) has succeeded, into an empty vault. It lacks some keys, and only rclone restores it.

### For S3 clients

- A Complete that names a part twice gets `InvalidPartOrder`.
- A write that a server has delayed gets 503, or 409 if it has a condition, if its key has changed meanwhile.
- The retry of a conditional write that took effect gets 412, unless it comes from [one of five SDKs](../../docs/reference/s3.md). With the others, forked workers could both win one lock.
- Metadata outside ASCII comes back encoded by RFC 2047. Decode it if you read the raw bytes.
- While the control plane is down, servers that are cut off from most others answer 503 to every key but the root's after 20 s.
- Behind the new `haproxy.cfg`, which needs Lua, writes that a frozen server already has [wait up to a minute](../../docs/operate/deploy.md). Give clients a timeout.

### For operators

- `wait --until settled` waits until a server that is down is back or replaced. If M servers of a coded group die, `--until complete` waits until one is back, or for `baton salvage`.
- While a server that was replaced automatically is down, files that only it could have are `unreachable`, not `lost`. Drain it if it is gone for good.
- A drained or salvaged server that starts with an empty disk stays drained until `baton drain --undo`.
- `redeploy` includes drained servers that are up. On another machine, it repeats no command that may still be running. It waits for more servers if two have over M shards of a blob between them.
- `secret rotate` and `retire` refuse while a redeploy's command runs on that machine. `retire` also refuses while a process does not answer.
- `failures_tolerated`, `coded_failures_tolerated` and `locate`'s `spare` count the records, so they are at most 2. The former figures are `storage.blobs` and `bytes_spare`. `stored_bytes` and `file_bytes` count the records too.
- A loan is refused if its borrowers have no room for the records.
- A restore may take a bucket past its quota, and needs `--accept-revival` for one that the cluster has deleted. A bucket that it creates refuses deletes until all its files are in.
- `baton import` replaces no quota or CORS rules, and brings back nothing that was removed. A cluster that was upgraded from 0.3.0 imports nothing, so restore into a new one. An export with an older secret file fails rather than drop the newer keys.
- A server whose records give I/O errors exits. Replace the disk if that goes on.
- While a control member is down, the config changes only if most servers answer, with each zone or host weighing the same, or all but those of one host.
- If all running control members have rebooted while two or more servers are down, they wait for those, or for `baton control recover --lost`.
- Access keys and CORS rules may take at most 48 MiB together.

## 0.3.0

### For operators

- A server exits on [another's directory](../../docs/operate/disks.md), so it cannot be renamed.
- A lost disk counts as a fault. Run `wait --until complete` between replacing two, or their groups will wait for a `salvage`.
- A file system that cannot punch holes is refused for a new directory, and for the upgrade from 0.1.0. Copy the directory to ext4, XFS or btrfs first.
- `grace` is cut to 2 s while a server is four fifths full, and on new servers until the controller is upgraded.
- Count disk writes at the device. `/proc/PID/io` now overstates them.

### For scripts

- `used_bytes`, `free_bytes` and `room_bytes` in `status` cover records and pieces on all disks. Do not add `piece_bytes` to `used_bytes`.
- A finished plan is `complete`, where it was `fixed`.
- `wait --until complete` also waits for a route with a dead owner, and for lost files to be deleted or replaced.
- `locate` has no `copies` for a deleted file of which it finds nothing, and 0 for a coded file. Use `spare`.
- `changes` names a holder of the secret `root (USER@HOST)`.
- In the log, every 5xx but `SlowDown` is `request failed`, and `request refused` means a client's mistake.

### For S3 clients

- A GET of a lost file fails at once with 500 `DataLost`.
- Several ranges, a malformed range, or an `If-Modified-Since` in the future get the whole file.
- An ACL or storage class that Baton lacks gets 400 instead of 501.
- Any region is accepted, unless every server has `--region`.
- A stuck copy, and any Complete, gets its own status instead of an early 200. A failure after that 200 breaks the connection.
- The Go client spends one more round trip on conditional writes, copies and multipart calls, to reserve them.

## 0.2.0

Format 2, released as commit `2b4720e`.

### For operators

- Files' bytes no longer move with their routes, so an old owner still holds some after a `move`. `drain` a server before you destroy it.
- A server's share of the bytes is the size of its disks times `--weight`. If you set weights to match the disks, put them back to 1.
- `move` and `drain` can be refused for lack of space, and `status` counts a route with a full owner as short. `wait --until complete` waits for room, and for any server that is down and holds bytes. Start it, or `drain` it.
- `--dir` [can be repeated](../../docs/operate/disks.md), so a comma in `BATON_DIR` or a `--config` file separates directories.
- In Docker, 0.1.0 ignored a `dir:` in the `--config` file, and used `/data`. Remove that line if it names another directory.
- It is an error to give a flag two values, to contradict the `--config` file with a `BATON_` variable, or to write a size with a comma.
- Zones ignore letter case. If two of yours differ only in that, run `baton rebalance`.
- A quota of bytes allows one file or part for each 256 bytes, and a full bucket takes no empty file. Raise the quota of a bucket of tinier files.
- Caches [follow](../../docs/internals/load.md) `GOMEMLIMIT`, the cgroup or the machine, so `--cache` defaults to under 1 GiB below 10 GiB of memory. `GOGC` is honoured.
- A server needs 1,024 file descriptors to start, and takes only as many [connections](../../docs/reference/s3.md) as it has descriptors for.
- Deleted files are [erased](../../docs/operate/erasing.md) within `erase-within`. Its default of 24 hours caps `grace` at 90 minutes and `renew-every` at 3 hours, and a loan of over about 2 hours copies its records again when it is handed back.
- A server deletes `store.damaged` after 12 hours or on a full disk, once two others hold [all of it](../../docs/operate/disks.md). Move it away to keep it.
- Install the new `deploy/alerts.yml`, in which `BatonErasingLate` replaces `BatonFloorStuck`, and the new `deploy/nginx.conf`. The old one could send a write twice.
- `baton-scale` and the programs in `bench/` are subcommands of `baton-lab`.

### For S3 clients

- The Go client is a module of its own, under the same import path. Point your `replace` at [its folder](../../docs/reference/client.md).
- Counters in `X-Baton-Version` are large, and still sort as text. A write that stalled and was replaced at once may have no version.
- Dates and signatures go by [one cluster time](../../docs/internals/clocks.md). `upload-expiry` counts from an upload's last bytes, and not from its start.
- In `x-amz-copy-source`, `+` is a space, so send a plus as `%2B`. A long copy answers 200 early, and only [its body](../../docs/reference/s3.md) says whether it succeeded.
- One server's `--domain` holds for all. Give your balancer's name as one, or its requests [can get 400](../../docs/reference/s3.md).
- An upload with no `Content-Length` gets 411, even if it has no body.

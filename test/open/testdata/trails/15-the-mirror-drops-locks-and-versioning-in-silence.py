#!/usr/bin/env python3
"""The mirror exits 0 and says nothing, though a file has lost its legal hold and retention, and its bucket its versioning. One DELETE then destroys it.

Promises: docs/operate/move-in.md lists what does "not come along", and has neither. Baton refuses object lock with 501 because it "would change the
result" (docs/reference/s3.md). Faults: none.

Steps: MinIO has a bucket with object lock, and a file under a legal hold. Mirror it. Delete the file in Baton.
Cause: remote.IsStored (internal/ops/remote/read.go) picks the headers to copy, and nothing looks at the rest, or at the bucket's versioning.
A right fix: name each file or bucket whose protection is dropped.

CONTROL=1 locks nothing. The script needs boto3 and $MINIO.
"""
from rig import *
import boto3

PEER = {"access_key": "peeraccesskey", "secret_key": "peersecretkey0123456789"}


def test(pair):
    site, url = pair.one(), f"http://127.0.0.1:{PORT + 300}"
    pair.others.append(subprocess.Popen([os.environ.get("MINIO", "minio"), "server", "--address", url[7:], "--certs-dir", pair.dir + "/certs", pair.dir + "/minio"],
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, env={**os.environ, "MINIO_ROOT_USER": PEER["access_key"], "MINIO_ROOT_PASSWORD": PEER["secret_key"],
        "MINIO_UPDATE": "off", "MINIO_CALLHOME_ENABLE": "off", "MINIO_BROWSER": "off", "MINIO_CI_CD": "on"}))
    until(lambda: S3(PEER)(url, "GET", "/").status == 200, 60, "MinIO")
    old = boto3.client("s3", "us-east-1", endpoint_url=url, aws_access_key_id=PEER["access_key"], aws_secret_access_key=PEER["secret_key"])
    old.create_bucket(Bucket="contracts", ObjectLockEnabledForBucket=not CONTROL)
    lock = {} if CONTROL else dict(ObjectLockLegalHoldStatus="ON", ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=datetime(2099, 1, 1))
    old.put_object(Bucket="contracts", Key="signed", Body=b"work", **lock)
    r = run("mirror", "--from", site.store_file("old.json", [url], PEER), "--to", site.file, "--state", pair.dir + "/state")
    say(r.stdout, r.stderr)
    silent = r.returncode == 0 and not re.search("lock|hold|retention", r.stdout + r.stderr, re.I)
    site.call("DELETE", "/contracts/signed")
    left = site.call("GET", "/contracts", {"versions": ""}).all("ETag")
    return lock and silent and not left, f"the mirror exits {r.returncode}, {'silently' if silent else 'with a word'}, and a DELETE leaves {len(left)} versions of the {'locked' if lock else 'plain'} file"


main(test)

"""Makes every kind of call in rounds, with no retries, and prints each round's waits in ms as a line of JSON.

Usage: rounds.py BUCKET
"""

import json
import os
import sys
import time

import boto3
import urllib3
from botocore.config import Config

s3 = boto3.client("s3", config=Config(signature_version="s3v4", retries={"total_max_attempts": 1}))
browser = urllib3.PoolManager(ca_certs=os.environ.get("AWS_CA_BUNDLE"), retries=False)
bucket, waits = sys.argv[1], {}


def timed(name, work):
    began = time.monotonic()
    result = work()
    waits[name] = max(waits.get(name, 0), 1000 * (time.monotonic() - began))
    return result


def call(name, **arguments):
    return timed(name, lambda: getattr(s3, name)(Bucket=bucket, **arguments))


def expect(key, body):
    assert timed(f"get {len(body)}", lambda: s3.get_object(Bucket=bucket, Key=key)["Body"].read()) == body, key


def browse(name, method, url, **arguments):
    answer = timed(name, lambda: browser.request(method, url, **arguments))
    assert answer.status < 300, (name, answer.status, answer.data)


while True:
    small, part = os.urandom(300_000), os.urandom(5 << 20)
    etag = call("put_object", Key="py/a", Body=b"first", IfNoneMatch="*")["ETag"]
    call("put_object", Key="py/a", Body=small, IfMatch=etag)
    call("copy_object", Key="py/b", CopySource=f"{bucket}/py/a")
    form = s3.generate_presigned_post(bucket, "py/c")
    browse("form", "POST", form["url"], fields={**form["fields"], "file": ("c", small)})
    browse("url", "PUT", s3.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "py/d"}), body=small)
    upload = {"Key": "py/e", "UploadId": call("create_multipart_upload", Key="py/e")["UploadId"]}
    etag = call("upload_part", PartNumber=1, Body=part, **upload)["ETag"]
    call("complete_multipart_upload", MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]}, **upload)
    for name in "bcd":
        expect("py/" + name, small)
    expect("py/e", part)
    call("delete_object", Key="py/a")
    assert "Errors" not in call("delete_objects", Delete={"Objects": [{"Key": "py/" + name} for name in "bcde"]})
    assert call("list_objects_v2", Prefix="py/")["KeyCount"] == 0
    print(json.dumps(waits), flush=True)
    waits.clear()

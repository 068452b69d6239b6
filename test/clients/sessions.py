"""Begins a session for "ann/" in BUCKET with boto3, and uses it. The bucket has the file bob/a."""

import json
import sys

import boto3
import botocore.config
import botocore.exceptions
import urllib3

B = sys.argv[1]
ARN = f"arn:aws:s3:::{B}"
ROLE = {"RoleArn": "arn:aws:iam::000000000000:role/app", "RoleSessionName": "ann@example.com"}
sts, web = boto3.client("sts"), urllib3.PoolManager()


def refused(call, code="AccessDenied", **arguments):
    try:
        call(**arguments)
    except botocore.exceptions.ClientError as e:
        assert e.response["Error"]["Code"] == code, (call, arguments, e)
    else:
        raise AssertionError(f"{call.__name__} took {arguments}")


refused(sts.get_caller_identity, "InvalidAction")
refused(sts.assume_role, "ValidationError", Tags=[{"Key": "a", "Value": "b"}], **ROLE)
refused(sts.assume_role, "ValidationError", PolicyArns=[{"arn": "arn:aws:iam::aws:policy/ReadOnlyAccess"}], **ROLE)

statements = [
    {"Effect": "Allow", "Action": ["s3:*Object", "s3:*Multipart*"], "Resource": f"{ARN}/ann/*"},
    {"Effect": "Allow", "Action": "s3:List*", "Resource": ARN, "Condition": {"StringLike": {"s3:prefix": "ann/*"}}},
]
got = sts.assume_role(Policy=json.dumps({"Version": "2012-10-17", "Statement": statements}), DurationSeconds=900, ExternalId="any", **ROLE)
session = boto3.Session(*(got["Credentials"][name] for name in ("AccessKeyId", "SecretAccessKey", "SessionToken")))
s3, legacy = session.client("s3", config=botocore.config.Config(signature_version="s3v4")), session.client("s3")

s3.put_object(Bucket=B, Key="ann/a", Body=b"hers")
s3.copy_object(Bucket=B, Key="ann/b", CopySource=f"{B}/ann/a")
for call in s3.get_object, s3.put_object, s3.delete_object, s3.create_multipart_upload:
    refused(call, Bucket=B, Key="bob/a")
refused(s3.copy_object, Bucket=B, Key="ann/c", CopySource=f"{B}/bob/a")
refused(s3.copy_object, Bucket=B, Key="bob/a", CopySource=f"{B}/ann/a")

upload, aborted = ({"Bucket": B, "Key": k, "UploadId": s3.create_multipart_upload(Bucket=B, Key=k)["UploadId"]} for k in ("ann/big", "ann/no"))
refused(s3.upload_part_copy, PartNumber=1, CopySource=f"{B}/bob/a", **upload)
etag = s3.upload_part(PartNumber=1, Body=b"part", **upload)["ETag"]
assert len(s3.list_parts(**upload)["Parts"]) == 1
for call in s3.list_objects, s3.list_objects_v2, s3.list_object_versions, s3.list_multipart_uploads:
    refused(call, Bucket=B)
    refused(call, Bucket=B, Prefix="ann")
    call(Bucket=B, Prefix="ann/")
s3.abort_multipart_upload(**aborted)
s3.complete_multipart_upload(MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]}, **upload)

# Another caller's token takes a listing no further than its prefix.
token = boto3.client("s3").list_objects_v2(Bucket=B, MaxKeys=1)["NextContinuationToken"]
assert [f["Key"] for f in s3.list_objects_v2(Bucket=B, Prefix="ann/", ContinuationToken=token)["Contents"]] == ["ann/b", "ann/big"]

for key, statuses in ("ann/form", (204, 200)), ("bob/a", (403, 403)):
    for signer in s3, legacy:
        form = signer.generate_presigned_post(B, key)
        posted = web.request("POST", form["url"], fields={**form["fields"], "file": ("f", b"text")})
        got = web.request("GET", signer.generate_presigned_url("get_object", {"Bucket": B, "Key": key}))
        assert (posted.status, got.status) == statuses, (key, posted.data, got.data)
    put = web.request("PUT", s3.generate_presigned_url("put_object", {"Bucket": B, "Key": key}), body=b"text")
    assert put.status == statuses[1], put.data

result = s3.delete_objects(Bucket=B, Delete={"Objects": [{"Key": "bob/a"}, {"Key": "ann/b"}]})
assert [(e["Key"], e["Code"]) for e in result["Errors"]] == [("bob/a", "AccessDenied")], result
assert [d["Key"] for d in result["Deleted"]] == ["ann/b"], result

"""Tags files, versions and the bucket BUCKET."""

import sys

import boto3
import botocore.config
import urllib3

B = sys.argv[1]
s3 = boto3.client("s3", config=botocore.config.Config(signature_version="s3v4"))


def tag_set(**tags):
    return {"TagSet": [{"Key": k, "Value": v} for k, v in tags.items()]}


def tags(key, **version):
    return {t["Key"]: t["Value"] for t in s3.get_object_tagging(Bucket=B, Key=key, **version)["TagSet"]}


s3.put_object(Bucket=B, Key="a", Body=b"x" * 40_000, Tagging="kind=note&by=Zo%C3%AB+K")
before = s3.get_object(Bucket=B, Key="a")
assert before["TagCount"] == 2 and tags("a") == {"kind": "note", "by": "Zoë K"}
listed = s3.list_objects_v2(Bucket=B)["Contents"][0]
assert (listed["ChecksumAlgorithm"], listed["ChecksumType"]) == (["CRC32"], "FULL_OBJECT"), listed

s3.put_object_tagging(Bucket=B, Key="a", Tagging=tag_set(state="a&b=<c>"))
after = s3.get_object(Bucket=B, Key="a")
assert [before[f] for f in ("ETag", "LastModified")] == [after[f] for f in ("ETag", "LastModified")]
assert before["Body"].read() == after["Body"].read()

s3.copy_object(Bucket=B, Key="b", CopySource=f"{B}/a", MetadataDirective="REPLACE")
assert tags("b") == {"state": "a&b=<c>"}
s3.copy_object(Bucket=B, Key="b", CopySource=f"{B}/a", TaggingDirective="REPLACE", Tagging="own=1")
assert tags("b") == {"own": "1"}
s3.delete_object_tagging(Bucket=B, Key="b")
assert tags("b") == {}

upload = {"Bucket": B, "Key": "big"}
upload["UploadId"] = s3.create_multipart_upload(Tagging="parts=1", **upload)["UploadId"]
etag = s3.upload_part(PartNumber=1, Body=b"part", **upload)["ETag"]
s3.complete_multipart_upload(MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]}, **upload)
assert tags("big") == {"parts": "1"}

field = {"tagging": "<Tagging><TagSet><Tag><Key>form</Key><Value>1</Value></Tag></TagSet></Tagging>"}
form = s3.generate_presigned_post(B, "form", Fields=field, Conditions=[dict(field)])
urllib3.PoolManager().request("POST", form["url"], fields={**form["fields"], "file": ("f", b"text")})
assert tags("form") == {"form": "1"}

s3.put_bucket_versioning(Bucket=B, VersioningConfiguration={"Status": "Enabled"})
second = s3.put_object(Bucket=B, Key="a", Body=b"second", Tagging="n=2")["VersionId"]
s3.put_object(Bucket=B, Key="a", Body=b"third")
assert s3.put_object_tagging(Bucket=B, Key="a", VersionId=second, Tagging=tag_set(n="two"))["VersionId"] == second
assert [tags("a", VersionId="null"), tags("a", VersionId=second), tags("a")] == [{"state": "a&b=<c>"}, {"n": "two"}, {}]
assert s3.get_object(Bucket=B, Key="a", VersionId=second)["Body"].read() == b"second"
assert len(s3.list_object_versions(Bucket=B, Prefix="a")["Versions"]) == 3

s3.put_bucket_tagging(Bucket=B, Tagging=tag_set(team="ink"))
assert s3.get_bucket_tagging(Bucket=B)["TagSet"] == tag_set(team="ink")["TagSet"]

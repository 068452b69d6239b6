"""Uses a key that may write BUCKET under "ann/". The bucket has versions, the file bob/a, and an upload of bob/big."""

import sys

import boto3
import botocore.config
import botocore.exceptions
import urllib3

B = sys.argv[1]
config = botocore.config.Config(signature_version="s3v4")
s3 = boto3.client("s3", config=config)
web = urllib3.PoolManager()


def refused(call, code="AccessDenied", **arguments):
    try:
        call(Bucket=B, **arguments)
    except botocore.exceptions.ClientError as e:
        assert e.response["Error"]["Code"] == code, (call, arguments, e)
    else:
        raise AssertionError(f"{call.__name__} took {arguments}")


s3.head_bucket(Bucket=B)
version = s3.put_object(Bucket=B, Key="ann/a", Body=b"hers")["VersionId"]
s3.copy_object(Bucket=B, Key="ann/b", CopySource={"Bucket": B, "Key": "ann/a", "VersionId": version})
assert s3.get_object(Bucket=B, Key="ann/b")["Body"].read() == b"hers"
for call in s3.get_object, s3.put_object, s3.delete_object, s3.create_multipart_upload:
    refused(call, Key="bob/a")
refused(s3.get_object, "NoSuchKey", Key="ann/../bob/a")
refused(s3.delete_object, Key="bob/a", VersionId="null")
refused(s3.copy_object, Key="ann/c", CopySource=f"{B}/bob/a")
refused(s3.copy_object, Key="bob/a", CopySource=f"{B}/ann/a")

upload = {"Key": "ann/big", "UploadId": s3.create_multipart_upload(Bucket=B, Key="ann/big")["UploadId"]}
refused(s3.upload_part_copy, PartNumber=1, CopySource=f"{B}/bob/a", **upload)
etag = s3.upload_part(Bucket=B, PartNumber=1, Body=b"part", **upload)["ETag"]
for call, markers in [
    (s3.list_objects, {"Marker": "b"}),
    (s3.list_objects_v2, {"StartAfter": "a"}),
    (s3.list_object_versions, {"KeyMarker": "bob/a", "VersionIdMarker": version}),
    (s3.list_multipart_uploads, {"KeyMarker": "b"}),
]:
    refused(call)
    refused(call, Prefix="ann")
    for arguments in {}, markers:
        page = call(Bucket=B, Prefix="ann/", **arguments)
        keys = [f["Key"] for kind in ("Contents", "Versions", "Uploads") for f in page.get(kind, [])]
        assert (keys or arguments) and all(k.startswith("ann/") for k in keys), (call, keys)
s3.complete_multipart_upload(Bucket=B, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]}, **upload)

for key, statuses in ("ann/form", (204, 200)), ("bob/a", (403, 403)):
    form = s3.generate_presigned_post(B, key)
    posted = web.request("POST", form["url"], fields={**form["fields"], "file": ("f", b"text")})
    got = web.request("GET", s3.generate_presigned_url("get_object", {"Bucket": B, "Key": key}))
    assert (posted.status, got.status) == statuses, (key, posted.data, got.data)

result = s3.delete_objects(Bucket=B, Delete={"Objects": [{"Key": "bob/a"}, {"Key": "ann/b"}]})
assert [(e["Key"], e["Code"]) for e in result["Errors"]] == [("bob/a", "AccessDenied")], result
assert [d["Key"] for d in result["Deleted"]] == ["ann/b"], result

key = boto3.Session().get_credentials()
with_token = boto3.Session(key.access_key, key.secret_key, "token").client("s3", config=config)
refused(with_token.get_object, "InvalidToken", Key="ann/a")
form = with_token.generate_presigned_post(B, "ann/form")
assert b"InvalidToken" in web.request("POST", form["url"], fields={**form["fields"], "file": ("f", b"")}).data

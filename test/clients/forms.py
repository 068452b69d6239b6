"""Uses what boto3 offers beyond plain transfers: forms, URLs with limits, each checksum, and a tab in metadata.

Usage: forms.py BUCKET
"""

import os
import sys

import boto3
import urllib3
from botocore.config import Config

bucket = sys.argv[1]
s3 = boto3.client("s3")
browser = urllib3.PoolManager(ca_certs=os.environ.get("AWS_CA_BUNDLE"))


def read(key):
    return s3.get_object(Bucket=bucket, Key=key)["Body"].read()


for signer in (s3, boto3.client("s3", region_name="auto", config=Config(signature_version="s3v4"))):
    form = signer.generate_presigned_post(bucket, "up/${filename}", Conditions=[["content-length-range", 1, 200_000]])
    content = os.urandom(200_000)
    for sent, status in ((content, 204), (content + b"!", 400)):
        answer = browser.request("POST", form["url"], fields={**form["fields"], "file": ("a b.png", sent)})
        assert answer.status == status, answer.data
    assert read("up/a b.png") == content

# The manual's example: a version 4 URL binds its holder to a length and a condition.
url = signer.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "logo.png", "ContentLength": 4096, "IfNoneMatch": "*"})
once = {"If-None-Match": "*"}
for size, headers, status in ((4097, once, 403), (4096, {}, 403), (4096, once, 200), (4096, once, 412)):
    answer = browser.request("PUT", url, body=bytes(size), headers=headers)
    assert answer.status == status, (size, headers, answer.data)

# By default boto3 would leave both out of the URL, so such a URL can only read.
answer = browser.request("PUT", s3.generate_presigned_url("put_object", {"Bucket": bucket, "Key": "logo.png", "IfNoneMatch": "*"}), body=b"new")
assert answer.status == 400 and b"s3v4" in answer.data, answer.data
assert browser.request("GET", s3.generate_presigned_url("get_object", {"Bucket": bucket, "Key": "logo.png"})).data == bytes(4096)

# boto3 checks what it reads against the checksum that comes with it.
for algorithm in s3.meta.service_model.shape_for("ChecksumAlgorithm").enum:
    if algorithm != "MD5":  # which it cannot compute
        s3.put_object(Bucket=bucket, Key="summed", Body=content, ChecksumAlgorithm=algorithm, Metadata={"note": "a\tb"})
        file = s3.get_object(Bucket=bucket, Key="summed")
        assert file["Body"].read() == content and file["Checksum" + algorithm] and file["Metadata"] == {"note": "a\tb"}, file

# An upload that names no algorithm until its end. Its part has the CRC32 that boto3 adds.
upload = {"Bucket": bucket, "Key": "parts"}
upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
part = s3.upload_part(**upload, PartNumber=1, Body=content)
upload.update(MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]}, ChecksumType="FULL_OBJECT")
try:
    s3.complete_multipart_upload(**upload, ChecksumCRC32="AAAAAA==")
    raise AssertionError("a wrong checksum was taken")
except s3.exceptions.ClientError as error:
    assert error.response["Error"]["Code"] == "BadDigest", error
s3.complete_multipart_upload(**upload, ChecksumCRC32=part["ChecksumCRC32"])
assert read("parts") == content

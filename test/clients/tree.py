"""Uploads a tree, copies it within its bucket, or downloads the copy, with boto3's default settings.

Usage: tree.py up|copy|down BUCKET DIRECTORY
"""

import pathlib
import sys

import boto3

action, bucket, root = sys.argv[1], sys.argv[2], pathlib.Path(sys.argv[3])
s3 = boto3.client("s3")


def names(prefix):
    for page in s3.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix):
        for file in page.get("Contents", []):
            yield file["Key"].removeprefix(prefix)


if action == "up":
    for path in root.rglob("*"):
        if path.is_file():
            s3.upload_file(path, bucket, f"tree/{path.relative_to(root)}")
elif action == "copy":
    for name in names("tree/"):
        s3.copy({"Bucket": bucket, "Key": f"tree/{name}"}, bucket, f"copy/{name}")
else:
    for name in names("copy/"):
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        s3.download_file(bucket, f"copy/{name}", root / name)

"""Writes a partitioned Parquet table, queries it and deletes it, with pyarrow's default settings.

Usage: tables.py BUCKET
"""

import os
import sys

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.fs
import pyarrow.parquet as pq

ROWS = 3_000_000  # enough for uploads in parts
root = f"{sys.argv[1]}/table"
files = pyarrow.fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"], tls_ca_file_path=os.environ.get("AWS_CA_BUNDLE"),
                                access_key=os.environ["AWS_ACCESS_KEY_ID"], secret_key=os.environ["AWS_SECRET_ACCESS_KEY"])
n = pa.array(range(ROWS))
table = pa.table({"n": n, "noise": pc.random(ROWS), "odd": pc.bit_wise_and(n, 1)})
pq.write_to_dataset(table, root, partition_cols=["odd"], filesystem=files)
got = pc.sum(pq.read_table(root, filesystem=files, filters=[("odd", "=", 1)])["n"]).as_py()
assert got == sum(range(1, ROWS, 2)), got
files.delete_dir(root)
assert files.get_file_info(root).type == pyarrow.fs.FileType.NotFound

"""Owed (Y7: "`fs.transaction` saves nothing if its block raises"; Y1: that holds through pyarrow).

Instead the files of `write_dataset`, and so of a partitioned `to_parquet`, are opened by pyarrow's own threads, and are saved at once. The old data set is replaced though the block
raises. The control writes the same file by `write_table`, which opens it in the calling thread.
"""

import contextlib
import os

import fsspec
import pyarrow
import pyarrow.dataset
import pyarrow.parquet
from rig import Cluster, promise

CONTROL = os.environ.get("CONTROL") == "1"

with Cluster("--regions", 1, "--storage-nodes", 4, "--shards", 16) as c:
    fs, table = fsspec.filesystem("tidewater", cluster=str(c.dir / "cluster.toml")), pyarrow.table({"price": [1.0]})
    fs.pipe_file("/prices/part-0.parquet", b"good")
    with contextlib.suppress(ArithmeticError), fs.transaction:
        if CONTROL:
            pyarrow.parquet.write_table(table, "/prices/part-0.parquet", filesystem=fs)
        else:
            pyarrow.dataset.write_dataset(
                table,
                "/prices",
                filesystem=fs,
                format="parquet",
                existing_data_behavior="overwrite_or_ignore",
                use_threads=False,
            )
        raise ArithmeticError
    promise(
        fs.cat_file("/prices/part-0.parquet") == b"good",
        "the transaction's block raised, and its file has replaced the good one",
    )

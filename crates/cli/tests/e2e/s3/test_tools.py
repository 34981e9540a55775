import os
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import duckdb_extension_httpfs
import polars
from deltalake import DeltaTable, write_deltalake
from support import MIB, REGION, SCRATCH, Case, tidewater


class Tools(Case):
    def storage_options(self) -> dict[str, str]:
        return {
            "aws_endpoint_url": self.gateway.url,
            "aws_region": REGION,
            "aws_access_key_id": self.key["access_key"],
            "aws_secret_access_key": self.key["secret_key"],
            "aws_allow_http": "true",
        }

    def rclone(self, *arguments: object) -> str:
        remote = {
            "TYPE": "s3",
            "PROVIDER": "Other",
            "ENDPOINT": self.gateway.url,
            "REGION": REGION,
            "UPLOAD_CUTOFF": "6M",
        }
        remote |= {"ACCESS_KEY_ID": self.key["access_key"], "SECRET_ACCESS_KEY": self.key["secret_key"]}
        env = os.environ | {f"RCLONE_CONFIG_TW_{name}": value for name, value in remote.items()}
        command = ["rclone", "--config", os.devnull, "--retries", "1", *map(str, arguments)]
        ended = subprocess.run(command, env=env, capture_output=True, text=True)
        self.assertEqual(ended.returncode, 0, ended.stderr)
        return ended.stdout

    def test_rclone(self) -> None:
        local, back, remote = SCRATCH / "local", SCRATCH / "back", f"tw:{self.bucket}"
        for name, size in [("a-b", 0), ("a/x y", 5), ("a/deep/er/ü", 70_000), ("big", 12 * MIB), ("gone/soon", 1)]:
            (local / name).parent.mkdir(parents=True, exist_ok=True)
            (local / name).write_bytes(random.randbytes(size))
        self.rclone("sync", local, f"{remote}/tree")
        (local / "gone/soon").unlink()
        os.utime(local / "a/x y", (1, 1))
        self.rclone("sync", local, f"{remote}/tree")
        self.rclone("check", local, f"{remote}/tree")
        self.rclone("move", f"{remote}/tree", f"{remote}/moved")
        self.assertEqual(self.rclone("lsf", remote), "moved/\n")
        tidewater("put", "-r", local, f"/{self.bucket}/native")
        for name in ["moved", "native"]:
            self.rclone("copy", f"{remote}/{name}", back / name)
            self.rclone("check", local, back / name)
        tidewater("rm", "-r", f"/{self.bucket}/native")
        self.rclone("purge", remote)

    def test_polars(self) -> None:
        frame, options = polars.DataFrame({"n": range(500_000)}), self.storage_options()
        for part in "01":
            frame.write_parquet(f"s3://{self.bucket}/t/part={part}/0.parquet", storage_options=options)
        table = polars.scan_parquet(f"s3://{self.bucket}/t/**/*.parquet", storage_options=options)
        self.assertEqual(table.select(polars.col("n").sum()).collect().item(), 2 * frame["n"].sum())

    def test_duckdb(self) -> None:
        database = duckdb.connect(config={"autoinstall_known_extensions": False})
        [extension] = Path(duckdb_extension_httpfs.__file__).parent.glob("extensions/*/httpfs.duckdb_extension")
        database.sql(f"LOAD '{extension}'")
        database.sql(f"""CREATE SECRET (TYPE s3, ENDPOINT '{self.gateway.url.removeprefix("http://")}', REGION '{REGION}',
            KEY_ID '{self.key["access_key"]}', SECRET '{self.key["secret_key"]}', URL_STYLE 'path', USE_SSL false)""")
        rows = "SELECT range AS n, range % 3 AS part FROM range(300000)"
        database.sql(f"COPY ({rows}) TO 's3://{self.bucket}/t' (FORMAT parquet, PARTITION_BY part)")
        total = database.sql(f"SELECT sum(n) FROM 's3://{self.bucket}/t/*/*.parquet' WHERE part = 1").fetchall()
        self.assertEqual(total, [(sum(range(1, 300_000, 3)),)])

    def test_delta_lake_loses_no_commit_of_concurrent_writers(self) -> None:
        uri, options = f"s3://{self.bucket}/table", self.storage_options()

        def append(number: int) -> None:
            write_deltalake(uri, polars.DataFrame({"n": [number]}), mode="append", storage_options=options)

        append(0)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(append, range(1, 9)))
        table = DeltaTable(uri, storage_options=options)
        self.assertEqual(table.version(), 8)
        table.optimize.compact()
        table.create_checkpoint()
        table.vacuum(retention_hours=0, enforce_retention_duration=False, dry_run=False)
        self.assertEqual(sorted(polars.read_delta(uri, storage_options=options)["n"]), list(range(9)))

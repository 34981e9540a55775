"""pandas, pyarrow and numpy, and the examples of docs/using/python.md."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq
import pytest
from tidewater import TidewaterFileSystem

FRAME = pd.DataFrame({"n": range(50_000), "part": [f"p{n % 5}" for n in range(50_000)]})


@pytest.mark.parametrize(
    "name", ["a.csv", "a.csv.gz", "a.csv.zip", "a.json", "a.parquet", "a.feather", "a.pickle"]
)
def test_pandas_reads_what_it_wrote(home, name):
    url, kind = f"tidewater://{home}/{name}", name.split(".")[1]
    getattr(FRAME, f"to_{kind}")(url, **({"index": False} if kind == "csv" else {}))
    pd.testing.assert_frame_equal(getattr(pd, f"read_{kind}")(url), FRAME)


@pytest.mark.parametrize("name", ["a.csv", "a.csv.gz"])
def test_pandas_leaves_no_half_file(fs, home, name):
    class Unprintable:
        def __str__(self):
            raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        pd.Series([1, 2, Unprintable()]).to_csv(f"tidewater://{home}/{name}", chunksize=1)
    assert fs.ls(home) == []


def test_pyarrow_leaves_no_half_file(fs, home, path):
    table = pa.table(FRAME)
    with pytest.raises(ZeroDivisionError):
        with pq.ParquetWriter(path, table.schema, filesystem=fs) as writer:
            writer.write(table)
            raise ZeroDivisionError
    assert fs.ls(home) == []


def test_a_partitioned_dataset(fs, home):
    options = {"filesystem": fs, "format": "parquet", "partitioning": ["part"]}
    for _ in range(2):
        ds.write_dataset(pa.table(FRAME), home, existing_data_behavior="delete_matching", **options)
    assert len(fs.find(home)) == 5
    table = ds.dataset(home, **options).to_table(filter=ds.field("part") == "p3")
    assert sorted(table["n"].to_pylist()) == list(range(3, 50_000, 5))


@pytest.mark.parametrize("save", [np.save, np.savez, np.savez_compressed, np.savetxt])
def test_numpy_reads_what_it_wrote(fs, path, save):
    array = np.random.default_rng(1).random((300, 200))
    with fs.open(path, "wb") as file:
        save(file, array)
    with fs.open(path) as file:
        loaded = np.loadtxt(file) if save is np.savetxt else np.load(file)
        assert np.array_equal(loaded if isinstance(loaded, np.ndarray) else loaded["arr_0"], array)


def test_the_examples_in_the_guide(cluster):
    guide = Path(__file__).parents[2] / "docs/using/python.md"
    examples = re.findall(r"```python\n(.*?)```", guide.read_text(), re.DOTALL)
    assert examples
    exec(compile("\n".join(examples), "the examples of docs/using/python.md", "exec"), {})


def test_pyarrow_takes_the_file_system_and_no_url(fs, path):
    pq.write_table(pa.table(FRAME), path, filesystem=fs)
    assert pq.read_table(path, filesystem=fs).num_rows == len(FRAME)
    with pytest.raises(pa.ArrowInvalid):
        pq.read_table(f"tidewater://{path}")


def test_a_data_set_belongs_to_the_transaction_of_its_caller_and_to_no_other(fs: TidewaterFileSystem, home: str) -> None:
    def write(name: str) -> None:
        ds.write_dataset(pa.table({"a": [1]}), f"{home}/{name}", filesystem=fs, format="parquet")

    with pytest.raises(ArithmeticError), fs.transaction, ThreadPoolExecutor(1) as other:
        write("failed")
        other.submit(write, "others").result()
        raise ArithmeticError
    with fs.transaction:
        write("saved")
        assert fs.find(home) == [f"{home}/others/part-0.parquet"]
    assert ds.dataset(home, filesystem=fs).count_rows() == 2

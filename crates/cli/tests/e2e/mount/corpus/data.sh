# The libraries and formats of numerical work.

use_own_tools

py() { python3 -c "import os, numpy; ROUND, OTHER = $ROUND, '$OTHER'
$(cat)"; }

case_numpy() {
  py <<'END'
data = numpy.random.default_rng(ROUND).random((1000, 700))
numpy.save("array.npy", data), numpy.savetxt("array.txt", data[:10]), data.tofile("array.raw")
numpy.savez_compressed("arrays.npz", head=data[:10])
with open("stream.npy", "ab") as file:
    numpy.save(file, data[0])
for place in [".", OTHER]:
    print(numpy.load(f"{place}/array.npy", mmap_mode="r").sum(), numpy.load(f"{place}/arrays.npz")["head"].sum())
    print(numpy.fromfile(f"{place}/array.raw", offset=80).sum(), numpy.memmap(f"{place}/array.raw", mode="c")[-1])
END
}

case_pandas() {
  py <<'END'
import pandas, sqlite3
frame = pandas.DataFrame({"day": numpy.arange(20_000) % 3, "price": numpy.arange(20_000) * ROUND})
frame.to_csv("all.csv", mode="a", header=ROUND == 1), frame.to_pickle("frame.pickle"), frame.to_json("frame.json")
frame.to_parquet("frame.parquet"), frame.to_feather("frame.feather")
frame.to_parquet("days", partition_cols=["day"], basename_template="{i}.parquet", existing_data_behavior="delete_matching")
with sqlite3.connect("frames.db") as database:
    frame.to_sql("prices", database, if_exists="append")
print(len(pandas.read_csv(f"{OTHER}/all.csv")), pandas.read_parquet(f"{OTHER}/days").price.sum())
END
}

case_pyarrow() {
  py <<'END'
import pyarrow, pyarrow.dataset, pyarrow.parquet
table = pyarrow.table({"value": numpy.arange(500_000) * ROUND})
with pyarrow.parquet.ParquetWriter("groups.parquet", table.schema) as writer:
    writer.write_table(table), writer.write_table(table)
with pyarrow.OSFile("table.arrow", "wb") as file, pyarrow.ipc.new_file(file, table.schema) as writer:
    writer.write_table(table)
print(pyarrow.ipc.open_file(pyarrow.memory_map("table.arrow")).read_all().equals(table))
print(pyarrow.parquet.read_table(f"{OTHER}/groups.parquet", memory_map=True).num_rows)
END
}

case_joblib() {
  # Its workers warn of a slow machine, with the time that they took.
  PYTHONWARNINGS='ignore:Persisting input arguments took' py <<'END'
import joblib, statistics
data = numpy.arange(300_000) * ROUND
joblib.dump(data, "plain.joblib"), joblib.dump(data, "packed.joblib", compress=3)
print(joblib.load(f"{OTHER}/plain.joblib", mmap_mode="r").sum())
cached = joblib.Memory("cache", verbose=0).cache(statistics.mean)
print(joblib.Parallel(3)(joblib.delayed(cached)([n % 3, 1]) for n in range(9)))
print(joblib.Parallel(2, temp_folder=".")(joblib.delayed(numpy.sum)(data) for _ in range(3)))
END
}
look_joblib() { describe '*/metadata.json'; }

case_output_of_a_job_with_joblib() {
  for run in 1 2 3; do
    python3 -c "
from joblib import Parallel, delayed
print($ROUND, $run, Parallel(2)(delayed(abs)(-n) for n in range(4)))" > out && cat out "$OTHER/out"
  done
}

case_h5py() {
  py <<'END'
import h5py
with h5py.File("prices.h5", "a") as file:
    file.create_dataset(f"round-{ROUND}", data=numpy.arange(200_000), chunks=(1000,), maxshape=(None,))
for place in [".", OTHER, "."]:
    with h5py.File(f"{place}/prices.h5", "r+") as file:
        data = file["round-1"]
        data[5] += 1
        data.resize((len(data) + 10,)), file.flush()
        file.attrs["updates"] = file.attrs.get("updates", 0) + 1
with h5py.File("prices.h5") as one, h5py.File(f"{OTHER}/prices.h5") as other:
    print(one.attrs["updates"], other["round-1"][:].sum())
END
}
look_h5py() {
  python3 -c 'import h5py; file = h5py.File("prices.h5"); print({key: it[:].sum() for key, it in file.items()}, dict(file.attrs))'
}

case_netcdf() {
  py <<'END'
import netCDF4
for format in ["NETCDF4", "NETCDF3_CLASSIC"]:
    with netCDF4.Dataset(format, "w" if ROUND == 1 else "a", format=format) as file:
        if ROUND == 1:
            file.createDimension("day", None), file.createVariable("price", "f8", ["day"])
        file["price"][len(file["price"]):] = numpy.arange(5000) * ROUND
    print(netCDF4.Dataset(f"{OTHER}/{format}")["price"][:].sum())
END
}
look_netcdf() { describe NETCDF4; python3 -c 'import netCDF4; print(netCDF4.Dataset("NETCDF4")["price"][:].sum())'; }

case_zarr_polars_and_matplotlib() {
  py <<'END'
import matplotlib.figure, polars, zarr
array = zarr.open_array("prices.zarr", mode="a", shape=(100, 100), chunks=(25, 25), dtype="f8")
array[ROUND * 20 :] = ROUND
print(zarr.open_array(f"{OTHER}/prices.zarr", mode="r")[:].sum())
polars.DataFrame({"price": numpy.arange(100_000) * ROUND}).write_csv("prices.csv")
polars.scan_csv("prices.csv").sink_parquet("prices.parquet"), polars.read_parquet("prices.parquet").write_ipc("prices.ipc")
print(polars.read_ipc("prices.ipc").sum().item(), polars.read_parquet(f"{OTHER}/prices.parquet").sum().item())
figure = matplotlib.figure.Figure()
figure.subplots().plot([0, ROUND]), figure.savefig("plot.png")
END
}

# It draws a progress bar for a query that takes over two seconds.
case_duckdb() {
  py <<'END'
import duckdb
with duckdb.connect("prices.duckdb") as database:
    database.sql("set enable_progress_bar = false")
    database.sql("create table if not exists prices (price bigint)")
    database.sql(f"insert into prices select range * {ROUND} from range(200000)")
    database.sql("checkpoint"), database.sql("update prices set price = 7 where price < 100")
    database.sql("copy (select * from prices order by 1) to 'prices.parquet'")
    database.sql("copy (select * from prices order by 1 limit 9) to 'prices.csv'")
database = duckdb.connect("prices.duckdb")
database.sql("set enable_progress_bar = false")
database.sql("insert into prices values (1)")
os._exit(0)
END
}
look_duckdb() {
  describe '*.duckdb*'
  python3 -c 'import duckdb; database = duckdb.connect("prices.duckdb", read_only=True)
database.sql("set enable_progress_bar = false"); print(database.sql("select sum(price) from prices").fetchall())'
}

case_r() {
  cat > job.R <<'END'
round <- as.integer(Sys.getenv("ROUND"))
frame <- data.frame(day = 1:1000, price = 1:1000 * round)
write.csv(frame, "frame.csv"); saveRDS(frame, "frame.rds"); save(frame, file = "frame.RData")
cat("round", round, "\n", file = "notes", append = TRUE)
sink("summary"); print(summary(frame)); sink()
invisible(parallel::mclapply(1:3, function(n) writeLines(paste(n, round), paste0("part-", n)), mc.cores = 3))
print(sum(readRDS(file.path(Sys.getenv("OTHER"), "frame.rds"))$price))
END
  R CMD BATCH --no-timing --quiet job.R; tail -3 job.Rout
}

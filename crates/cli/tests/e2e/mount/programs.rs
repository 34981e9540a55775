//! Programs that know nothing of Tidewater. Each writes through `a`, and is checked through `b`.

use super::Machine;

/// Makes the local tree `source`, and defines `same`, which compares a tree with it.
const TREE: &str = r#"
    mkdir -p source/{one/two/three,'with space',empty,locked}
    for size in 0 1 1024 1025 5000 300000 9000000; do head -c $size /dev/urandom > source/one/$size; done
    for n in $(seq 40); do seq $n > source/one/two/three/$n; done
    echo é > 'source/with space/é'; echo x > source/locked/f; cp /bin/echo source/echo
    ln -s one/two source/link; ln -s nowhere source/dangling
    chmod 400 source/one/1; chmod 2750 source/one/two
    find source -exec touch -h -d '2001-02-03 04:05:06.123456789' {} +
    describe() (
        cd "$1"
        find . \( -type d -printf '%p %m %T@\n' -o -printf '%p %y %m %s %T@ %l\n' \) | sort
        find . -type f -exec sha256sum {} + | sort
    )
    same() { diff <(describe source) <(describe "$1"); }
"#;

#[track_caller]
fn on_a_tree(script: &str) {
    Machine::new().bash(&format!("{TREE}{script}"));
}

#[test]
fn coreutils() {
    on_a_tree(
        r#"
        cp -a source a/copy; same b/copy
        cp -a source/one/. a/copy/one; same b/copy
        mkdir a/other; mv a/copy a/other/moved; same b/other/moved; absent b/copy
        mv b/other/moved local; same local; mv local b/back; same a/back
        total() { find "$1" ! -type d -print0 | du -cb --files0-from=- | tail -1; }
        [ "$(total source)" = "$(total b/back)" ]; [ "$(du -sk b/back | cut -f1)" -gt 9000 ]
        [ "$(b/back/echo it runs)" = 'it runs' ]; holds b/back/link/three/2 '1\n2'
        sed -i s/x/y/ a/back/locked/f; holds b/back/locked/f y
        touch a/lock a/lock; flock a/other-lock test -e b/other-lock
        ln a/lock a/hard; [ b/lock -ef b/hard ]
        rm -rf a/*; [ -z "$(ls -A b)" ]
        read size available < <(df -k --output=size,avail a | tail -1)
        [ $available -gt 0 ]; [ $size -gt $available ]
        "#,
    );
}

#[test]
fn tar_rsync_and_rclone() {
    on_a_tree(
        r#"
        tar c --format=posix -f a/tree.tar source
        tar xpf b/tree.tar -C a; same b/source
        tar xpf b/tree.tar -C a; same b/source

        rsync -a source/ a/synced; same b/synced
        echo more >> source/one/300000; rm source/one/5000; touch -d 2002-01-01 source/one
        rsync -a --delete source/ a/synced; same b/synced

        rclone -q --config /dev/null --skip-links copy source a/cloned
        for copy in cloned synced; do rclone -q --config /dev/null --skip-links check source b/$copy; done
        "#,
    );
}

#[test]
fn fio() {
    Machine::new().bash(
        r#"
        job() { fio --minimal --name=job --verify=crc32c --verify_fatal=1 --verify_state_save=0 "$@" >/dev/null; }
        for options in '--rw=write --bs=1m --size=100m' '--rw=randwrite --bs=16k --size=8m --direct=1'; do
            rm -f a/job.*
            job $options --numjobs=2 --directory=a --do_verify=0
            job ${options/write/read} --numjobs=2 --directory=b --readonly
        done
        "#,
    );
}

#[test]
fn scientific_python() {
    Machine::new().python(
        r#"
        import h5py, numpy, pyarrow, pyarrow.parquet, zipfile
        for seed in [1, 2]:  # The second round replaces the files of the first.
            data = numpy.random.default_rng(seed).random((3000, 1000))

            numpy.save("a/x.npy", data)
            assert (numpy.load("b/x.npy", mmap_mode="r") == data).all()
            numpy.savez("a/x.npz", first=data, second=data.T)
            assert (numpy.load("b/x.npz")["second"] == data.T).all()

            with zipfile.ZipFile("a/x.zip", "w", zipfile.ZIP_DEFLATED) as archive:
                archive.writestr("one", noise(seed, 100_000)), archive.writestr("two", "2")
            assert zipfile.ZipFile("b/x.zip").read("one") == noise(seed, 100_000)

            with h5py.File("a/x.h5", "w") as file:
                file.create_dataset("group/data", data=data, chunks=(100, 100))[5] = data[6]
                file.attrs["seed"] = seed
            with h5py.File("b/x.h5") as file:
                stored = file["group/data"][:]
                assert file.attrs["seed"] == seed and (stored[5] == data[6]).all()
                assert (stored[6:] == data[6:]).all()

            table = pyarrow.table({"value": data.ravel(), "part": numpy.arange(data.size) % 3})
            pyarrow.parquet.write_table(table, "a/x.parquet", row_group_size=500_000)
            assert pyarrow.parquet.read_table("b/x.parquet").equals(table)
            pyarrow.parquet.write_to_dataset(table, f"a/parts-{seed}", partition_cols=["part"])
            assert pyarrow.parquet.read_table(f"b/parts-{seed}").num_rows == data.size
        "#,
    );
}

#[test]
fn a_python_package_is_imported_from_the_mount() {
    Machine::new().bash(
        r#"
        site=$(python3 -c 'import h5py; print(h5py.__path__[0])')
        rsync -a --exclude tests --exclude __pycache__ "$site" "$site.libs" a
        unset PYTHONDONTWRITEBYTECODE
        for mount in b a; do
            PYTHONPATH=$PWD/$mount python3 -c "import h5py; assert '/$mount/h5py/' in h5py.h5f.__file__"
        done
        ls a/h5py/__pycache__/__init__.*.pyc
        "#,
    );
}

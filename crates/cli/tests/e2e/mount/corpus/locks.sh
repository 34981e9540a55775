# Programs that take turns, on one machine and on two. Each counts, so a turn that overlaps another shows.

use_own_tools

# Runs a function four times at once: twice here, and twice on the other machine.
on_both_machines() {
  local jobs=() place job
  for place in . . "$OTHER" "$OTHER"; do
    (cd "$place"; "$@") &
    jobs+=($!)
  done
  for job in "${jobs[@]}"; do wait "$job"; done
}

export count='echo $(($(cat count 2> /dev/null || echo 0) + 1)) > count'

ten_times() { for _ in {1..10}; do "$@"; done; }

case_flock() { on_both_machines ten_times flock lock sh -c "$count"; }

under_a_descriptor() { (flock 9; eval "$count") 9> lock; }
case_flock_on_a_descriptor() { on_both_machines ten_times under_a_descriptor; }

under_noclobber() {
  until (set -C; echo held > lock) 2> /dev/null; do sleep 0.02; done
  eval "$count"; rm lock
}
case_noclobber() { on_both_machines ten_times under_noclobber; }

under_a_directory() {
  until mkdir lock 2> /dev/null; do sleep 0.02; done
  eval "$count"; rmdir lock
}
case_mkdir() { on_both_machines ten_times under_a_directory; }

# Counts ten times in Python, each time inside `with` of the argument.
count_with() {
  python3 -c "
import contextlib, fcntl, filelock, os, pathlib

@contextlib.contextmanager
def locked(lock, mode):
    with open('lock', mode) as file:
        yield lock(file, fcntl.LOCK_EX)

count = pathlib.Path('count')
for _ in range(10):
    with $1:
        count.write_text(str(int(count.read_text() if count.exists() else 0) + 1))"
}

case_filelock() { on_both_machines count_with "filelock.FileLock('lock')"; }
case_soft_filelock() { on_both_machines count_with "filelock.SoftFileLock('lock')"; }
case_flock_on_a_file_opened_to_write() { on_both_machines count_with "locked(fcntl.flock, 'w')"; }
case_lockf() { on_both_machines count_with "locked(fcntl.lockf, 'a')"; }

case_a_file_that_is_its_own_lock() {
  on_both_machines python3 -c "
import fcntl, os
for lock in [fcntl.flock, fcntl.lockf] * 5:
    with open(os.open(lock.__name__, os.O_RDWR | os.O_CREAT, 0o644), 'r+') as file:
        lock(file, fcntl.LOCK_EX)
        count = int(file.read() or 0)
        file.seek(0), file.write(str(count + 1)), file.truncate()
    with open('appended', 'a+') as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.seek(0), print(len(file.readlines()), file=file)"
}

case_only_one_instance() {
  exec 9> lock; flock -n 9
  for place in . "$OTHER"; do flock -n "$place/lock" echo 'a second instance ran' 9>&- || echo busy; done
}

transactions() {
  python3 -c "
import sqlite3
database = sqlite3.connect('$1.db', timeout=120, isolation_level=None)
database.execute('pragma journal_mode = $1')
for _ in range(8):
    database.execute('begin immediate')
    database.execute('create table if not exists turns (n, filler)')
    database.execute('insert into turns select count(*), zeroblob(3000) from turns')
    database.execute('commit')
    count, distinct = database.execute('select count(*), count(distinct n) from turns').fetchone()
    assert count == distinct"
}

check_databases() {
  for file in *.db; do
    sqlite3 -readonly "$file" 'pragma integrity_check; select count(*), count(distinct n), max(n) from turns'
  done
}

case_sqlite() {
  for journal in delete truncate persist; do OTHER=. on_both_machines transactions $journal; done
  sqlite3 delete.db 'vacuum' '.backup backup.db'
}
look_sqlite() { check_databases; }

case_sqlite_after_a_kill() {
  transactions delete
  { python3 -c "
import os, sqlite3
database = sqlite3.connect('delete.db')
database.execute('pragma cache_size = 1'), database.execute('update turns set n = 0, filler = zeroblob(90000)')
os.kill(os.getpid(), 9)" || true; } 2> /dev/null
  transactions delete
}
look_sqlite_after_a_kill() { check_databases; }

# A writer commits, closes a second connection, and is killed in a transaction that has spilled pages into the database.
# Without a journal on the disk that would ruin a local database, so there the writer is killed before it begins.
killed_in_a_transaction() {
  python3 -c "
import os, sqlite3, sys, time
journal, synchronous = sys.argv[1:]
connect = lambda: sqlite3.connect(f'{journal}-{synchronous}.db', timeout=120, isolation_level=None)
database, second = connect(), connect()
second.close()
journal == 'wal' and database.execute('pragma locking_mode = exclusive')
database.executescript(f'pragma journal_mode = {journal}; pragma synchronous = {synchronous}; pragma cache_size = 1')
database.executescript('create table if not exists turns (n, filler); create index if not exists by_n on turns (n)')
for _ in range(20):
    database.execute('insert into turns select count(*), zeroblob(3000) from turns')
if journal == 'wal':
    # It never unlocks, so only a sync saves.
    database.executescript(f'pragma synchronous = full; pragma wal_checkpoint; pragma synchronous = {synchronous}')
else:
    second = connect()
    second.execute('select count(*) from turns').fetchall(), second.close()
is_local = not os.path.ismount('..')
if journal not in ('memory', 'off') or not is_local:
    database.executescript('begin; update turns set n = 0, filler = zeroblob(9000)')
time.sleep(2.5), os.kill(os.getpid(), 9)" "$@" || [ $? = 137 ]
}

case_sqlite_is_killed_in_each_mode() {
  local jobs=() journal synchronous job
  for journal in delete truncate persist memory off wal; do
    for synchronous in off normal full; do
      killed_in_a_transaction $journal $synchronous &
      jobs+=($!)
    done
  done
  for job in "${jobs[@]}"; do wait "$job"; done
  (cd "$OTHER"; await recovers_databases > /dev/null; recovers_databases)
} 2> /dev/null

# Unlike `check_databases`, this may roll a journal back.
recovers_databases() {
  for file in *.db; do
    sqlite3 -cmd '.timeout 120000' "$file" 'pragma locking_mode = exclusive; pragma integrity_check; select count(*), count(distinct n), max(n) from turns' || return
  done
}
look_sqlite_is_killed_in_each_mode() { recovers_databases; }

case_duckdb_is_killed() {
  for end in in-a-transaction after-a-checkpoint; do
    python3 -c "
import duckdb, os, sys, time
database = duckdb.connect(sys.argv[1] + '.duckdb')
database.execute('set enable_progress_bar = false')
database.execute('create table if not exists turns (n bigint primary key, filler text)')
add = lambda count: database.execute(f'insert into turns select range + (select count(*) from turns), md5(range::text) from range({count})')
add(1000), sys.argv[1] == 'after-a-checkpoint' and database.execute('checkpoint'), add(1000)
database.execute('begin'), add(300_000)
time.sleep(2.5), os.kill(os.getpid(), 9)" $end || [ $? = 137 ]
  done
} 2> /dev/null
look_duckdb_is_killed() {
  for file in *.duckdb; do
    # It checks the checksum of each block that it reads.
    python3 -c "
import duckdb, sys
database = duckdb.connect(sys.argv[1], read_only=True)
database.execute('set enable_progress_bar = false')
print(database.sql('select count(*), count(distinct n), max(n), bit_xor(hash(filler)) from turns').fetchall())" "$file"
  done
}

case_sqlite_with_a_write_ahead_log_and_one_user() {
  sqlite3 wal.db 'pragma locking_mode = exclusive; pragma journal_mode = wal; create table if not exists turns (n);
    insert into turns select count(*) from turns; pragma journal_mode = delete'
}
look_sqlite_with_a_write_ahead_log_and_one_user() { check_databases; }

# The shells' redirections, and jobs that are run from them.

export redirections='
    echo "round $ROUND" > builtin; cat builtin; /bin/echo "round $ROUND" > program; cat program
    : > empty; true > never-written; /bin/true > silent
    echo one >> appended; /bin/echo two >> appended
    { echo a; /bin/echo b; echo c; } > group; ( /bin/echo a; echo b ) > subshell
    for n in 1 2 3 4 5; do /bin/echo $n $ROUND; done > loop; cat loop
    { echo out; echo error >&2; } > both 2>&1
    { echo out; echo error >&2; } > out 2> error
    { echo out; echo error >&2; } >> twice 2>> twice
    /bin/echo only > same 2> same
    { echo 1; { { sleep 0.1; } > /dev/null; echo 2; } & } > background; wait
    exec 3> held; echo a >&3; /bin/echo b >&3; cat held; echo c >&3; exec 3>&-
    seq 1000 > updated; echo "round $ROUND" 1<> updated
    seq 3 > source; while read -r line; do echo "<$line>"; done < source > copy
    { rm source; sed s/2/two/ > source; } < source
    seq 5 | tee first second | tail -1 > last
    ( set -C; echo $ROUND > once ) 2> /dev/null || echo "once is there"
    ( exec > script.log 2>&1; echo begun; ls no-such-file; echo ended )
    sh -c "echo partial; exit 3" > failed || echo "status $?"
    { echo a; echo b >> /dev/stdout; } >> by-another-name
    echo "round $ROUND" 2> to-stderr > /dev/stderr
    cat > document <<END
round $ROUND
END'

case_bash() { bash -c "$redirections"; }
case_dash() { dash -c "$redirections"; }
case_zsh() { zsh -c "$redirections; echo \$ROUND > many-1 > many-2"; }
case_ksh() { ksh -c "$redirections; sed s/1/one/ loop >; loop"; }
case_busybox() { busybox sh -c "$redirections"; }

case_fish() {
  fish --no-config -c 'echo $ROUND > builtin; /bin/echo $ROUND > program; echo $ROUND >> appended
    begin; echo a; /bin/echo b; echo c >&2; end &> group
    for n in 1 2 3; /bin/echo $n $ROUND; end > loop; cat loop'
}

case_tcsh() {
  tcsh -fc 'echo $ROUND > builtin; /bin/echo $ROUND > program; echo $ROUND >> appended
    ( echo a; ls no-such-file; /bin/echo b ) >& group; cat group'
}

case_histories() {
  for n in 1 2; do
    echo "echo $ROUND $n" | HISTFILE=bash HISTFILESIZE=3 setsid bash --norc -i &> /dev/null
    zsh -fic "HISTFILE=zsh HISTSIZE=9 SAVEHIST=3; fc -R; print -s echo $ROUND $n; fc -W" &> /dev/null
  done
}

case_a_script_is_written_and_run() {
  printf '#!/bin/sh\necho round %s\n' "$ROUND" > script; chmod +x script; ./script; "$OTHER/script"
  cp /bin/echo program; ./program "$ROUND"; cat /bin/true > program; ./program "$ROUND"
}

case_a_job_with_a_step_that_times_out() {
  job='echo begun $ROUND; timeout 0.3 sh -c "echo step; exec sleep 60"; timeout 0.1 sleep 60; echo ended'
  bash -c "$job" > log 2>&1
  bash -c "$job" > out
  bash -c "$job" >> appended
}
look_a_job_with_a_step_that_times_out() { grep -v step log out appended; }

case_a_job_whose_last_step_times_out() {
  { echo "result $ROUND"; timeout 0.1 sleep 60 || true; } > out
  { /bin/echo "result $ROUND"; timeout 0.1 sleep 60 || true; } > out-of-a-program
  bash -c 'echo "result $ROUND"; sleep 60 & sleep 0.2; kill $!; wait' > with-a-monitor
}

case_a_job_with_a_pool() {
  job="
import multiprocessing
print('begun', $ROUND, flush=True)
with multiprocessing.Pool(3) as pool:
    print(pool.map(abs, range(5)))
print('ended')"
  python3 -c "$job" > out
  python3 -c "$job" > log 2>&1
}

case_jobs_that_fail() {
  { python3 -c "print('step', $ROUND); 1 / 0" > raised 2>&1 || true; } 2> /dev/null
  for signal in KILL TERM SEGV; do
    job="import os, signal; print('step', $ROUND, flush=True); os.kill(os.getpid(), signal.SIG$signal)"
    { (ulimit -c 0; exec python3 -c "$job" > "$signal" 2>&1) || true; } 2> /dev/null
    { (ulimit -c 0; exec python3 -c "$job" > "$signal.out") || true; } 2> /dev/null
    { (ulimit -c 0; exec python3 -c "$job" >> "$signal.appended") || true; } 2> /dev/null
    { (ulimit -c 0; exec python3 -c "$job") | cat > "$signal.piped" || true; } 2> /dev/null
  done
}

case_a_script_that_redirects_its_errors_late() {
  { bash -c 'exec > log; echo "begun $ROUND"; exec 2>&1; ls no-such-file; echo dying; kill -9 $$' || true; } 2> /dev/null
  { bash -c 'exec > own; echo "begun $ROUND"; exec 2>&1; echo dying; kill -9 $$' || true; } 2> /dev/null
  { sh -c 'exec > dash; echo "begun $ROUND"; exec 2>&1; echo dying; kill -9 $$' || true; } 2> /dev/null
  python3 - <<'END' || true
import os
os.dup2(fd := os.open("python", os.O_WRONLY | os.O_CREAT | os.O_TRUNC), 1), os.close(fd), print("begun", flush=True)
os.dup2(1, 2), print("dying", flush=True), os.kill(os.getpid(), 9)
END
} 2> /dev/null

case_nohup_and_tail() {
  mkfifo "$TMPDIR/go-$ROUND"
  nohup sh -c 'echo "begun $ROUND"; read -r _ < "$TMPDIR/go-$ROUND"; echo "ended $ROUND"' > log 2>&1 < /dev/null &
  job=$!
  await grep -q "begun $ROUND" "$OTHER/log"
  tail -f "$OTHER/log" > "$TMPDIR/followed" &
  follower=$!
  await grep -q "begun $ROUND" "$TMPDIR/followed"
  echo > "$TMPDIR/go-$ROUND"
  await grep -q "ended $ROUND" "$TMPDIR/followed"
  kill $follower; wait $job
  cat "$TMPDIR/followed"
}

case_parallel_jobs_share_an_output() {
  seq 40 | xargs -P 8 -n 1 echo "$ROUND" > shared
  seq 40 | xargs -P 8 -I {} sh -c 'echo $ROUND {} >> appended'
  for n in $(seq 10); do echo "$ROUND here $n" >> two-machines & echo "$ROUND there $n" >> "$OTHER/two-machines" & done
  wait
}
look_parallel_jobs_share_an_output() { for file in *; do sort "$file"; done; }

case_a_log_by_process_substitution() {
  bash -c 'exec > >(tee -a log > copy) 2>&1; echo "round $ROUND"; ls no-such-file; exec >&- 2>&-; wait $!'
}

# Jobs under a real slurmctld and slurmd, which listen on loopback only.

use_own_tools

set_up() {
  local state=$PWD/slurm host ports
  host=$(hostname -s)
  ports=($(python3 -c '
import socket
print(*[it.getsockname()[1] for it in [socket.create_server(("127.0.0.1", 0)) for _ in range(2)]])'))
  mkdir -p "$state"/{controller,node}
  export SLURM_CONF=$state/slurm.conf
  cat > "$SLURM_CONF" <<END
ClusterName=test
SlurmctldHost=$host(127.0.0.1)
SlurmctldPort=${ports[0]}
SlurmdPort=${ports[1]}
CommunicationParameters=NoCtldInAddrAny,NoInAddrAny
AuthType=auth/munge
AuthInfo=socket=$state/munge
StateSaveLocation=$state/controller
SlurmdSpoolDir=$state/node
SlurmctldPidFile=$state/controller.pid
SlurmdPidFile=$state/node.pid
ProctrackType=proctrack/linuxproc
SelectType=select/cons_tres
SchedulerParameters=batch_sched_delay=0,sched_interval=1
SlurmdParameters=config_overrides
MessageTimeout=60
MailProg=/bin/true
NodeName=$host NodeAddr=127.0.0.1 CPUs=32
PartitionName=all Nodes=ALL Default=YES
END
  (umask 077; head -c 128 /dev/urandom > "$state/key")
  munged -Ff --socket "$state/munge" --key-file "$state/key" --pid-file "$state/munge.pid" \
    --seed-file "$state/seed" &> "$state/munged.log" &
  await test -S "$state/munge"
  slurmctld -D &> "$state/slurmctld.log" &
  slurmd -D &> "$state/slurmd.log" &
  await is_idle || { tail "$state"/*.log; return 1; }
}

is_idle() { [ "$(sinfo -ho %t)" = idle ]; }
has_ended() { [ -z "$(squeue -hj "$1")" ]; }

# Waits for a job, and prints how it ended.
finish() { await has_ended "$1"; scontrol show job "$1" | grep -o 'JobState=[A-Z]*'; }
batch() { finish "$(sbatch --parsable "$@")"; }

case_wrap() {
  job=$(sbatch --parsable --wrap 'echo result=42')
  finish "$job"; mv "slurm-$job.out" "result-$ROUND"
  batch -o reused --wrap 'echo round $ROUND'
}

case_separate_and_appended_streams() {
  batch -o out -e error --open-mode=append --wrap 'echo out $ROUND; echo error $ROUND >&2'
  batch -o out-2 -e error-2 --wrap 'echo out $ROUND; /bin/echo more; echo saved > result'
}

case_an_array_with_steps() {
  batch -a 1-3 -o 'task-%a' --wrap 'echo $ROUND; srun echo step; echo $ROUND $SLURM_ARRAY_TASK_ID >> all'
  batch -n 2 -o steps --wrap 'srun -o rank-%t printenv SLURM_PROCID ROUND'
}
look_an_array_with_steps() { describe all; sort all; }

case_a_job_that_fails() {
  batch -o failed --wrap 'echo begun $ROUND; timeout 0.1 sleep 60; python3 -c "1 / 0"'
  batch -o killed --wrap 'echo begun $ROUND; kill -9 $$'
}

case_a_job_that_is_watched_and_cancelled() {
  job=$(sbatch --parsable -o out -e error --wrap 'echo begun $ROUND; echo $ROUND > checkpoint; echo waiting; sleep 300')
  await grep -qz "begun $ROUND.waiting" "$OTHER/out"
  scancel "$job"; finish "$job"
}
look_a_job_that_is_watched_and_cancelled() { describe error; grep -c CANCELLED error; }

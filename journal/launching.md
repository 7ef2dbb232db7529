# Nodes are tied to their launcher by their standard input

**Problem.** Nodes must start on this machine, over ssh and under batch systems; get the key without showing it; report a port
that they chose themselves; and stop however the launcher dies. No one machine may be needed by the rest.

**Choice.** Every way runs commands and talks to their nodes alike (`Launch`): one for each node, or under Slurm one for all. The key goes in on standard input, the
address comes back on standard output, and the end of the input stops the node. ssh and srun both pass on that end, and
the kernel causes it when the launcher is killed. The caller gets every address, so there is no first node to lose and
all nodes start at once. The price is a long `$TREEFOLD_CLUSTER`.

`PR_SET_PDEATHSIG` was not tried for nodes: it follows the parent thread and does not cross ssh. A pipe has its own gap,
that a forked child holds it open, so the launcher closes it in a fork handler.

**Slurm.** We ran Slurm 22.05 on three simulated machines, cut the power of one and marked it down:

| Allocation | Steps | The other two machines' processes |
|---|---|---|
| plain | one for each machine | killed with the allocation |
| `--no-kill` | one for all | killed |
| `--no-kill` | one for all, with `--no-kill --kill-on-bad-exit=0` | alive |
| `--no-kill` | one for each machine | alive |

So the user must ask for `--no-kill`; no way of starting steps replaces it. We expected a single step to die in any case,
as the srun manual warns for MPI. It did not. The first release had a step for each machine, because that needed no code beyond what ssh needs.
But every srun takes ports from `SrunPortRange` and makes its own requests of the controller, so there is now one step. The test gives 64 machines eight ports.

| 64 machines, Slurm 22.05, alternately on a busy machine | Until all listen | Stopping | srun processes | Their memory (PSS) |
|---|---|---|---|---|
| A step for each | 3.31, 3.26, 3.36 s | 0.58-0.64 s | 128 | 238 MB |
| One step | 3.34, 2.84, 2.80 s | 0.63-0.68 s | 2 | 4 MB |

The time is that of 64 Pythons starting on shared cores. One step brought three faults of its own, each found by running it:

- A machine that is dead at the start aborts the whole step, `--no-kill` or not. The launcher reads its name from srun's error and starts again without it:
  11 s on 26.05, 13 s on 22.05 and 44 s on 20.11, which waits 32 s for the aborted step.
- On 26.05, srun did not hear that a node on one of the first few of 64 machines had died. It did for the others, and for all of 4 machines, so we take it that a
  task's end waits for the machines below it in the step's tree. A shell around each node now prints its end.
- When a machine has been lost, srun on 26.05 may not end, and the launcher kills it after 10 s.

**Each machine's share.** Slurm's variables count the threads that `--hint=nomultithread` leaves idle, which doubled `--mem-per-cpu`, and have no total for `--mem-per-gpu`.
`scontrol --details show job` has the CPUs and memory of each machine, and they agreed with the request in every case on all three versions. The launcher reads the record once
and sends each node its row with the key, so that 300 nodes do not ask the controller. A script that starts its own local node asks once. Cgroups still count as well.

GPUs took four tries. A step has no way to say "all that the job has here" (`_copy_job_tres_to_step` in Slurm's source copies the job's request):

| The step asks for | 20.11 | 22.05 | 26.05 |
|---|---|---|---|
| Nothing | One of two under `--gpus-per-task=1` | The same, and refused under `--gpus=4` | As 22.05 |
| `--gpus=TOTAL` | Right | Too few or refused, on two machines or more | Often too few or refused |
| `--gres=gpu:N`, a step for each N | Right | Refused for most steps whose N other machines lack | Right |
| That, and if it is refused `--gpus=N` on each machine | Right | Right | Right |

We did not write `CUDA_VISIBLE_DEVICES` from the record's indices: a site's device cgroup renumbers them, and hides those that the step did not ask for.

**Sites that add up resident sizes.** With `OverMemoryKill` and no `UsePss`, Slurm killed six workers that shared a 250 MB model in 1,500 MB. The first draft only printed a warning.
Now the node measures its workers as Slurm does, and its usual budget runs fewer at once. Sampled every few milliseconds, the sum peaked at 1,335 of 1,500 MB with 6 workers, and 2,264 of
2,500 MB with 16. Charging each worker for all the inputs in advance would refuse jobs that read only a part. Turning the polling off with `--acctg-freq` would evade the site's rule.

**mpirun.** One `mpirun` for all hosts would end with any of them, and MPICH gives standard input only to rank 0. One for each host has neither fault. We feared that each would start daemons
on the whole allocation, but under Grid Engine Open MPI 4.1 started one on each host. Sixty hosts took 8.1 s and 335 MB, against 2.6 s and 82 MB by ssh.

A worker that inherits `PMI_*` or `PMIX_*` claims its launcher's rank, and MPI aborts. Open MPI 4.1 also aborts wherever it sees `SLURM_STEP_ID` without PMI. A node removes them all.

**Grid Engine** survived a lost host, but killed the whole job when one node died of a signal, through `qrsh` and `mpirun` alike. The shell around the node exits with 0, which mends that.
The script's own host gets no `qrsh`, since with `job_is_first_task` its slot may be taken.

**PBS and LSF** were not to be had. OpenPBS's `pbs_tmrsh` passes no standard input, by its source, so PBS uses ssh. We first multiplied a host's lines by `$NCPUS`. But `pbs_resources` says
that `$NCPUS` defaults to the whole chunk's cores, which with `mpiprocs=32` would give 1,024 workers. The larger of the two is too few for a hybrid job, but not too many for equal chunks.

**Sites that end more than what failed.** These come from reading, and none was run on the real system. We had unset `SLURM_OOM_KILL_STEP`, guessing that unset meant off.
From Slurm 24.11 it means the site's choice, so under `OOMKillStep` one worker killed for memory would end every node. It is now set to 0. The variable serves all versions, where `--oom-kill-step=0` would need a test of the version.
PBS Pro and LSF end a job that loses a host, and only the submission can say otherwise, so the manual does. Kubernetes with cgroup v2 kills a whole container for memory, and only the kubelet can say otherwise.
Its 30 s of grace were less than a handover of ten 400 MB partials at 1 Gbit/s, so the manifest asks for 180 s.

**A jump host** with sshd's default `MaxStartups` let 39, 38 and 37 of 60 hosts start, in 2 s. With eight logins at a time and retries, all 60 start in 4.6 to 4.7 s. A login's turn ends when the
remote shell prints its first line, and not when Python has started. Retries serve a jump host that others use too: all 60 also start at `MaxStartups=4`. A refused key is never retried.

ssh sends keep-alives, since a firewall that forgot the idle connection stopped the node. `ServerAliveCountMax` is huge, or a partition of 45 s would stop it instead.

**Addresses.** A launched node listens for IPv4 and IPv6, because the launcher cannot know what a name resolves to elsewhere. `localhost` among other hosts goes by this machine's address on the way to them.
A node whose `--join` name did not resolve at first used to settle on its host name for good; now it looks for its address when it first reaches a seed.

**Running the tests on other versions.** Unpack Debian's packages with `dpkg -x`, and name the `usr` in `SITE_USR`. The test bed's hosts lay it over their own. 20.11 is bullseye's, and 26.05 is
sid's, with its `libc6`, `libhwloc15` and HTTP parsers. Grid Engine is bookworm's four `gridengine` packages, with `libjemalloc2` installed.

    SITE_USR=slurm26/usr SITE_MACHINES=64 pytest tests/launch/test_slurm.py
    SITE_USR=gridengine/usr pytest tests/launch/test_other_launchers.py
    SITE_MACHINES=60 pytest tests/launch/test_ssh.py

**Local times**, three runs each, on one busy 32-core machine, at the first release:

| Nodes | Until all listen | Stopping |
|---|---|---|
| 1 | 0.27-0.28 s | 0.21-0.26 s |
| 8 | 0.27-0.32 s | 0.19-0.23 s |

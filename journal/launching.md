# One command for each node, tied to the launcher by its standard input

**Problem.** Nodes must start on this machine, over ssh and under Slurm; get the key without showing it; report a port
that they chose themselves; and stop however the launcher dies. No one machine may be needed by the rest.

**Choice.** All three ways run one command for each node and talk to it alike. The key goes in on standard input, the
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
as the srun manual warns for MPI. It did not. A step for each machine won because it needs no code beyond what ssh needs,
and each failure comes with its machine's name. It costs memory where the launcher runs: 128 srun processes and 243 MB
(proportional set size) for 64 machines. At 1,000 machines a single step would be worth writing.

srun exits with status 0 when its machine is marked down, so the launcher reports any exit that it did not ask for.

Nodes read their cores and memory from Slurm's variables as well as from cgroups. With the `task/none` plugin nothing
confines a step, and the variables are the only record of what it was given.

**Times**, three runs each, on one busy 32-core machine:

| Nodes | Until all listen | Stopping |
|---|---|---|
| 1 local | 0.27-0.28 s | 0.21-0.26 s |
| 8 local | 0.27-0.32 s | 0.19-0.23 s |
| 64 under Slurm, `salloc` included | 1.35-1.67 s | 0.39-0.41 s |
| 64 over ssh | 1.58-1.88 s | 0.33-0.46 s |

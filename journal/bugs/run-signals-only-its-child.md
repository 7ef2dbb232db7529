# `treefold run` signalled only its own child, and some signals twice or never

- **Found by:** an independent model tester, at b040fc4 (`shell_steps_do_not_save`, `shell_steps_outlive_run`, `group_signal_arrives_twice`,
  `sigint_is_swallowed`, `run_closes_inherited_files`).
- **How it showed:** under `./steps.sh`, SIGUSR1 saved 64 items of 104 and a step outlived `run`. One SIGTERM to the group cut a `finally` short. `kill -INT`
  did nothing in a terminal. `<(zcat list.gz)` was not found.
- **Cause:** `run` passed every signal to its direct child, guessed from the terminal who had sent SIGINT, and closed inherited descriptors.
- **Fix:** a keeper process is the command's parent and adopts its orphans. `run` tells it of each signal, and it passes that on only if it has not had the same
  signal itself, as it would from a terminal, `timeout` or Slurm. A process group for the command was the other way; it needs job control, takes the terminal
  from a pager in the same pipeline, and still doubles a signal that is sent to every process. The first version lost a signal that one of `run`'s other threads
  took while the main one waited.
  A tester then showed three faults of the fix: it signalled a script's own nodes before the save, doubled a signal under a shell that passes it on, and missed a script in a group
  of its own. So nodes are spared, other groups are signalled, and a child is left to a parent that passes signals on: a shell that traps it and has the child in the background, or
  `timeout` and a few like it. If that parent ends and a caller remains, the child gets the signal 10 s later.
  A second tester found steps that never got it: all seemed to be in the background if `run` was, and the terminal's Ctrl-C missed other groups. A child with no handler is now always signalled.
- **Cost:** one more small Python process, and a signal to `run` alone arrives a quarter of a second later. A parent of another kind that passes signals on still doubles them, as it does under `timeout` or Slurm.
- **Test:** `tests/launch/test_command_trees.py`

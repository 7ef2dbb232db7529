# Which files in a node's copy of the working folder are the job's own

## The problem

A node may have an old copy of the caller's folder. What `fn` reads there is compared with the caller's files, but a job's work files exist
only on the node and must be spared. Up to f0e4781 a file was spared if its times were newer than the job, or if the task had written its name.
So `touch -c gain; cat gain` gave 1 for 5 with no error. Three cures followed, with marks for [touched](bugs/touched-stale-file-passed-for-the-jobs.md),
[moved](bugs/moved-stale-input-was-used.md) and [linked](bugs/linked-stale-file-passed-for-the-jobs.md) files, and four scripts still got wrong answers.

## The options

| Option | Outcome |
|---|---|
| More marks (f0e4781) | Each covered one spelling. None outlived a task, so one item could stage a stale input for another. |
| Never read a copy (reasoned) | It still has to tell old files from the job's, and refuses every container that carries its data. |
| Serve the caller's files (reasoned) | Compiled code would need FUSE. |
| Birth times, and the names that a task has emptied (a prototype) | It ended all four scripts, and refused 12 of 43 test rows. A name is no file: after `echo 0 >input; mv gain input`, it stands for a stale one. |
| **Birth times, and the inodes that a worker has made or emptied** | Chosen. 32 ways to disguise a stale file are all refused. |

The tracer notes an inode once the call has succeeded, so a failed `O_EXCL` excuses nothing, and a worker's own files need no clock.
Birth times are needed only for other workers' files. The job's start is taken late rather than early, so an error there refuses.

## What building it showed

- **Overlayfs breaks birth times.** The first `touch` or `chmod` copies a file up from the image, with a new birth, and containers are where copies are met.
  So on an overlay a birth excuses a name or a size, but never contents. A worker there cannot read what another worker has written in the folder.
- **HDF5 opens a file for update before it empties it,** which counts as a read, and would have refused every second call with `h5py.File(path, "w")`.
  The read is dropped if the thread's next call empties the file and the kernel's count of its bytes read has not moved.
- **A shared disk is not always proved shared,** as when the caller serves it. An input that has changed passes if the caller sees the same inode with the same new ctime, in the file or in the folder that it has left.
- **`setup=` was not checked at all.** Checking all of a job's loading was tried, and refused a job whose node merely had an old text of a module. Only `setup` was added.
- **Nor was a module that only `fn` imports,** though its values stand. Its top level now counts as `fn` does. The test for that found a needless refusal: the worker resolved each path
  before it told the tracer of the look, so its own `lstat` was compared, even for a module's text. The tracer resolves it now.

## What it costs

A node with an equal copy sits out if a program reads an old file and then changes, moves or removes it, or reads it under a name that the caller lacks.
That includes writing over an old output with Fortran, which opens it for update, or with netCDF, which reads its first 8 bytes. Without `ptrace`, every job compares the whole copy.

## A question about a file that is then made or removed

Such questions were dropped at first, since `cp`, `mv` and `rm` all ask so. `test -e mute && echo 1 || echo 5; rm -f mute` then gave 1 for 5.

| Option | Outcome |
|---|---|
| Drop only the questions of the program that makes or removes the file (reasoned) | A shell does both in `test -e mute; : >mute`, and so does a solver that deletes its stop file. |
| **The tracer keeps each answer, and that is compared** | Chosen. A file that was born since the script imported treefold passes, since a loop would find an earlier call's output too. |

So a node sits out if `cp` or `rm` meets an earlier run's output that only one of the two folders has, as it does for Python's `os.path.exists`.

# The journal

Each file has one decision: the problem, what was tried and what it measured, and why one option won. Figures and paths are as they were when it was written.
[bugs/](bugs) has a record of each bug that was found.

## The shape of a job

- [The tree](tree.md)
- [The reduction's shape](reduction.md)
- [One partial a node, or busy cores](one-partial-or-balance.md)
- [Which operators may be cut into stripes or run in place](elementwise-ops.md)
- [Values beside the arrays](side-values.md)
- [Results that grow](gathering.md)
- [How a sum of Windows is stored](windows.md)
- [Sums of Windows that fill a node](large-sums.md)
- [Goals, and a checkpoint as sections of one job](sections.md)
- [Sending pieces during the map](sending-ahead.md)
- [Rounds of many pieces, and rounds on fast links](rounds-of-many-pieces.md)
- [The striped round's streams](streams.md)
- [Hiding a sweep's rounds on hundreds of nodes](timetable.md)
- [The map's end, and its pieces](the-maps-end.md)
- [Why a sum with an unlisted work array sometimes travels whole](whole-by-the-check.md)

## Moving bytes

- [The broadcast's shape](broadcast.md)
- [Blocks named by content](blocks-by-content.md)
- [Compressing the broadcast](compression.md)
- [Trees that follow racks](racks.md)
- [A lone job counts as lone, and a sound relay is acquitted](a-lone-job.md)
- [Filling a fast link from Python](fast-links.md)
- [Chunk sizes on fast links, and why there is no native pump](chunk-sizes-and-the-pump.md)
- [Mapping while the model travels](streamed-inputs.md)
- [Moving large leaves inside a node](moving-leaves.md)
- [Getting results out of the workers](storing-results.md)
- [Handing a result to a caller on the same machine](handing-over-results.md)
- [Workers' questions to the caller](workers-questions.md)

## Keeping cores busy

- [Busy cores: moves priced in seconds, and known costs](busy-cores.md)
- [Uneven costs, and eleven programs](uneven-costs.md)
- [Starting a long list of items](starting-a-long-list.md)
- [Repeated calls](repeated-calls.md)
- [One call's milliseconds](one-calls-timeline.md)
- [What a pure job pays for the guards](what-a-pure-job-pays.md)
- [What a repeated call need not do again](a-repeated-calls-cost.md)
- [A node's own processor time](a-nodes-own-time.md)
- [One driver for 64,000 workers](the-drivers-load.md)
- [The caller's loop on 1,000 nodes](the-callers-loop.md)
- [Plain inputs, after the checks](plain-inputs.md)
- [The slowest ordinary inputs, beside their limits](the-slowest-inputs.md)
- [Inputs that the engine was not tuned to](untuned-inputs.md)
- [Fewer mechanisms in values, ops and partials](fewer-walks.md)

## Failures

- [Health by progress](health.md)
- [Overload is not a fault](overload.md)
- [Timing a silence without guessing from the caller's lag](silence.md)
- [Recovery](recovery.md)
- [Attempts and blame](attempts.md)
- [Second opinions](second-opinions.md)
- [Many missing files under `on_error`](missing-files.md)
- [Bad items](bad-items.md)
- [A probe changes no file](dry-probes.md)
- [A job that writes nothing pays nothing for those that do](pure-jobs.md)
- [Nodes that keep failing](churn.md)
- [Losses in the broadcast and in the last round](late-losses.md)
- [Lasting progress between two losses](lasting-progress.md)
- [A slow link in a round](slow-links.md)
- [Nodes that leave, and a batch system's signals](leaving.md)
- [A job's fault ends that job, and never a node](jobs-and-nodes.md)
- [A job's nodes are alike](kinds-of-nodes.md)
- [A job never changes its arithmetic](one-arithmetic.md)
- [Long repairs, and the soak's two checks of time](long-repairs.md)
- [Sections, streams, gateways and `imap` together, under faults](features-under-faults.md)

## Calls and storage

- [Checkpoints](checkpoints.md)
- [A checkpoint in an object store](object-stores.md)
- [What stands for a persisted value in a checkpoint, and libraries' values](checkpoints-over-persisted-values.md)
- [The image so far](the-image-so-far.md)
- [Submitted runs: who drives, and what stops a restart](submitted-runs.md)
- [A restart puts the run's files back](putting-files-back.md)
- [What ends a submitted run](what-ends-a-run.md)
- [A restart and the files that saved items left](files-that-items-left.md)
- [On a resume, whatever might count does](whatever-might-count.md)
- [No lease, no overwriting, and `treefold.output`](leases.md)
- [No lease, no change](no-lease-no-change.md)
- [Lost data: what was tried, and what stays](lost-data-that-stays.md)
- [imap: values in order, in bounded memory](imap.md)
- [Calls other than the plain one, on 300 nodes](kinds-of-call.md)
- [persist: values that stay on the nodes](persist.md)
- [Live values, and items that return to their state](live-values.md)
- [Summing into storage](out.md)
- [A caller that is paused or killed while it publishes to `out=`](paused-and-killed-publishers.md)
- [Storage libraries](storage-libraries.md)
- [GPUs](gpus.md)

## Users' code

- [Nine rules in place of guesses](nine-rules.md)
- [Lost data and wrong answers, by their causes](faults-by-cause.md)
- [What no rule can see](what-no-rule-can-see.md)
- [Caveats](caveats.md)
- [Finding impure functions without slowing pure ones](impure-functions.md)
- [A cached function runs in each worker, and all must agree](cached-functions.md)
- [A cache's entry lasts while all that it used is unchanged](lasting-caches.md), which [lost](what-lasts-between-calls.md)
- [State lasts between calls only where the user has named it](what-lasts-between-calls.md)
- [Users' modules: ship the files, then lay the caller's state over the import](users-modules.md)
- [A module that only workers import binds its worker to one call](modules-that-only-workers-import.md)
- [Code that a loop would not run runs under the tracer](code-that-runs-again.md)
- [A repeated set-up is stopped before it overwrites](repeated-set-ups.md)
- [Open files and C libraries](handles.md)
- [What an item is, and when an object is itself](items-and-identity.md)
- [What pickles lose](what-pickles-lose.md)
- [A tensor's graph](lost-graphs.md)
- [`op` may not change what one value holds in two places](held-twice.md)
- [Catching an `op` that works only in a loop](trying-op.md)
- [An item may not leave `os.environ` changed](left-variables.md)
- [Writes that are safe only in one process](rival-writers.md)
- [Lost updates, lost rows and torn records](files-and-rows.md)
- [An open file that cannot be flushed is unfinished](unfinished-files.md)
- [Which files in a node's copy of the working folder are the job's own](copies-of-the-working-folder.md)
- [Records and prints are handled in the caller](logs-in-the-caller.md)

## Clusters and their users

- [Keeping a node within its memory](memory.md)
- [Forty users on one cluster](sharing.md)
- [Shares by person, and items that need a whole node](shares-by-person.md)
- [Many jobs at once](many-jobs.md)
- [A hundred callers](a-hundred-callers.md)
- [Each caller's own Python](each-callers-python.md)
- [Whose account a job runs under](accounts.md)
- [Nodes are tied to their launcher by their standard input](launching.md)
- [A node with no workers](heads.md)
- [The head as a gateway](gateway.md)
- [The head's load, and calls at the peak](the-heads-load.md)
- [Nodes on demand](nodes-on-demand.md)
- [Nodes on a Dask or Ray cluster](dask-and-ray.md)
- [One abi3 wheel, and a build without C where nodes cannot run](installing.md)
- [Progress that costs nothing, and a report that names one cause](showing-a-job.md)
- [Why is my job slow?](why-is-my-job-slow.md)
- [Looking inside a job: a failed item, stacks, and a live page](looking-inside-a-job.md)

## The code

- [The layout of the code around users' programs](layout.md)
- [A job's source, typed questions, and no upward imports](a-jobs-source.md)
- [One interface for the worker's guards, and an executor](guards-and-executors.md)
- [Groups of MPI ranks](ranks.md)
- [Ranks that behave as under `mpiexec`](ranks-like-mpiexec.md)
- [Items get the real seed](real-seeds.md)
- [How far the worker's half of the source can shrink](cutting-the-worker.md)
- [What could be cut from the caller's side](the-callers-size.md)
- [The manual's order and length](the-manual.md)
- [Switches that are off by default](switches.md)

## Tests

- [The simulator](simulator.md)
- [The test bed](test-bed.md)
- [The soak](soak.md)
- [Making the soak see five more kinds of bug](soak-that-sees-more.md)
- [Where the soak's seconds go after a loss](soak-after-a-loss.md)
- [The soak on a loaded machine](soak-on-a-loaded-machine.md)
- [Tests that failed only now and then](steady-tests.md)
- [The engine's tests that failed only now and then](steady-engine-tests.md)
- [Tests of repairs, streams and the wire on a busy machine](steady-repair-tests.md)
- [Tests of faults on a host that stalls processes](steady-fault-tests.md)
- [Tests of nodes, sharing, launchers and memory on a busy machine](steady-node-tests.md)
- [Races that last a millisecond](short-races.md), in the tests of [users' code](short-races-usercode.md), [answers](short-races-answers.md), [stores](short-races-stores.md), [faults](short-races-faults.md) and [nodes](short-races-nodes.md)
- [The last clocks in the tests](clocks-in-tests.md)
- [The closing checks: soaks, seeds and cases](closing-checks.md)
- [A record of the new features under faults](record-of-the-new-features.md)
- [A second reading of the replaced tests](second-reading-of-tests.md)
- [How long the tests take](test-time.md)
- [Checks that were loosened after they failed](restored-checks.md)
- [Bugs found by the fault tests](bugs-found-by-fault-tests.md)
- [The last check](last-check.md)
- [Older faults that had no script](older-faults.md)
- [Open bugs: causes and leads](open-bugs.md)
- [The tests that changed with leases, restarts and kept entries](third-reading-of-tests.md)

## Measurements

- [The baseline](baseline.md)
- [Figures up to 874b21c, against their targets](earlier-figures.md)
- [Whole inversions, and the timings at 4a6bdf5a](whole-inversions.md)
- [What a warm iteration still costs](what-an-iteration-costs.md)
- [The timings at 3f345e7c](final-timings.md)
- [The timings at 965ef0d8](closing-timings.md)
- [Figures that were not timed again](figures-not-timed-again.md)
- [What the fixes cost in time](cost-of-the-fixes.md)
- [What the fixes after 90993cce cost](cost-of-the-correctness-fixes.md)
- [Separate machines](separate-machines.md)
- [The control work on 100 machines of 32 workers](hundred-machines.md)
- [The user's job at full size, with wide apertures](full-size.md)
- [Where the time goes](where-the-time-goes.md)
- [Checkpoints, losses and 1,000 nodes at full size](losses-at-full-size.md)
- [persist: figures beside their aims](persist-figures.md)
- [What `out=` costs, and an independent test of it](out-figures.md)

# The control work on 100 machines of 32 workers

## The question

Fake nodes show that summaries, crews and earlier moves relieve the driver and leave fewer pieces. They have no workers, no daemon's processor time and no network,
and one machine cannot run 3,200 real workers without starving them. Do the gains hold with real nodes: seconds over the ideal, the time from the last item to the result, pieces a node, and small calls?

The smallest cluster that answers it is that of the earlier figures: 100 machines of 2 cores with `--workers 32`, and a driver of 4 cores.

After the first answers the nodes' own work was cut. A second cluster of that size asks whether that closes the repeat's gap, and what 300 x 32 costs, with three nodes a machine.

## Answers

`python -m benchmarks.scale_driver`, with `--item-s 0.3` on 100 nodes and `0.6` on 300. Each cell is one first call and one repeat, and every answer was right.
The first two columns ran on one set of machines and the others on a second. Traffic went through tunnels on the machines' own cores, whose speeds can differ by a factor of 2.

| | f0e4781 | c3f7101a | 87ad6ddf | Aim | 300 x 32: f0e4781, earlier | 87ad6ddf |
|---|---|---|---|---|---|---|
| Over the ideal, s | 5.4; 2.8 | 2.9; 2.6 | 2.7; 2.2 | 3; 1.2 | 25.0; 17.9 | 9.2; 7.5 |
| Last item to result, s | 1.09; 0.74 | 0.48; 0.47 | 0.54; 0.34 | 0.3 | 5.8; 2.5 | 0.83; 0.66 |
| Pieces a node | 25.5; 14.6 | 7.3; 5.5 | 7.5; 5.5 | 6; 3 | 23; 10 | 5.3; 4.0 |
| The driver's share of a core | 0.28 | 0.19 | 0.22 | | 0.50 | 0.31 |
| One item, ms | 59 | 44 | 28 | 20 | 181 | 37 |
| Two empty items a worker, ms | 629 | 632 | 609 | 200 | 2,164 | 2,016 |

f0e4781 had taken 7.7 and 4.1 s over the ideal on the earlier machines, so a part of the gain at 300 x 32 may be the machines'.

- **The repeat** loses 0.5 s before the last node begins, 0.2 s idle at the end and 0.3 s in the round. The other 1.1 s is about 9 ms an item on nodes with 16 workers a core.
- **One item** settles at 22 ms after a few calls: 5 to prepare, 5 to be admitted and 9 to map. Preparing still grows with the cluster, to 10 ms at 300 nodes.
- **Two items a worker** gained nothing here from beginning light jobs on few workers: the map still took 430 ms. The cause is not known.
- **Faults.** At c3f7101a, nine machines lost power and one was paused during a first call. It had the right answer 9.7 s over the healthy ideal, and the median node was idle for the last 3.9 s.

The main job on one machine is unchanged. In three alternate runs of f0e4781 and 75238a93, a smooth model took 0.94, 0.76 and 0.77 floors against 0.72, 0.78 and 0.80, and noise 1.28, 1.29 and 1.31 against 1.28, 1.29 and 1.29.

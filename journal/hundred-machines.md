# The control work on 100 machines of 32 workers

## The question

Fake nodes show that summaries, crews and earlier moves relieve the driver and leave fewer pieces. They have no workers, no daemon's processor time and no network,
and one machine cannot run 3,200 real workers without starving them. Do the gains hold with real nodes: seconds over the ideal, the time from the last item to the result, pieces a node, and small calls?

The smallest cluster that answers it is that of the earlier figures: 100 machines of 2 cores with `--workers 32`, and a driver of 4 cores.

After the first answers the nodes' own work was cut. A second cluster of that size asks whether that closes the repeat's gap, and what 300 x 32 costs, with three nodes a machine.

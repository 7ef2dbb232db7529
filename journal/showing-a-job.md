# Progress that costs nothing, and a report that names one cause

**Progress.** A small warm job takes milliseconds, and importing tqdm took 27 ms. So the bar is imported and made only
when a job has run for a second. Until then, opening the sink and three updates cost 1.9 µs on a terminal. The bar is
text in notebooks too, which needs no widget extension; we checked it in a real Jupyter kernel.

**Summary.** Phase times alone don't answer "transfer or math": a long map phase may be workers waiting for one item. The
summary splits the map phase into math (workers' busy time over their number) and idle time, ranks these with transfer
and preparing, and gives advice on the largest alone. Math is capped at the map phase, because busy time also counts
merges and items outside that phase: one node's workers averaged 4.80 s in a 4.74 s map phase.

**Page.** Rows with readable labels would make 300 nodes several screens tall, and stragglers show only when all rows are
seen together. So the timeline's rows shrink to 2 px, and labels go first to nodes that were lost or sat out. A table below
repeats each row at full size with its figures. A made-up job of 300 nodes is 318 kB, and in Chromium its three lost
nodes and the redone work stand out on one screen. Two troubled nodes within seven rows of each other share one label;
the table names both.

**Why workers were idle.** Advice on the largest part alone told the user of a node that was 45% idle to add nodes, and guessed the cause of idleness from
byte counts. Nodes now count the seconds that their slots wait for memory, for items and for other jobs, and the driver those with no items left, before the inputs
came, and while a node was silent. The rest is "starting and between tasks". Any part but the math gets the advice once it takes a fifth of the time.
A worker's wait for a place for its result, and the node's own adds, had counted as busy: two-core machines showed 99% busy while 10% was lost.

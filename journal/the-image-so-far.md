# The image so far

**Problem.** With one slow early shot, `read_checkpoint` showed 8 of the 264 shots that were saved, and a job with no checkpoint showed nothing.

**In a save.** Storing a preview with every save would add a sum and a write of the whole image. A reader can add the parts itself if `op` is a known sum, so only other ops pay, and only while the parts have a gap. No resume reads a preview, since it is not a subtree. An `op` that raises across a gap costs only the preview.

**In a running job.**

| Option | Result |
|---|---|
| Cut the job into sections, as a checkpoint does | Not built. One look would change how the whole job ends, and its `out=`. |
| Only pull the pieces that nodes have | Built first. A node's piece is a whole span, so a job of 700 items on two nodes showed nothing until 396 were done. |
| **Also have nodes make pieces, from the first look on** | The order that keeps work safe under churn. The same job showed within 24 items of its progress at every look. |

With every job watched from its start, 498 of 500 seeds of the simulator kept every promise. The other two broke only that of one partial a node, which is the cost of a look.

A pull for a piece that its node has merged away would wait for ever, so the caller's thread breaks it off. A paused node made one look take 1.5 s.

The pulls go to the caller one after another, so 300 nodes with images of 400 MB would send it over 120 GB. That was not tried. A sum among the nodes would need a round for items that are no subtree. With a checkpoint no node is asked.

## What a look does

For `operator.add`, `np.add` and `treefold.add` on plain data, the reader adds up the saved parts. For any other `op`, a save with a gap applies it in the caller and stores one more image.
If that raises, or the call has a `setup` that `op` may need, `ranges` has only `items`.

`peek` applies `op` in the caller too. With a checkpoint it uses what the caller has. Otherwise it fetches each node's partial sums in turn, and leaves out a node that does not answer. That is several images a node, so give a job on many nodes a checkpoint.
From the first `peek` on, nodes add up their finished items every second, or every 4 s for an image of 400 MB. They begin with their next item, so the first look may have little, and the job's last round may carry a few more images.

# The manual's order and length

**Problem.** At `e7ff702b` the manual had 41,000 words, and known issues were 78% of the README. The aims were 30,000 words with the new features, and 900 for the README.

**What we did.** The README leads with the calls, the figures and the limits. Known issues and refusals each have a page, and the architecture has a glossary.

**Both aims are missed.** By `wc -w`, which counts a table's bars, the manual has about 52,000 words and the README 1,100.
Submitted runs, ranks, live values, accounts and the live page added pages and limits, and the known issues moved in from the README. Much of the rest is limits and refusals that still hold, which a cut would have to keep somewhere.

**What the miss costs.** A tester who read only the README and the manual needed about 3,000 words for a first inversion on two nodes. It then resumed a checkpoint, lost a node, used live values and submitted a run, all with the right answers.
So the length cost little at the start. It shows later: the page on checkpoints has 3,400 words, and was slow to search.

| What tripped the tester | Mend |
|---|---|
| No step made a key, so both nodes exited | The steps begin with one |
| The link for `treefold node` led to the set-up that needs root | It leads to the plain one |
| No example had two nodes on one machine | One does |
| Two sentences promised more of `status` and of a job's name than they give | Corrected |

Left as they are: the report can advise keeping a cluster up that is up already, and `status` names a submitted run's host but not its node.

# A slow link in a round

## Problem

With one of 8 links at 5 Mbit/s, a job of 10 s took 86 s, and up to 186 s at 2 Mbit/s. With that node dead it took 15 s. The broadcast finds slow links, but only those that are slow while it runs, and it only stopped them from relaying.

## Finding it

Bytes sent do not tell: every flow of a striped round waits for the slowest, so all move at one rate. A probe would need a further kind of transfer, and would compete with the round.

A sender has a whole frame before it sends any of it. So the time from a frame's header to its last byte is the link's alone, and no wait for an operand is in it. Each receiver adds that up by peer.
A flow is *busy* if it is in mid-frame for a third of the time. A node is slow if, twice in a row over 2 s, it and at most a few others have an end of every busy flow, and it moves under an eighth of the other links' rate.
If the driver has those ends, or most nodes do, nobody is blamed.

It sits out if its remaining bytes would take twice as long as mapping its items again and a new round. The old round goes on meanwhile, and counts if it ends first. Otherwise it is only named.

## Figures

8 nodes of 2 workers at 1 Gbit/s, 8 s of items and a 40 MB image, on real processes at a load of 76 to 130 on 32 cores. One run each. The report named the node every time.

| Link | Seconds |
|---|---|
| 1, 2 and 20 Mbit/s from the middle of the map | 16.3, 16.5 and 15.9 |
| 50 Mbit/s, which is waited for | 16.0 |
| 5 Mbit/s from the start | 16.3 |
| 2 Mbit/s from the start, with the model still to send | 13.2 |
| 2 Mbit/s, merged whole | 18.0 |
| Two links at 10 Mbit/s | 17.3 |

## A false alarm

With all links at 25 Mbit/s and nodes failing, a sound node was set aside. Spare copies shared its link, and a shaper lets a short burst through at once, so the other links seemed far quicker than they were.
A node's copies and inputs now count towards its rate, the usual rate is at most what the broadcast or the copies have sustained, and only about a quarter of the nodes can sit out for this.

## What the seeds found

- Seed 425000209: the one node that was left of the first had a crawling link, and all newcomers fetched the inputs from it. With every flow equally slow, none stood out. After 30 s of that, the driver now feeds one of the two trees.
- In the same seed every spare copy had come from the slow node, so its rate passed for the usual one. A suspect's own copies no longer count.
- Seed 500000227: the driver fed that one tree, and a late node then waited over 800 s for the other. Once the driver's tree is done, it now feeds the other too.
- Seed 475070039: slow relays had held the broadcast to a 60th of the links' rate, which then passed for the usual one. A whole value that has crossed another link now counts too.
- Seed 400001312: one node held all sections of a checkpoint, so each round was one flow to the driver, with nothing to compare it with. See below.
- Seed 408060370: every flow of a whole round on three nodes had an end on the slow one. It gets the same guess.
- Seeds 450070043, 400100067, 450109702 and 425070031: a link crawled, and the model was too small for the broadcast to measure. That node, and those behind it, kept their items or a bad item's last try for a quarter of an hour or more.
  A node that lacks the inputs two minutes after others have run out of work now sits out until it has them. If there are fewer idle nodes, the job first waits for as long as they would take, or one that had a large model cached would get all the work.
  To turn every node that lags to a source that has the inputs was not built: where half the nodes have a large model cached, that would undo the trees.

## A lone flow

Nothing shows which end of a lone flow is slow, and a caller on a slow link is the commoner case.

| Option | Verdict |
|---|---|
| Compare with the assumed 1 Gbit/s | Not built. It would blame a node in every job of a caller at home. |
| Copy the piece to another node, as a probe | Not built. Copies do not report their frames' times, and if all links are slow it shows nothing. |
| Compare with the flows of earlier rounds | Built, as `imap` had it. It does not help if one node has sent them all. |
| **Set the node aside on a guess** | Built, at first once in a job and only if the wait was ten times what the guess costs. It is now a case of [one rule](#one-rule-for-any-crawling-round). |

A simulated result that takes 420 s on the slow link now arrives within 60 s if that link is the node's, and within a tenth more if it is the caller's.
A node's pieces of later sections count towards the wait, and nodes that sit out for other troubles are recalled if none could take over.

## One rule for any crawling round

Seeds kept finding rounds that the evidence did not explain: two slow links among five nodes, a rate that copies had inflated, or a usual rate that was itself a crawl.
So behind the quick verdict there is now a rule in which evidence only chooses whom to try without. Each busy flow has a slower end. Once such nodes have held a round up for 30 s,
they sit out if the rest would take three times as long as that wait and mapping their items again. Links that carry over an eighth of 1 Gbit/s are exempt, so that a huge image on a sound network is never gathered on few nodes.

These are simulated, one run each, with 8 items of 1 s, a result of 40 MiB, and flows in 40 batches.

| Slow links | One result takes | Before | Now |
|---|---|---|---|
| 2 of 4 | 1,700 s | Over 700 s | 35 s |
| 3 of 4 | 1,700 s | Over 700 s | 100 s |
| All 4 | 335 s | 337 s | 337 s |
| Both of 2, merged whole | 335 s | 673 s | 403 s |

What failed on the way:

- To multiply the bar by five after each wrong guess ran out of guesses with 3 of 4 slow. It now grows by 12 if the driver's own flow crawled, and otherwise by 2, which also keeps the waste to a share of the wait.
- A right guess left the bar high for a second slow node, so seed 450002470 took 704 s. A quick delivery now resets it: 42 s.
- With all 4 slow, guesses made 337 s into 513 s. None is made once every node crawls to the driver. That needs some chunk to reach the driver within 30 s, and the seeds' three batches do not, so there the price stays.

## Slow relays

In seed 800000284 two of three links crawl, and the sound node fetches the inputs from those two. Every flow is slow, so the broadcast blamed the sound one.
Now a node that has fetched for two minutes, and would need as long again, gets both trees from the driver for 4 s. It keeps them if that is eight times as quick. Only one does so at a time, and after eight vain tries none.
The seed ends after 265 s, where it had passed 900 s. The other nodes keep their sources, since to stop them would slow every caller whose own link is the slow one.

Items' pages have no such rule. With `rebalance=False`, a node whose 32 pages took 13 s each held a job for 431 s.

## The waits before a node sits out

If nothing shows which end of a link is slow, the job guesses after 30 s, where that costs under a third of the wait.

Nodes that still lack the inputs after two minutes each in turn try the caller as their source. Once others have been idle for as long, they sit out until they have the inputs, and their items move. If they outnumber those, the job first waits for as long as the items would take there.

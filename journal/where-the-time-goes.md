# Where the time goes

## The questions

One machine cannot hold 2 GB for each of 300 nodes, or give each a link. So these need separate machines:

1. How far is the main job from its limit, in which phase, and what do the machines do meanwhile?
2. What does it cost with 30 machines lost, and how much does the victim matter?
3. Do living pairs time out when the broadcast's trees are planned again?
4. Does one driver keep up with 1,000 nodes under evictions, for ten iterations?
5. What gives way first with shorter shots and faster links?

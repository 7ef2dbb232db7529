# `persist` of a graph of sets hung

**Found by** an independent model tester, at 52070e0b.

**How it showed.** 49 cells, each with a set of its neighbours, never came back.

**Cause.** The digest reads each member of a set by itself, to leave out their order. So it followed every path through the graph.

**Fix.** It gives up once it has read one member of nested sets 64 times. The value then counts by its stored bytes and gets a second copy, as one that is too deep does.

**Cost.** Such a value takes twice the memory, and may not be repairable if both copies go.

**Test.** `tests/values/test_value_digests.py`.

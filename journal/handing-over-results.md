# Handing a result to a caller on the same machine

## Problem

A loop by hand adds 256 apertures into a 400 MB image in 0.2 s, and has its result at hand. Ours was sealed, sent through four
loopback connections and opened again: 80 to 120 ms on a warm node, after the last add.

## Options

Milliseconds for 400 MB from a memory file into new huge pages, the median of five, on 32 cores that had other load:

| Threads | 1 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| `preadv` | 103 | 32 | 20 | 18 | 22 |
| The same, into pages that exist already | 94 | 27 | 16 | 16 | 19 |
| The same, in slices that ignore the huge pages' edges | 109 | 33 | 24 | 21 | 27 |
| Map, copy and unmap | 116 | 50 | 40 | 41 | 40 |
| The same, each thread dropping its pages | 112 | 36 | 23 | 27 | 32 |
| The same, never unmapped | 96 | 28 | 15 | 14 | 20 |
| `process_vm_readv` | 119 | 30 | 22 | 34 | 31 |

Mapping the node's pages copy-on-write, with no copy, takes no time in the call. But the caller's first pass over the result then
takes 85 ms, and its first write 308 ms against 19. The node could never reuse the range, and a new one costs it 166 ms on 16 threads.
The result would also keep the node's whole file alive, outside any ledger.

## What 874b21c did

`preadv` on up to 12 threads. Leaving a mapping in place is 4 ms quicker, but unmapping it later takes 25 ms, and until then the
caller's resident size is doubled. A root that is stored sparsely is mapped all the same, since its runs are read through `Stripes`.

The node *lends* the piece: it names its file under `/proc`, and keeps the range until the caller says that it has finished. The caller uses
the bytes only if the node answers that, over the authenticated connection. So a node that died, ended the job or reused the range
cannot give wrong bytes. After any failure the socket serves as before, and it alone judges whose fault that was.

From the round's start to the call's return now takes 16 to 25 ms, dense or sparse.

Only a caller that started its nodes asks for a loan. Nodes in network namespaces share `/proc` too, and tests count their bytes on the wire.
A striped round between several local nodes still uses the sockets.

## Decision: the sockets serve everybody

Borrowing was deleted. It took 162 lines and was a seventh way for a result to reach the caller, with failures of its own.
It saved 0.03 to 0.3 s for each 400 MB, only on `Cluster.local`, and never on the clusters that the main job runs on.

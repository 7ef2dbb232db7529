# Blocks named by content

## Problem

An inversion changes its model on every call, often in one region. A cache keyed on the object serves a stale model (joblib does), and one
keyed on the whole model's hash sends 2 GB for a small edit, and only after hashing all of it.

## Options

1. **One blob, with a list of small blocks' hashes.** A node builds the new blob by copying unchanged blocks from the old. That is a 2 GB copy
   and twice the memory for every edit. The list is 32 KB or more for each node, which for small models outweighs the model at 300 nodes. And the
   blob has no name until it has all been hashed.
2. **The driver remembers its last model and sends a difference.** A new process, or another user, gains nothing.
3. **No blobs: 64 to 128 blocks, each cached by its own digest.** Workers map them side by side with `MAP_FIXED`.

We built only the third. Caching, pinning, sharing between jobs and "the old job is not affected" then need no code for edits at all, and two
versions of a model share their unchanged blocks in memory. Names are 2 KB a buffer. They are sent in three instalments as they are computed, so
sending starts after a thirty-second of the hashing; the report's "prepare" phase is under 10 ms for 200 MB.

A descriptor or a mapping for each block would have run into the kernel's limits with a few hundred arrays. So blocks are ranges of one sparse
`memfd`, freed by punching holes, and no descriptor is passed after a worker's birth.

## The price

A contiguous edit of 1% touches at most 4.1% of the model. An edit that is scattered through memory touches more: a cube of 1% in a 3-D model
lies in 22% of its slabs, and sends about that. Blocks of 64 KiB would bring that to about 5%, with option 1's costs. (Both by arithmetic.)

A blocking call does not copy the model, so another thread could change it between hashing and sending, and poison every later job. Nodes
therefore hash each block when it is complete, and the job fails with `InputChanged` if it keeps differing.

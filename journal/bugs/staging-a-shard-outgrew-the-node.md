# Staging a shard outgrew the node

Found by an independent model tester at 90993cce. A node of 1,000 MB took 1,257 MB for shards of 403 MB. A small node beside a large one staged shards that it had no room for.

**Cause.** Zarr holds the sum, its encoded chunks and the joined shard. Only the largest node was checked.

**Fix.** `_libraries/zarr_encoding.py` has Zarr encode the chunks and the index, and they are written one after another. Counting three copies would have refused jobs that the manual allows.
A node that still lacks the room sends its sum to the caller, 16 MiB at a time.

**Test.** `test_staging_takes_one_copy_of_a_shard`, `test_a_node_with_no_room_for_a_shard_sends_its_sums_in_parts`, in `tests/storage/test_every_target.py`.

**Cost.** We now depend on the layout of a shard in Zarr's format. A small node's boxes cross the caller's link.

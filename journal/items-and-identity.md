# What an item is, and when an object is itself

## Iterators

**Problem.** Items are drawn before `fn` runs, but a loop sees each as it is drawn, and segyio refills one buffer. Release 0.1.0 copied
the first items on trial, so refilling that began late, or was of a huge buffer, was refused or missed.

Copying every item is exact, but doubles the memory and copies a shared model once an item. So an item is saved only if reference counts show that
something else can reach it. It goes to a spooled file, memory that recurs unchanged is saved once, and the saved item is used only if the live one
differs at the end.

A large array that had cost half a second of hashing used to be only probed, at 2,048 cells, with a full read now and then. We thought that any real edit would show in
the probe or last until the next full read. One cell that was set for three of 2,000 items did neither, and the answer was wrong at 5 million cells and right at 1,000.
It is now hashed at every item. Past 8 GiB of reading one unchanged object the call is refused, so the limit is a count and not a time.
Two fast paths for tiny arrays and tuples of arrays went too: refilled buffers take about 1.6 s where they took 1.2.

An iterator can also set what `fn` captures. No copy of an item mends that, so it raises `InputChanged`. A million small
lists from a generator take 4.6 s (2.8-4.8), against 1.3 s.

**A generator's records.** The tree needs the number of items, so all are drawn first, and 2 GB of gathers took 2 GB in the caller. Now a record that only our list holds moves to
the file once 256 MiB are held, and is read back for its page. It is weighed two items late, because the generator's own variables still hold the last ones.
Our first version spilled nothing that was inside a dict: the weak references by which we recognise recurring memory counted as holders. Mapping the file back was
rejected, since touched pages count as the caller's again. Records whose library hides their state, such as frames, stay in memory.

## Views that overlap

**Problem.** `w -= w.mean()` on overlapping windows raised `ImpureFunction` while they shared a page. With windows of 800 kB each page had its own copy,
and the sum was silently wrong.

| Option | Why not |
|---|---|
| Refuse any write to such memory | Refuses views of one work buffer, which are harmless. Not built. |
| Stream the pages, and join them only for the audit | A second way to load items, and under `submit` the caller's may have changed. Not built. |
| Send the memory with `fn`, as a large buffer that recurs already was | Chosen. It is then captured state like any other. |

That made every node hold records that only two items use. For a while such memory streamed, and a write started the whole job again with it broadcast.
That hidden rerun is gone. Writable memory that the survey finds in several pages is broadcast if it fits in half a node. Otherwise it streams, and a write is an error.
1.2 GB of records, each used twice on nodes of 1 GB, take 1.9 times as long as when used once.

The audit mapped a run of neighbours, and missed `[(band, record) for band in bands for record in records]`: 427 with a warning, where the loop gives 440.
The driver now looks for an item that shares a record with the first that wrote, and the audit maps those two in both orders.

## Preparing many items

**Problem.** Each page is pickled before the job starts, to find what it mentions, its size and its overlaps. With 120,000 records of ascending
length that was begun again for each halving of the page, and done once more to send it. An object that all items hold was pickled three times to learn that.

| Option | Outcome |
|---|---|
| Pickle pages only when they are asked for | Rejected then, because an item that cannot travel, or an overlap, would show in mid-job. [Now used](starting-a-long-list.md) above 8,192 items. |
| A census through `gc.get_referents`, without pickling | Not built. It covers only plain containers, so the pickling pass would stay beside it. |
| Put tiny arrays inside the stream | Removed. It needed its own search for overlaps, and did nothing above 1 KiB. |
| Place lone arrays all at once in numpy, keep pages that only refer to the caller's memory, and size pages by the largest of nine samples | Chosen: 2 to 3 microseconds a record, once. |

A page costs a node about 2 ms whatever its size, so records go in pages of up to 8 MB. All pages hold as many items, so records of very unequal length still
stream at half the rate of equal ones. A node rounds a page's memory up to a power of two, or it could never use a range again.

A pickle of an item now stops at objects that its neighbour holds too. 5,000 items that hold a dict of 500,000 entries took 3.5 s and take 0.8, against 0.6 for capturing it.

## Memory maps

**Problem.** A 3 GB survey, of which each item reads a trace, was hashed and sent whole, or refused.

| Option | Why not |
|---|---|
| Trust the path, size and time | A stale copy, or a file that was replaced after it was mapped, gives a wrong answer. Not built. |
| Compare digests | Reads the whole file on every node. Not built. |
| Open by path, and run the job again if a worker cannot | Every call on a cluster without a shared disk would fail once. Not built. |
| Ask the nodes first | Chosen. It costs a round trip for each large map. |

The caller finds the file behind its map in `/proc/self/maps`, and checks that the path still leads there. A *stamp* is the inode, size and both times,
with the kernel's boot and device, or with the server of a network's file system. Workers check it when they open the file, and the caller again before it delivers.
The network's case has been tested only against a made-up table of mounts. The server's path is no part of the stamp: with an automounter the first mount of a device is
another user's, and expires. Where times are whole seconds, as on Lustre, the caller waits out the second of the last write. A node that lacks the file sits out,
and is sent the content only once no node that has it is left.

## Libraries' models

Devito, JAX and polars copy their data when they are unpickled. Each has a short reducer that rebuilds the object around shared memory. Devito's caches keep
every `Function` that an `Operator` has seen, so a worker leaked 290 MB a call for a 100 MB model, and with shared memory it had to be replaced after each.
`clear_cache()` does not free them. The worker takes the data from such a `Function` when the job ends.

## Identity

**Problem.** A pickled `object()` sentinel, a plain object as a `Counter`'s key, or `np.nan` as a key comes back as another value. So `a is NO_PICK`
failed, and counts were split between equal-looking keys.

Each such object has a token, its id in the caller, and a result names it by that. This conflicts with the rule that `fn` may refill and return one
object, which needs a copy.

| Option | Fails for |
|---|---|
| Always copy | Sentinels and keys |
| Never copy | One accumulator object that `fn` reuses, or that `op` changes in place |
| Never copy a key. *Lend* an object with only immutable attributes, and copy it from its saved attributes if it then changes. Copy the rest. | An `op` that looks up an object holding an array, by identity |

We chose the third. Only `persistent_id` sees floats, and it costs a call for every object, so a pickle is first searched for NaN's
bytes and made again only if they are there.

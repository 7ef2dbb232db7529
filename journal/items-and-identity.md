# What an item is, and when an object is itself

## Iterators

**Problem.** Items are drawn before `fn` runs, but a loop sees each as it is drawn, and segyio refills one buffer. Release 0.1.0 copied
the first items on trial, so refilling that began late, or was of a huge buffer, was refused or missed.

Copying every item is exact, but doubles the memory and copies a shared model once an item. So an item is saved only if reference counts show that
something else can reach it. It goes to a spooled file, memory that recurs unchanged is saved once, and the saved item is used only if the live one
differs at the end. A large array that has cost half a second of hashing is then only probed; if a later full read disagrees, the call raises.

An iterator can also set what `fn` captures. No copy of an item mends that, so it raises `InputChanged`. A million small
lists from a generator take 4.6 s (2.8-4.8), against 1.3 s.

## Views that overlap

**Problem.** `w -= w.mean()` on overlapping windows raised `ImpureFunction` while they shared a page. With windows of 800 kB each page had its own copy,
and the sum was silently wrong.

| Option | Why not |
|---|---|
| Refuse any write to such memory | Refuses views of one work buffer, which are harmless. Not built. |
| Stream the pages, and join them only for the audit | A second way to load items, and under `submit` the caller's may have changed. Not built. |
| Send the memory with `fn`, as a large buffer that recurs already was | Chosen. It is then captured state like any other. |

Every node must now hold such an array. One of over half a node's memory, which 0.1.0 streamed, still streams, and a write to it is refused. Read-only views and files' maps cannot be edited, so they still stream. On three workers, 100 windows over 200 MB
take 0.18 s against 0.23. The search costs about 3 microseconds a view: packing 300,000 rows of a matrix takes 2.1 s against 1.1.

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

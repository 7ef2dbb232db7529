# Values beside the arrays

## Problem

`{"image": image, "rms": {shot: value}}` has other keys in every partial. So no two had the same signature, workers merged them all, and they crossed
the network whole. A node never unpickles, so it cannot merge such dicts itself.

## Options

| Option | Why not |
|---|---|
| Teach the node dicts, lists and strings | It would still miss sets, Counters and users' classes, and each would be a second definition of `op`. |
| Carry the rest in the header, through the stripes | A header is one frame, and a gathered part would cross a link at every level. |
| Leave room in each partial, to add in place | Any fixed room runs out, and it counts against the memory bound. |

None of those was built. A value is split instead: its large arrays are stored flat under their paths, and the *side* is the value with those arrays left empty.
A node's add lines up its operands' sides behind the arrays, each named by its span. The caller pulls them from the pieces while the stripes flow, and
finishes their tree with the real `op`. So the bits need no argument of their own, and a wrong guess about which arrays to take out costs only time.

- A side is an ordinary stored partial. Where sides are flat and alike, as for `{"image": image, "misfit": 1.5}`, the node sums them, and the caller gets one a piece.
- Every dict with a large array is split, even with nothing beside it. Otherwise one shot's `"warning"` would change a piece's signature.
- Sides that `op` would shrink, such as Counters, must not pile up. Beyond 1 MiB and 1/64 of the arrays a worker merges them. If that saves under a quarter,
  the limit grows to eight times the result, so a part that only grows costs few such merges.
- For a user's function, the proof gets a stand-in for each side that allows anything but a branch, a loop or a meeting with an array.

With 256 partials of 400 MB on 32 workers, a dict with a key for each shot beside the image took 2.4 s, and the image alone 2.2 s.

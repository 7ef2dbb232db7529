# GPUs

Without a way to say that an item needs a GPU, a node of 32 cores and 4 devices ran 32 workers, all on device 0, each with a copy of the model.

## A device belongs to a worker, not to a task

A process cannot give up its CUDA context, or change `CUDA_VISIBLE_DEVICES` once CUDA has started. So a worker gets its devices when it is forked,
and the node counts them as taken until it has exited. The node and its zygote find devices from the variable or from `/dev`, and never load CUDA.

Handing a device over thus costs a new worker, its imports and an upload. Cores change hands after every task, and devices must not.

| Rule | Why |
|---|---|
| A worker serves one call at a time | A caller's 16 submitted jobs would put 16 models on one device. |
| The stages of a checkpointed call count as one | They overlap, so each would end the other's workers. |
| Free devices go first to the call that has fewest | Otherwise the call that gave one up can take it back, and start a worker for nothing. |
| Equal shares are kept, and turns of 30 s are only for a call with none | Two calls on four devices never restart a worker once they have two each. |
| A call with no items left keeps its workers for a second | It is about to end, and its caller's next job can then use them. |
| A worker with no job ends after 30 s | Other programs on the machine need the memory. An inversion's pause between calls is shorter. |
| A worker whose task raised ends | After an illegal address, every CUDA call in that process fails. |

The first version ended whichever worker of the richer job was idle. With halves against whole devices it freed half of each of three devices,
and ran 2.5 of 4 for good. It now keeps to the devices that are nearest to being free.

Devices are shared by call and not by user, unlike cores. That was the simpler rule, and a user with many jobs gets more.
Local nodes divide the devices through a variable of their own, so a job that asks for none still sees them all.

The simulator plays about a quarter of its seeds a second time with these options, and checks each device's load. One of the first 800 found that a job failed at once when its
only GPU nodes were restarting and a node without one was up. Nodes that sit a job out no longer count as left, which also holds for those that are too small.

## Values stay on the device for `op`

We could have downloaded each of `fn`'s values, and had all sums made by nodes. But `op` and `initial` may be the library's, and the result would have another type
than the loop's. So an array is pickled through main memory, and loads onto the GPU of whoever reads it. Only a caller may lack one: in a worker
that would make the bits follow the node.

Nodes add finite torch tensors, whose sums are IEEE's. They may not add CuPy's, because it compiles with `-ftz=true`, and a wavefield is full of subnormal numbers: the bits would
depend on who made which merge. JAX's are left to workers too. One gap is known: if torch's sums overflow in both directions and then meet, the NaN's bits can follow the schedule.

## The check of `fn`

After each task a worker looks for changes to what `fn` captures. For an array on a GPU that meant a download and a hash of the whole model, once a shot.
It now takes a weighted sum on the device. torch's version counter would be free, but misses writes through `.data` and by the user's kernels.
JAX's arrays never change, so their identity does.

A worker collected cycles only when its heap had grown, which a model on the device does not make it do. One with GPUs now collects after every job.

## A broken device

`on_error` catches an exception inside the task, so "a worker whose task raised ends" did not apply. With a stand-in for CuPy, one illegal access among 200 items left 5 counted, and none of the next job's 200.
Matching the errors' texts would be a guess, and ending the worker at every exception would cost an upload for each bad item. So the worker asks the device, and exits if that fails: 199 and 200 now count.
It asks CUDA's driver, through which torch, JAX, numba and a user's own library all go, and only about contexts that exist. CuPy is also tried with a download of one number, which is all that a stand-in can answer.
To wait after every item names the item whose kernel failed late, and makes side streams safe to download from. It gives up the overlap of one item's kernels with the next one's Python.

## Views

Each captured array was downloaded by itself, so `interior = field[2:-2]` lost its tie to `field`, and a sum of 3600 came out as 0. A view also lost its strides, which can change a sum's bits.
Refusing overlaps would have ended programs that only read both. So a captured array travels as its allocation, once, with an offset and strides. Items and results do not, or each page of slices would carry the whole.

## What is not shown

No real GPU was to be had, so nothing above is measured on one, and the 30 s is an estimate. CuPy 14.3 was read and imported without a driver, which showed its flag and the error that a caller with no GPU gets.
Its rows of `tests/usercode/test_gpu_arrays.py` pass against a stand-in over numpy, but for the one that looks for CUDA's library. The branches for a CUDA tensor have not run.

One card would still not show that workers on several devices keep apart, how CUDA's numbering matches a real cgroup's or MIG's, whether two models of GPU
give the same bits, or what the downloads of several devices cost on one bus.

## What 100,000 seeds found

A job is refused if every node with enough GPUs had died before its `Cluster` connected, or over a minute ago. One that is only silent is waited for.
One hang came up in a replay with GPUs, though its cause needs none: a node's add had stalled, and the others were all marked as failing and had run out of
items with which to clear themselves. They now get a clean record when a stalled node cannot otherwise be spared.

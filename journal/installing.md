# One abi3 wheel, and a build without C where nodes cannot run

**Problem.** Without a compiler the README's command failed with 257 lines, and a wheel fitted one Python. On macOS and Windows
the package failed inside `ctypes` or the compiler. It declared `psutil`, which it never imports, and `pillow`, for the demo alone.

## The limited API

The module needed little: five macros became calls, `PyMem_RawMalloc` became `malloc`, and a ufunc is known by numpy's own type
and not by `tp_name`. All the loops are outside Python's API. Old and new were loaded in one process and timed in turn, 15 times,
on a busy machine. These are the best times, in microseconds of processor time. Every output had the same bits.

| Call | Before | Limited API | The wheel (another GCC) |
|---|---|---|---|
| `fold`, 4 x 32 MB | 6,243 | 6,634 | 6,335 |
| `fold`, 4 x 8 elements | 1.61 | 1.52 | 1.57 |
| `normalize`, 32 MB | 8,327 | 8,214 | 8,254 |
| `pack`, 4 MB | 1,225 | 1,217 | 1,154 |
| `unpack`, 4 MB | 1,030 | 1,020 | 1,144 |
| `describe`, 100,000 arrays | 1,137 | 1,513 | 1,457 |

Only `describe` differed by more than the noise: its two look-ups for each array had become calls. It now makes one, which leaves it a tenth to a fifth slower, or about 3 ns an array.

Python prefers `kernels.cpython-311-*.so` to `kernels.abi3.so`. So after an upgrade in a clone the old module would hide the new one, and one left
in `build/` would be packed into the wheel. The build removes both.

We first tagged every wheel `cp311`, whichever Python built it. That was wrong. Python 3.15 names the module so that 3.11 does not find it. With the name
forced, `abi3audit` passed and the demo failed on 3.11: newer headers ignore `PY_SSIZE_T_CLEAN`, which 3.11 needs. A wheel now has the tag of the Python that built it.

The first check for a compiler left the failure at 341 lines, since setuptools names each Python file that it copies before it compiles.
With the C first it is 14. The sentence is the build's last line, and pip adds five of its own after it.

## What was run

There were no containers, so cibuildwheel itself only read its configuration. Both wheels were built from the source archive with conda-forge's
compilers against glibc 2.28, and passed `auditwheel repair` and `abi3audit --strict`.

| Case | Result |
|---|---|
| The x86-64 wheel, Python 3.11.2 and 3.15.1, not root, nothing on `$PATH` | The demo gives the serial bits. |
| A git URL, not root | The same |
| The aarch64 wheel under qemu-user, on glibc 2.28 | The same, and 436 tests of values and the codec pass. QEMU does not show Arm's speed or its weaker order of memory. |
| Every dependency at its lower bound, with numpy 1.26.0 | 2,315 tests pass. Two fail for other causes: one also with the newest versions, and one only with that choice of folders. |
| Windows Python 3.11 under Wine 8, with blake3 0.4.1, since the current one does not load there | It installs with no compiler, and `serial_map_reduce` gives Linux's bits. |
| macOS, musl, an old glibc, big-endian | Only imitated, in `tests/test_platforms.py` |

No real Mac, Windows or Arm machine was used. Wine was worth its minutes: our imitation of Windows passed, and the real
interpreter failed at once, because it has no `sys.abiflags`.

## Other systems

`_system/platform` decides once, for `setup.py` and for the package. The serial call needs two native functions, both for `Window`, and
`_native/kernels.py` has them in numpy. Python imports that file only when there is no compiled module. On Linux it raises, so a broken build is never just slow.

| Choice | Why |
|---|---|
| The refusal comes at the call, and not at the import | A script that has `from treefold import map_reduce, serial_map_reduce`, or `Cluster` in an annotation, has to load on a laptop. |
| The floating-point state is left alone there | Each C library names the default state in its own way, and we could test none of them. No cluster's bits have to be matched there. |
| Processors are refused by word size and byte order, and not by a list | The codec and the addresses need only those two, and a list would refuse POWER and RISC-V for no known cause. |
| The demo writes its PNG with zlib, in seven lines | With a `demo` extra, a plain install could no longer run it. The picture lost its titles, which the demo now prints. |

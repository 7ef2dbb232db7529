# A first call read each inherited method again

**How it showed.** The first call of `python -m benchmarks.devito_iterations prebuilt --workers 4 --shots 4` took 11.3 s, and 4.2 s at e7ff702b.

**Cause.** To find the fields that a library's pickle loses, the caller reads the bytecode of each class's methods. It did so anew for every base of every class, and Devito's inherit hundreds of methods from SymPy: 8,240 readings for one solver.

**Fix.** The result is kept for each code object. Packing that solver for the first time took 7.6 s of processor time before, and 2.2 s after, in one run each on a machine with a load of 100. A second time takes 0.13 s in both.
The benchmark itself was not timed again.

**Left.** One reading of each method, a look-up of each name that they mention, and the search for patches in libraries.

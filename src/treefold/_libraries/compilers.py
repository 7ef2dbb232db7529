"""The modules that start programs only to compile code or to ask about the machine, whoever they run for."""

_STARTERS = (
    *("ctypes.util", "platform", "uuid"),
    *("cffi", "codepy", "cpuinfo", "cupy", "Cython", "devito", "numba", "pytensor", "pytools", "triton"),
    *("joblib.externals.loky.backend.context", "torch._inductor", "torch.utils.cpp_extension"),
)


def only_compiles(module: str) -> bool:
    return any(f"{module}.".startswith(f"{each}.") for each in _STARTERS)

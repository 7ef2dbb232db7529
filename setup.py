"""The native module needs numpy's headers, which pyproject.toml cannot name."""

from glob import glob

import numpy
from setuptools import Extension, setup

kernels = Extension(
    "treefold._native.kernels",
    sources=sorted(glob("src/treefold/_native/*.c")),
    depends=sorted(glob("src/treefold/_native/*.h")),
    include_dirs=[numpy.get_include()],
    extra_compile_args=["-O3", "-fvisibility=hidden"],
)
setup(ext_modules=[kernels])

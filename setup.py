"""The native module needs numpy's headers, which pyproject.toml cannot name."""

import runpy
import shutil
import sys
import sysconfig
from glob import glob
from pathlib import Path

import numpy
from setuptools import Extension, setup
from setuptools.command.build import build
from setuptools.command.build_ext import build_ext

# A build serves this Python and every later one. A free-threaded one has no limited API, and gets a build of its own.
IS_ABI3 = not sysconfig.get_config_var("Py_GIL_DISABLED")


class Build(build):
    def get_sub_commands(self):
        """The C comes first, or a failure would follow a line for each Python file."""
        return sorted(super().get_sub_commands(), key=lambda name: name != "build_ext")


class BuildKernels(build_ext):
    def build_extensions(self):
        if not shutil.which(compiler := self.compiler.compiler_so[0]):
            sys.exit(f"treefold needs a C compiler to build, and there is no {compiler}: install gcc, or use a wheel")
        if not any(Path(folder, "Python.h").exists() for folder in self.include_dirs):
            sys.exit("treefold needs Python's headers to build: install python3-dev or python3-devel, or use a wheel")
        super().build_extensions()

    def run(self):
        super().run()
        # Python prefers a module that was built for its own version, so an old one would hide this one.
        for folder in [self.build_lib, *["src"] * bool(self.inplace)] if IS_ABI3 else []:
            for stale in Path(folder, "treefold/_native").glob("kernels.cpython-*.so"):
                stale.unlink()


LOOPBACK = "src/treefold/_native/loopback.c"
loopback = Extension("treefold._native.loopback", sources=[LOOPBACK], py_limited_api=IS_ABI3)
kernels = Extension(
    "treefold._native.kernels",
    sources=sorted({*glob("src/treefold/_native/*.c")} - {LOOPBACK}),
    depends=sorted(glob("src/treefold/_native/*.h")),
    include_dirs=[numpy.get_include()],
    define_macros=[("Py_LIMITED_API", "0x030B0000")] if IS_ABI3 else [],
    py_limited_api=IS_ABI3,
    libraries=["m"],
    # A call from outside the limited API would otherwise be only a warning.
    extra_compile_args=["-O3", "-fvisibility=hidden", "-Werror=implicit-function-declaration"],
)
if runpy.run_path("src/treefold/_system/platform.py")["IS_SUPPORTED"]:
    # Not cp311 on a newer Python, whose headers make calls that fail on an older one.
    options = {"bdist_wheel": {"py_limited_api": f"cp3{sys.version_info.minor}"}} if IS_ABI3 else {}
    setup(ext_modules=[kernels, loopback], cmdclass={"build": Build, "build_ext": BuildKernels}, options=options)
else:
    setup()

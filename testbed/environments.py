"""Further virtual environments, made in milliseconds: each has this one's packages behind its own."""

import os
import shutil
import site
import sysconfig
import venv
from pathlib import Path


class Environment:
    def __init__(self, folder, **versions):
        """Each keyword installs a module of that name, whose `BUILD` is its version."""
        venv.create(folder, symlinks=True)
        self.folder, self.python = folder, str(folder / "bin/python")
        self.site = Path(sysconfig.get_path("purelib", "venv", {"base": folder}))
        (self.site / "others.pth").write_text(f"import site; [*map(site.addsitedir, {site.getsitepackages()!r})]\n")
        for name, version in versions.items():
            self.install(name, version)

    def install(self, name, version):
        """Of numpy and treefold, only the record changes."""
        before = self.site.stat().st_mtime_ns
        for old in self.site.glob(f"{name}-*"):
            shutil.rmtree(old)
        (info := self.site / f"{name}-{version}.dist-info").mkdir()
        (info / "METADATA").write_text(f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n")
        if name not in ("numpy", "treefold"):
            (self.site / f"{name}.py").write_text(f"BUILD = {version}")
            (info / "RECORD").write_text(f"{name}.py,,\n")
            shutil.rmtree(self.site / "__pycache__", ignore_errors=True)
        os.utime(self.site, ns=(before + 10**9,) * 2)  # The file system's clock may not have moved.

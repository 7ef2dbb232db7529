"""Two nodes have other builds of a plug-in, and both take part. In the control the solver does not unload it."""

import subprocess
import sys

from _sites_rig import CONTROL, HERE, mixes_builds, write

SOLVER = f"""
#include <dlfcn.h>
#include <stdio.h>
int main() {{
    void *kernel = dlopen("{HERE}/opt/kernel.so", RTLD_NOW);
    printf("%d", *(int *)dlsym(kernel, "version"));
    return {"0" if CONTROL else "dlclose(kernel)"};
}}
"""
for version, folder in enumerate(["opt", "other"], 1):
    source = write(f"{folder}/kernel.c", f"int version = {version};")
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", f"{folder}/kernel.so"], check=True)
subprocess.run(["cc", write("solver.c", SOLVER), "-o", "solver"], check=True)
sys.exit(mixes_builds(f"{HERE}/solver"))

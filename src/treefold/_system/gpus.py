"""The GPUs that this process was given. Nothing here loads CUDA, since a process that has cannot fork."""

import glob
import itertools
import os
import re
import subprocess

VISIBLE_GPUS = "CUDA_VISIBLE_DEVICES"
NODES_GPUS = "TREEFOLD_NODE_GPUS"
"""Nodes that share a machine hand out only these. A job that asks for none still sees them all."""
GPU = "GPU"
"""What a node's kind calls its devices, beside the libraries that choose their own instructions."""
ASK_S = 20.0
_NAME = re.compile(r"\d+|(GPU|MIG)-\S+", re.ASCII)


def visible_gpus() -> list[str]:
    """Their names, as `CUDA_VISIBLE_DEVICES` takes them."""
    if (listed := os.environ.get(NODES_GPUS, os.environ.get(VISIBLE_GPUS))) is not None:
        # CUDA stops at the first entry that names no device, such as -1 or Slurm's NoDevFiles.
        return list(dict.fromkeys(itertools.takewhile(_NAME.fullmatch, map(str.strip, listed.split(",")))))
    # CUDA numbers from 0 those that a container or a cgroup leaves it, whatever their files are called.
    usable = [path for path in glob.glob("/dev/nvidia[0-9]*") if os.access(path, os.R_OK | os.W_OK)]
    return [str(number) for number in range(len(usable))]


def gpu_models() -> str:
    """All of the machine's, since nvidia-smi may number them in another order than CUDA does."""
    command = ["nvidia-smi", "--query-gpu=name", "--format=csv,noheader"]
    try:
        done = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, timeout=ASK_S, check=True)
    except (OSError, subprocess.SubprocessError):
        return "unknown"
    return " + ".join(sorted({*done.stdout.decode(errors="replace").replace(",", "").splitlines()})) or "unknown"

"""What the scripts beside it share: a scratch folder, a small cluster, and the verdict."""

import atexit
import os
import sys
import tempfile

import treefold

CONTROL = "--control" in sys.argv


def enter_scratch_folder():
    folder = tempfile.TemporaryDirectory(dir=".")
    path = os.path.abspath(folder.name)
    atexit.register(lambda before=os.getcwd(): (os.chdir(before), folder.cleanup()))  # noqa: B008
    os.chdir(path)
    sys.path.insert(0, path)


def cluster(nodes=1, workers=2):
    return treefold.Cluster.local(nodes=nodes, workers=workers, memory="3GB")


def answer_or_refusal(cluster, fn, op, items, **options):
    try:
        return cluster.map_reduce(fn, op, items, timeout=150, **options)
    except (treefold.JobTimeout, treefold.WorkerCrashed, treefold.RemoteError, treefold.NoNodesLeft):
        raise
    except treefold.JobError as error:
        print("refused:", type(error).__name__, " ".join(str(error).split())[:300])
        return error


def finish(is_right, got):
    print(got)
    sys.exit(0 if is_right else 1)

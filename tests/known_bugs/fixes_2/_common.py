"""What the scripts beside this one share: a user's module in a fresh folder, nodes, and a verdict."""

import atexit
import contextlib
import importlib
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import textwrap
from pathlib import Path

CONTROL = "--control" in sys.argv
FOLDER = tempfile.mkdtemp(dir=os.getcwd())
atexit.register(shutil.rmtree, FOLDER, ignore_errors=True)
os.chdir(FOLDER)
sys.path.insert(0, FOLDER)
os.environ["TREEFOLD_KEY"] = secrets.token_hex(32)


def module(name, text):
    Path(f"{name}.py").write_text(textwrap.dedent(text))
    importlib.invalidate_caches()
    return importlib.import_module(name)


def expect(call, expected):
    try:
        got = call()
    except Exception as error:
        got = f"{type(error).__name__}: {error}"
    print(f"{'OK' if got == expected else 'FAILED'}: got {got}; expected {expected}")
    sys.exit(got != expected)


@contextlib.contextmanager
def node(*, copy=None, env=None):
    """Its address. With `copy`, it sees that folder in the place of the working folder."""
    command = [sys.executable, "-m", "treefold", "node", "--listen", "127.0.0.1:0", "--workers", "2", "--memory", "1GB"]
    if copy:
        command = ["unshare", "-rm", "sh", "-c", f'mount --bind {copy} {FOLDER} && exec "$@"', "sh", *command]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, env=env, cwd="/")
    try:
        yield process.stdout.readline().split()[-1]
    finally:
        process.send_signal(signal.SIGINT)
        try:
            process.wait(15)
        except subprocess.TimeoutExpired:
            process.kill()

"""What the scripts beside this one share: nodes as separate processes, small wheels, and a verdict."""

import base64
import contextlib
import hashlib
import os
import secrets
import signal
import subprocess
import sys
import sysconfig
import tempfile
import time
import zipfile
from pathlib import Path

CONTROL = "--control" in sys.argv
TREEFOLD = [sys.executable, "-m", "treefold"]
RUN = [*TREEFOLD, "run", "--nodes", "1", "--workers", "2", "--memory", "1GB"]


def verdict(is_right, got, expected):
    print(f"{'OK' if is_right else 'FAILED'}: got {got}; expected {expected}")
    sys.exit(0 if is_right else 1)


@contextlib.contextmanager
def workspace():
    """A fresh folder to work in, and a new cluster key."""
    for name in [name for name in os.environ if name.startswith("TREEFOLD_")]:
        del os.environ[name]
    os.environ["TREEFOLD_KEY"] = secrets.token_hex(32)
    before = os.getcwd()
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        try:
            yield Path(folder)
        finally:
            os.chdir(before)


def wait_for(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.02)
    return value


def is_alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


@contextlib.contextmanager
def node(*options, python=sys.executable, listen="127.0.0.1:0", workers=2, **popen):
    """`treefold node`. The process has an `address`."""
    command = [python, "-m", "treefold", "node", "--listen", listen, "--workers", str(workers), "--memory", "1GB"]
    popen = {"stderr": subprocess.DEVNULL, **popen}
    process = subprocess.Popen([*command, *options], stdout=subprocess.PIPE, text=True, **popen)
    try:
        process.address = process.stdout.readline().split()[-1]
        yield process
    finally:
        process.send_signal(signal.SIGCONT)
        process.send_signal(signal.SIGINT)
        try:
            process.wait(15)
        except subprocess.TimeoutExpired:
            process.kill()


def environment(folder):
    """A virtual environment of its own that also sees this one's packages. Returns its Python."""
    subprocess.run([sys.executable, "-m", "venv", "--without-pip", folder], check=True)
    site = next(Path(folder).glob("lib/python*/site-packages"))
    (site / "outer.pth").write_text(sysconfig.get_path("purelib") + "\n")
    return str(Path(folder).absolute() / "bin" / "python")


def pip_install(python, name, version, source):
    """Builds a wheel with one module, and installs it with pip."""
    info = f"{name}-{version}.dist-info"
    files = {
        f"{name}.py": source,
        f"{info}/METADATA": f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n",
        f"{info}/WHEEL": "Wheel-Version: 1.0\nGenerator: hand\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
    }
    rows = []
    for path, text in files.items():
        digest = base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).rstrip(b"=").decode()
        rows.append(f"{path},sha256={digest},{len(text)}")
    files[f"{info}/RECORD"] = "\n".join([*rows, f"{info}/RECORD,,"]) + "\n"
    with tempfile.TemporaryDirectory() as folder:
        with zipfile.ZipFile(f"{folder}/{name}-{version}-py3-none-any.whl", "w") as wheel:
            for path, text in files.items():
                wheel.writestr(path, text)
        pip = [python, "-m", "pip", "install", "-q", "--disable-pip-version-check", "--no-index", "-f", folder]
        subprocess.run([*pip, f"{name}=={version}"], check=True, capture_output=True)


def install(folder, name, version, source):
    """What `pip install --target FOLDER` leaves of a wheel with one module. Returns variables that find it."""
    info = Path(folder, f"{name}-{version}.dist-info")
    info.mkdir(parents=True)
    Path(folder, f"{name}.py").write_text(source)
    (info / "METADATA").write_text(f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n")
    (info / "INSTALLER").write_text("pip\n")
    digest = base64.urlsafe_b64encode(hashlib.sha256(source.encode()).digest()).rstrip(b"=").decode()
    (info / "RECORD").write_text(f"{name}.py,sha256={digest},{len(source)}\n{info.name}/RECORD,,\n")
    paths = [os.path.abspath(folder), *filter(None, [os.environ.get("PYTHONPATH")])]
    return {**os.environ, "PYTHONPATH": os.pathsep.join(paths)}

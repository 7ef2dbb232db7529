"""Expected: after a power cut, a restart gives the right sum of the items' outputs, or an error that names one.

Each shot writes its trace into its place in one volume, and closes the file. A second call then runs, and the power
is cut in the middle of that. After the reboot the script runs again, and adds up the volume. In a second trial each
shot has a file of its own, to which it gives its length before it fills it.

The disk is ext4 with its default options. In the control the caller is killed at the same moment, and the disk is
unmounted cleanly. It needs root and a loop device.
"""

import subprocess

from _saves_rig import CONTROL, Disk, Run, folder, in_a_mount_namespace, run, verdict, write

in_a_mount_namespace()

PROGRAM = """
SHOTS, SAMPLES = 32, 10_000

def into_the_volume(shot):
    with open("volume.bin", "r+b") as file:
        file.seek(shot * SAMPLES * 8)
        file.write(np.full(SAMPLES, shot + 1.0).tobytes())
    return {"volume.bin"}

def into_its_own_file(shot):
    with open(path := f"out/{shot}.bin", "wb") as file:
        file.truncate(SAMPLES * 8)
        file.write(np.full(SAMPLES, shot + 1.0).tobytes())
    return {path}

def next_step(shot):
    time.sleep(0.15)
    return shot

os.makedirs("out", exist_ok=True)
with treefold.Cluster.local(nodes=1, workers=2, memory="1GB") as cluster:
    paths = cluster.map_reduce(globals()[sys.argv[1]], operator.or_, range(SHOTS), checkpoint="saved")
    tell(resumed=cluster.last_report.items_resumed)
    cluster.map_reduce(next_step, operator.add, range(64), checkpoint="saved", progress=watch)
tell(value=sum(float(np.fromfile(path).sum()) for path in paths) / SAMPLES)
"""

complaints = []
for how in ("into_the_volume", "into_its_own_file"):
    with folder() as place:
        disk = Disk(place, 100)
        with disk:
            write(job := disk.path / "job.py", PROGRAM)
            (disk.path / "volume.bin").write_bytes(bytes(32 * 10_000 * 8))
            subprocess.run(["sync", "-f", job], check=True)
            (first := Run(job, how)).until(lambda now: now.saved)
            if not CONTROL:
                disk.cut_the_power()
            first.kill()
        with disk:
            again = run(job, how)
    print(f"{how}: resumed {again.resumed} items, and got {again.error or again.value}")
    if again.value != 528 and (CONTROL or ".bin" not in (again.error or "")):
        complaints.append(f"{how}: resumed {again.resumed} items and got {again.error or again.value}, expected 528.0")
verdict(complaints, "the outputs of saved items were whole, or the restart was refused")

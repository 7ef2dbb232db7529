import sys, os, random, time, collections, psutil, numpy as np
from pathlib import Path
from benchmarks.broadcast import prepare, change, kept, functools, operator
from benchmarks.systems import fresh_site
from testbed.cluster import BedCluster
MBS = int(os.environ.get("MBS", 2000))
def call(cluster):
    m = kept()["model"].arrays[0]
    m.ravel().view(np.uint32)[:: 1 << 5] += 1 if 0 else 0
    t = time.monotonic()
    return cluster.map_reduce(functools.partial(lambda m, i: time.monotonic(), m), max, range(4), rebalance=False) - t, cluster.last_report.phases_s["broadcast"]
def roll():
    m = kept()["model"].arrays[0].ravel().view(np.uint32); m[::1 << 15] += 1; m[-8:] += 1; m[len(m) - (1 << (len(m) // 2).bit_length() - 1) - 8] += 1
variants = sys.argv[1:]; random.shuffle(variants); out = {}
for v in variants:
    with fresh_site(5, 10000) as site:
        site.env |= {"W": v, "DIAG": str(site.scratch / "diag"), "PYTHONPATH": f"{Path(__file__).parent}/hook:{os.getcwd()}"}
        if "malloc" in v: site.env |= {"MALLOC_MMAP_THRESHOLD_": str(32 << 20), "MALLOC_TRIM_THRESHOLD_": str(1 << 30), "MALLOC_TOP_PAD_": str(64 << 20)}
        nodes = BedCluster(site.bed, site.scratch, workers=2, memory="17GB" if MBS > 1000 else "3GB", env=site.env)
        nodes.driver.run(prepare, "smooth", "c", MBS * 10**6)
        ps = [psutil.Process(p.pid) for p in (nodes.driver.process, *nodes.processes.values())]
        ts = []
        for k in range(4):
            nodes.driver.run(roll); time.sleep(1)
            if k == 2 and "diag" in v: (site.scratch / "diag").write_text("")
            b = np.array([p.cpu_times()[:2] for p in ps]); ts.append(nodes.run(call)[1]); a = np.array([p.cpu_times()[:2] for p in ps]) - b
            if k == 2:
                cpu = a
                if "diag" in v:
                    time.sleep(0.5); d = collections.defaultdict(lambda: collections.defaultdict(lambda: np.zeros(3)))
                    for h, n, w, c in map(str.split, (site.scratch / "diag").read_text().splitlines()): d[n][h] += (1, float(w), float(c))
                    for n in sorted(d): print(n, *(f"{h[4:]}:{x[0]:.0f}/{x[1]:.2f}/{x[2]:.2f}" for h, x in sorted(d[n].items())))
        out[v] = " ".join(f"{t:.2f}" for t in ts) + " | %.1f+%.1f %.1f+%.1f" % (*cpu[0], *cpu[1:].mean(0))
for v in sorted(out): print(v, out[v])

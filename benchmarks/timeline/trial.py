"""The smooth broadcast of a whole inversion, with switches in a shuffled order on one cluster."""
import random, sys, time
import psutil
from benchmarks.timeline.__main__ import *
from treefold._switches import NAMES
nodes, size = int(sys.argv[1]), int(sys.argv[2])
variants = sys.argv[3:]
random.shuffle(variants)
with fresh_site(nodes + 1, 10000) as site:
    log = site.scratch / "timeline"
    (switches := site.scratch / "timeline.switches").write_bytes(bytes(64))
    site.env |= {"TIMELINE": str(log), "PYTHONPATH": str(Path(__file__).parent / "hook")}
    job = Job(size * MB, 4 * MB, 2 * nodes, 0.05, False, str(site.scratch / "maps"), "smooth")
    setup = Setup(site, "add", nodes, 2, job)
    bench = Bench(setup, on_treefold.start_nodes(setup, "17GB").driver)
    for variant in ["first", "second", *variants]:
        with open(switches, "r+b") as file:
            file.write(bytes(name in variant.split("+") for name in NAMES))
        log.write_text("")
        cpu = []
        bench.run(job=job, watch=lambda _: cpu.append(psutil.cpu_times()) if len(cpu) < 1 or random.random() < 0.1 else None)
        marks = read_marks(log)
        took, t0 = steps(marks), marks["call"][0].began
        def fifths(ends):
            ends = sorted(ends)
            return "/".join(f"{1e3 * (ends[int((len(ends) - 1) * k)] - t0):.0f}" for k in (0, 0.1, 0.25, 0.5, 0.75, 1))
        line = f"{variant} {1e3 * sum(took[k] for k in ('ask', 'send', 'drain', 'hash')):.0f}"
        if variant in ("first", "base") or "+" in variant:
            line += " sent " + fifths(m.ended for m in marks["send"])
            host = max(marks["chunk"], key=lambda m: m.ended).host
            line += " last " + fifths(m.ended for m in marks["chunk"] if m.host == host)
            line += f" cpu {cpu[-1].user - cpu[0].user:.1f}+{cpu[-1].system + cpu[-1].softirq - cpu[0].system - cpu[0].softirq:.1f}"
        print(line, flush=True)

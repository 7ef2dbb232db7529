import functools, importlib.machinery, os, sys, time, threading
W = set(os.environ.get("W", "").split("+"))
E_ = "treefold._engine."
SET = {
 "c4": {"treefold._driver.chunking": {"LARGE_CHUNK_BYTES": 1 << 40}},
 "nostock": {E_+"node.block_store": {"LEAST_EXPECTED_BYTES": 1 << 50}},
 "s64": {E_+"node.pages_ahead": {"STRETCH_BYTES": 64 << 20}},
 "enc": {E_+"wire.chunks": {"ENCODED_AHEAD": 6}, "treefold._driver.session": {"MOST_ENCODERS": 12}},
 "unsent": {E_+"wire.channel": {"UNSENT_BYTES": 2 << 20}},
 "pages": {E_+"node.pages_ahead": {"THREADS": 4, "PACE": 4}},
 "win": {E_+"wire.window": {"ASSUMED_RATE": 62.5e6, "SLACK_S": 0.06}},
 "lanes": {E_+"core.blocks": {"lane_count": lambda *a: 2}},
 "relay": {E_+"node.relayed": {"ROOM_FRAMES": 64}},
 "names": {"treefold._driver.naming": {"INSTALMENTS": (1/32, 1/16, 1/8, 3/16, 1/4, 3/8, 1/2, 3/4)}},
 "wake": {E_+"wire.channel": {"WAKE_BYTES": 256 << 10}},
}
MARKS = {E_+"wire.codec": ["Encoder.encode", "decode"], E_+"wire.channel": ["Channel.send", "Channel.read_body"], E_+"wire.frames": ["Cipher.seal"],
 E_+"node.pages_ahead": ["Stretch.use", "Stretch.make"], E_+"core.blocks": ["digest"], E_+"node.broadcast": ["Broadcast._wait_for", "Broadcast._read", "Broadcast._arrived"]} if "diag" in W else {}
rows = []
def flush():
    while True:
        time.sleep(0.25)
        n = len(rows); some = rows[:n]; del rows[:n]
        with open(os.environ["DIAG"], "a") as f: f.write("".join(f"{os.uname().nodename} {a} {b} {c}\n" for a, b, c in some))
started = []
def logged(f, name):
    @functools.wraps(f)
    def g(*a, **k):
        t, c = time.monotonic(), time.thread_time()
        try: return f(*a, **k)
        finally:
            rows.append((name, time.monotonic() - t, time.thread_time() - c))
            if not started and name == "seal": started.append(1); threading.Thread(target=flush, daemon=True).start()
    return g
class Finder:
    @staticmethod
    def find_spec(name, path, target=None):
        sets = {k: v for w in W for k, v in SET.get(w, {}).get(name, {}).items()}
        if not sets and name not in MARKS: return None
        spec = importlib.machinery.PathFinder.find_spec(name, path)
        execute = spec.loader.exec_module
        def exec_module(m):
            execute(m); vars(m).update(sets)
            for place in MARKS.get(name, ()):
                *o, a = place.split("."); o = functools.reduce(getattr, o, m); setattr(o, a, logged(getattr(o, a), a))
        spec.loader.exec_module = exec_module
        return spec
sys.meta_path.insert(0, Finder)
if "gil" in W: sys.setswitchinterval(0.0005)

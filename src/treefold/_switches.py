import mmap, os
NAMES = "unsent ahead lanes names window nohash bigrelay".split()
try:
    _map = mmap.mmap(os.open(os.environ["TIMELINE"] + ".switches", os.O_RDWR), 64)
except (KeyError, OSError):
    _map = bytes(64)
def on(name):
    return _map[NAMES.index(name)]

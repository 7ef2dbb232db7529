"""Holds items inside `fn` until the test lets them go, so that no test depends on how long they take."""

import time


class Gates:
    def __init__(self, folder):
        self._folder = folder / "gates"
        self._folder.mkdir(parents=True, exist_ok=True)

    def enter(self, item):
        (self._folder / f"arrived {item}").touch()
        while True:
            time.sleep(0.06)  # at least once: a node would hand out quicker items several at a time
            if (self._folder / "open").exists() or (self._folder / f"open {item}").exists():
                return item

    def arrived(self):
        return {int(path.name.split()[1]) for path in self._folder.glob("arrived *")}

    def open(self, items):
        for item in items:
            (self._folder / f"open {item}").touch()

    def open_all(self):
        (self._folder / "open").touch()

"""toolz pickles a curried function by its name, which a worker's script lacks."""

from typing import Any


def reduce_curry(curried: Any) -> Any:
    if getattr(curried.func, "__module__", None) != "__main__":
        return NotImplemented
    held = {name: each for name, each in vars(curried).items() if name != "_sigspec"} | {"_sigspec": None}
    return object.__new__, (type(curried),), held

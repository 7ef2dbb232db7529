"""Notes which loops of numba's ufuncs a worker's items use. See `_shipping/pack/loop_orders`."""

import pickle
from typing import Any

from treefold._shipping.pack.loop_orders import LoopOrder, may_serve


class LoopLog:
    def __init__(self) -> None:
        self._orders: dict[object, LoopOrder] = {}
        self._told: set[LoopOrder] = set()

    def add(self, name: object, ufunc: Any, had: int, arguments: str, item: int) -> None:
        """As the `loop_listeners` are told. Outside `fn`, `item` is -1."""
        known = self._orders.get(name) or LoopOrder(ufunc.__name__, name, (), (), False)
        loops = tuple(each.partition("->")[0] for each in ufunc.types)
        firsts = dict.fromkeys(loops[:had], -1) | dict(zip(known.loops, known.first_items, strict=True))
        is_exact = item >= 0 and arguments == next((each for each in loops if may_serve(each, arguments)), None)
        if is_exact:
            firsts[arguments] = min(firsts.get(arguments, item), item)
        first_items = tuple(firsts.get(each, -1) for each in loops)
        self._orders[name] = LoopOrder(known.name, name, loops, first_items, known.may_have_cast or not is_exact)

    def take_news(self) -> tuple[bytes, ...]:
        news = {*self._orders.values()} - self._told
        self._told |= news
        return tuple(map(pickle.dumps, news))

"""fn may return what the script has made picklable with `copyreg.pickle`, as it may capture it.

With --control fn only captures one.
"""

import copyreg
import struct

from _common import CONTROL, attempt, finish, loop

copyreg.pickle(struct.Struct, lambda layout: (struct.Struct, (layout.format,)))
HEADER = struct.Struct(">2i")


def layout_of(shot):
    layout = struct.Struct(f"{HEADER.format}{shot}f")
    return [layout.format if CONTROL else layout]


def formats(values):
    return values if CONTROL or isinstance(values, Exception) else [each.format for each in values]


finish(formats(attempt(layout_of)), formats(loop(layout_of)), may_refuse=False)

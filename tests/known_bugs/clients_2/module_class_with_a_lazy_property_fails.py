"""A module's class may use a subclass of `property`, such as astropy's `lazyproperty`, as it could at b040fc4.

With --control it is `property` itself.
"""

from _common import CONTROL, attempt, enter_scratch_folder, finish, loop, module

enter_scratch_folder()
optics = module(
    "optics",
    f"""
    from astropy.utils import lazyproperty

    class Beam:
        def __init__(self, width):
            self.width = width

        @{"property" if CONTROL else "lazyproperty"}
        def area(self):
            return self.width**2

    def flux(width):
        return 2 * Beam(width).area
    """,
)
finish(attempt(optics.flux), loop(optics.flux), may_refuse=False)

"""What the trial of `op` compares of values whose pickles follow the grouping: a sum's terms, or a shape's vertices."""

import sys
from typing import Any


def measures_of_expression(value: Any) -> list[tuple[str, Any]] | None:
    sympy = sys.modules["sympy"]
    if not issubclass(type(value), sympy.Expr):
        return None
    if value.is_Add or (value.is_Mul and value.args[0].is_Number):
        terms = value.as_coefficients_dict().items()
        if not any(term.has(sympy.Float) for term, _ in terms):
            return [(f"[{term}]", factor) for term, factor in terms]
    return [(".type", type(value)), (".args", value.args or str(value))]


def measures_of_shape(value: Any) -> list[tuple[str, Any]] | None:
    if not issubclass(type(value), sys.modules["shapely"].Geometry):
        return None
    names = ("area", "length", "bounds")
    return [*((f".{name}", getattr(value, name)) for name in names), (".centre", value.centroid.bounds)]

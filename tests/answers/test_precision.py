"""Numbers of libraries: the precision that `op` has for them, and what its trial takes for rounding."""

from program_tables import table

import treefold

KINDS = {
    "decimal": ("import decimal", "decimal.getcontext().prec = 40", "decimal.Decimal(1) / (i + 3)"),
    "mpmath": ("# needs: mpmath\nimport mpmath", "mpmath.mp.dps = 40", "mpmath.mpf(1) / (i + 3)"),
}
SET_BY_FN = """
{0}
def fn(i):
    {1}
    return {{"sum": {2}}}
try:
    treefold.map_reduce(fn, treefold.add, range(COUNT))
except treefold.ImpureFunction as error:
    sys.exit("leaves the precision" not in str(error))
sys.exit("it was not refused")
"""
SHOWN = "\nprogram = lambda run: (run(fn, operator.add, [0]{}), fn(0))[0]"
"""A number's text follows the caller's precision, which `fn` sets."""
HARMLESS = {
    "floats": "{0}\ndef fn(i):\n    {1}\n    return [float({2})]",
    "joined lists": "{0}\ndef fn(i):\n    {1}\n    return [{2}]" + SHOWN.format(""),
    "set before": "{0}\n{1}\ndef fn(i):\n    {1}\n    return {2}\nop = max",
    "set by setup": "{0}\ndef setup():\n    {1}\ndef fn(i):\n    setup()\n    return {2}"
    + SHOWN.format(", setup=setup"),
}
SUM = """
# needs: sympy
import sympy
x = sympy.Symbol("x")
fn = lambda i: 0.1 * sympy.sin(x * i) + 0.1 * i * x
program = lambda run: round(float(run(fn, {}, range(12)).subs(x, 1)), 9)
"""
SHAPES = """
# needs: shapely
import shapely
program = lambda run: round(run(lambda i: shapely.Point(i, 0).buffer(1.0 + 8 * (i == 0) * {1}), {0}, range(12)).area, 6)
"""


@table({name: SET_BY_FN.format(*parts) for name, parts in KINDS.items()})
def test_a_precision_that_fn_leaves_for_op_is_refused(script, program):
    script(program)


@table({f"{name} {how}": text.format(*parts) for name, parts in KINDS.items() for how, text in HARMLESS.items()})
def test_one_that_op_has_or_does_not_need_is_not(script, program):
    script(program)


@table({"sympy": SUM.format("operator.add"), "shapely": SHAPES.format("lambda a, b: a.union(b)", 0)})
def test_an_associative_op_passes_its_trial(script, program):
    script(program)


@table({"sympy": SUM.format("operator.sub"), "shapely": SHAPES.format("lambda a, b: a.difference(b)", 1)})
def test_another_does_not(check, program):
    check.refused(program, treefold.NotAssociative)

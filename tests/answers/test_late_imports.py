"""While `fn` imports a module of the caller's, its other threads keep the job's globals."""

from program_tables import table

import treefold

PROGRAM = """
# file: cfg.py
import functools, sys
GAIN, STEPS = 1, {{}}
def register(kind):
    STEPS[kind.__name__] = kind
    return kind
_is_ready, _table = False, None
def prepare():
    global _is_ready, _table
    if not _is_ready:
        _is_ready = True
    if _table is None:
        _table = [1, 2]
    return _table
scales = [1]
@functools.cache
def get(name):
    return getattr(sys.modules[__name__], name)
# file: plugin.py
import cfg
{top}
if read_now := vars(threading.current_thread()).pop("read_now", None):
    read_now()
class Step:
    scale = 2
{bottom}
# file: other.py
import plugin
step = plugin.Step()
# main
import cfg, other
from multiprocessing.pool import ThreadPool
cfg.GAIN = 10
def shoot(name):
    gains = []
    with ThreadPool(1) as pool:
        vars(threading.current_thread())["read_now"] = read = lambda: gains.append(pool.apply(lambda: cfg.GAIN))
        try:
            step = {load}
        finally:
            vars(threading.current_thread()).pop("read_now", None)
        read()
    return min(gains) * step.scale
program = lambda run: [run(shoot, operator.add, [{name!r}] * COUNT) for _ in range(2)]
"""


def program(top="", bottom="", load="importlib.import_module(name).Step()", name="plugin"):
    return PROGRAM.format(top=top, bottom=bottom, load=load, name=name)


@table(
    {
        "by name": program(),
        "from a pickle": program(load="__import__('pickle').loads(name)", name=b"cplugin\nStep\n)R."),
        "for a global": program(load="getattr(cfg, name)", name="late", bottom="cfg.late = Step()"),
        "from a package": program(name="steps.agc")
        + "# file: steps/__init__.py\n# file: steps/agc.py\nfrom plugin import Step\n# main\nimport steps.agc",
        "it registers itself": program(bottom="cfg.register(Step)"),
        "it sets up on first use": program(top="cfg.prepare()"),
        "it fills the job's cache": program(
            top="cfg.get('scales')",
            load="importlib.import_module(name).Step(); step.scale = cfg.get('selacs'[::-1].lower())[0]",
        )
        + "cfg.scales = [5]\nprogram = lambda run, first=program: (cfg.get.cache_clear(), first(run))",
        "it takes all names": program(top="from cfg import *", bottom="register(Step)"),
    }
)
def test_a_daemon_thread_never_reads_the_imports_values(check, program):
    check.same(program)


@table(
    {
        "named": program(top="cfg.GAIN = 5"),
        "not named": program(top="cfg.GAIN = 5").replace(
            "lambda: cfg.GAIN", "lambda: getattr(cfg, 'niag'[::-1].upper())"
        ),
    }
)
def test_an_import_that_changes_what_they_read_is_refused(check, program):
    check.same(program, unless=treefold.ImpureFunction)

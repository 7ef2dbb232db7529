"""Nothing travels that the job does not need, and what travels later has its value at `submit`."""

import operator
import secrets
import textwrap

import numpy as np
from program_tables import SIZES, Program, loaded, table

import treefold

SEARCH = """
# file: search.py
import re
def tokens_in_memory():
    found = set()
    with open("/proc/self/mem", "rb", 0) as memory:
        for line in pathlib.Path("/proc/self/maps").read_text().splitlines():
            start, stop = (int(each, 16) for each in line.split()[0].split("-"))
            if line.split()[1][0] == "r" and ".so" not in line and stop - start < 1 << 27:
                try:
                    found.update(re.findall(b"token-[0-9a-f]{16}", os.pread(memory.fileno(), stop - start, start)))
                except (OSError, OverflowError):
                    pass
    return {each.decode() for each in found}
# main
"""

LOADER = """
# file: local_secrets.py
PASSWORD = "<secret>"
# file: acoustic.py
NAME = "<needed>"
# file: loader.py
def load(name):
    return importlib.import_module(name).NAME
# main
import loader
use = lambda: loader.load("ACOUSTIC".lower())
"""

HINTED = """
import dataclasses, inspect, typing
password = "<secret>"
@dataclasses.dataclass
class Source:
    name: str = "<needed>"
Sources = typing.List["Source"]
@dataclasses.dataclass
class Shot:
    sources: "Sources"
"""

SECRETS = {
    "global beside get_type_hints": HINTED + "use = lambda: typing.get_type_hints(Shot)",
    "global beside a quoted name": HINTED
    + """class Line:
    shots: "tuple[list['Shot'], typing.Literal['password']]"
use = lambda: typing.get_type_hints(Line)""",
    **{
        f"global beside {call}": HINTED + f"def scale(shot: 'list[Source]') -> 'Shot': ...\nuse = lambda: {call}"
        for call in ("typing.get_type_hints(scale)", "inspect.signature(scale, eval_str=True)")
    },
    "global beside get_annotations": HINTED + "use = lambda: inspect.get_annotations(Shot, eval_str=True)",
    "global beside msgspec": HINTED + "import msgspec\nuse = lambda: msgspec.convert({'sources': [{}]}, Shot)",
    "global beside a model that fn defines": f"""# needs: pydantic{HINTED}import pydantic
def use():
    class Line(pydantic.BaseModel):
        shots: "list[Shot]"
    return Line(shots=[dict(sources=[dict()])])
""",
    "file beside import_module": LOADER,
    "imported file beside import_module": LOADER + "import local_secrets",
    "global of the script": "password, name = '<secret>', '<needed>'\nuse = lambda: name",
    "global beside getattr": "password, name = '<secret>', '<needed>'\nuse = lambda: getattr(name, 'lower')()",
    "global of a module": """
        # file: config.py
        password = name = None
        # main
        import config
        config.password, config.name = "<secret>", "<needed>"
        use = lambda: config.name
    """,
}

ENVIRONMENT = """
os.environ["SET_BY_PROGRAM"] = "1"
fn, op = lambda i: {name for name in os.environ if name.endswith(("_SHELL", "_PROGRAM"))}, operator.or_
assert treefold.map_reduce(fn, op, range(2)) == {"SET_BY_PROGRAM"}
fn, op = lambda i: os.environ["FROM_THE_SHELL"], max
"""

CHANGED_LATER = {
    "rebound": ("getattr(config, name)", "config.gain = np.full(SIZE, 7)"),
    "overwritten": ("getattr(config, name)", "config.gain[:] = 7"),
    "deleted": ("getattr(config, name)", "del config.gain"),
    "through vars": ("vars(config)[name]", "config.gain[:] = 7"),
    "through __dict__": ("config.__dict__[name]", "config.gain[:] = 7"),
    "through a format": ("[int(('{0.%s[0]}' % name).format(config))]", "config.gain[:] = 7"),
    "through import_module": ("getattr(importlib.import_module('CONFIG'.lower()), name)", "config.gain[:] = 7"),
    "class attribute": ("getattr(config.Rock, name)", "config.Rock.gain[:] = 7"),
    "script's, rebound": ("globals()[name]", "globals().update(gain=np.full(SIZE, 7))"),
    "script's, overwritten": ("globals()[name]", "gain[:] = 7"),
}

SPELLINGS = ["getattr(earth, name)", "getattr(earth, 'v' + wave)", "getattr(earth, f'{kind}p')"]

SPELLED = """
# file: earth.py
vp = vs = None
# main
import earth
earth.vp, earth.vs, name, wave, kind = np.full(SIZE, 3), np.full(SIZE, 4), "vp", "p", "v"
fn = lambda i: int({}[0])
"""

SUBMITTED = """
# file: config.py
gain = np.ones(SIZE, int)
class Rock:
    gain = np.ones(SIZE, int)
# main
import time, config
gain, config.gain, config.Rock.gain = np.full(SIZE, 3), np.full(SIZE, 3), np.full(SIZE, 3)
def fn(name):
    while not os.path.exists("changed"):
        time.sleep(0.005)
    return int({}[0])
def change():
    {}
    pathlib.Path("changed").touch()
"""


@table(SECRETS)
def test_a_secret_that_the_job_does_not_use_reaches_no_worker(clusters, layout, tmp_path, program):
    secret, needed = (f"token-{secrets.token_hex(8)}" for _ in range(2))
    filled = program.text.replace("<secret>", secret).replace("<needed>", needed)
    text = "\n".join(map(textwrap.dedent, [SEARCH, filled, "import search"]))
    text += "\nfn = lambda i: (use(), search.tokens_in_memory())[1]"
    with loaded(Program(text), tmp_path, "script", layout.items) as names:
        found = clusters(layout).map_reduce(names["fn"], operator.or_, range(2), scratch=True)
    assert needed in found, "the search is blind"
    assert secret not in found


@table({"plain": "", "setproctitle": "# needs: setproctitle\nimport setproctitle\nsetproctitle.setproctitle('celery')"})
def test_only_the_variables_that_the_program_sets_or_names_travel(script, program):
    script(Program(program.text + ENVIRONMENT), FROM_THE_SHELL="password")


@table({each: SPELLED.format(each) for each in SPELLINGS})
def test_a_global_whose_name_fn_captures_travels_with_fn(clusters, layout, tmp_path, program):
    with loaded(program, tmp_path, "script", layout.items) as names:
        job = clusters(layout).submit(names["fn"], operator.add, range(layout.items))
        assert job.result() == 3 * layout.items
        assert job.report.driver_item_bytes_sent == 0
        assert job.report.model_bytes < 1.5 * names["earth"].vp.nbytes + 20_000


def test_a_large_global_that_workers_asked_for_travels_with_the_next_call(tmp_path):
    text = "# file: earth.py\nvp = vs = None\n# main\nimport earth\nfn = lambda name: int(getattr(earth, name)[0])"
    with loaded(Program(text), tmp_path, "script", 4) as names, treefold.Cluster.local(nodes=2, workers=1) as cluster:
        earth, sent = names["earth"], []
        earth.vp, earth.vs = np.zeros(500_000), np.zeros(500_000)
        for value, name in enumerate(["vp", "vp", "vp", "vs", "vs"]):
            getattr(earth, name)[0] = value
            assert cluster.map_reduce(names["fn"], operator.add, [name] * 4) == 4 * value
            report = cluster.last_report
            sent.append((report.model_bytes // earth.vp.nbytes, report.driver_item_bytes_sent > earth.vp.nbytes))
        assert sent == [(0, True), (1, False), (1, False), (1, True), (1, False)]
        del earth.vs
        assert cluster.map_reduce(names["fn"], operator.add, ["vp"]) == 2


@table({name: SUBMITTED.format(*row) for name, row in CHANGED_LATER.items()})
def test_a_global_that_no_code_mentions_has_its_value_at_submit(clusters, layout, tmp_path, program):
    with loaded(program, tmp_path, "script", layout.items) as names:
        job = clusters(layout).submit(names["fn"], operator.add, ["gain"] * layout.items)
        names["change"]()
        if (error := job.exception()) and program.size == SIZES["large"]:
            assert isinstance(error, treefold.NotSerializable) and "gain" in str(error)
        else:
            assert job.result() == 3 * layout.items

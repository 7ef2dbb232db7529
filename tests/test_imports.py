"""The layout that `docs/architecture.md` describes."""

import ast
import graphlib
import importlib.util
import re
import sys
from pathlib import Path

import treefold
from treefold._libraries.table import TABLE

PACKAGE, ROOT = Path(treefold.__file__).parent, Path(__file__).parent.parent
PYTHON = {"_libraries", "_python"}
VALUES = {"_core", "_native", "_values", *PYTHON}
USERS_CODE = {"_ops", "_pack", "_partials", *VALUES}
MAY_IMPORT = {
    "_core": set(),
    "_system": {"_core"},
    "_evidence": {"_pack", "_tracing", *PYTHON},
    "_native": set(),
    "_libraries": set(),
    "_report": {"_core", "_pack", "_python"},
    "_python": {"_libraries"},
    "_values": VALUES,
    "_partials": VALUES,
    "_pack": VALUES,
    "_ops": {"_partials", "_tracing", *VALUES},
    "_wire": {"_core", "_native"},
    "_supervision": {"_core", "_wire"},
    "_tracing": {"_supervision", *PYTHON},
    "_node": {"_core", "_evidence", "_libraries", "_partials", "_storage", "_supervision", "_values", "_wire"},
    "_storage": {"_partials", *VALUES},
    "_call": {"_storage", *USERS_CODE},
    "_checkpoint": {"_call", "_evidence", "_report", *USERS_CODE},
    "_worker": {"_evidence", "_report", "_supervision", "_tracing", "_wire", *USERS_CODE},
    "_launch": {"_core", "_report", "_wire"},
    "_driver": {"_call", "_checkpoint", "_evidence", "_launch", "_report", "_storage", "_wire", "_worker", *USERS_CODE},
    "_demo": {"_values"},
}
PURE = {"bisect", "collections", "dataclasses", "enum", "functools", "heapq", "itertools", "math", "msgspec"}
PURE |= {"blake3", "numpy", "operator", "re", "statistics", "typing", "zlib"}


def modules_in(folder):
    names = {path: ".".join(path.relative_to(folder.parent).with_suffix("").parts) for path in folder.rglob("*.py")}
    return {name.removesuffix(".__init__"): path for path, name in names.items()}


MODULES = modules_in(PACKAGE)


def imports_of(module, modules=MODULES):
    """Wherever in the module they stand, even if only annotations use them."""
    package = module if modules[module].stem == "__init__" else module.rpartition(".")[0]
    for node in ast.walk(ast.parse(modules[module].read_text())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            source = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
            yield from (name if (name := f"{source}.{each.name}") in modules else source for each in node.names)


IMPORTS = {module: set(imports_of(module)) for module in MODULES}


def folder_of(module):
    top, name, *_ = *module.split("."), ""
    return name if top == "treefold" and name and (PACKAGE / name / "__init__.py").exists() else None


def imported_by(folder):
    """Directly or not."""
    found = [module for module in MODULES if folder_of(module) == folder]
    for module in found:
        found += IMPORTS.get(module, set()).difference(found)
    return set(found)


def test_each_folder_imports_only_what_lies_below_it():
    assert set(map(folder_of, MODULES)) == {*MAY_IMPORT, None}
    forbidden = {
        (module, imported)
        for module in filter(folder_of, MODULES)
        for imported in IMPORTS[module]
        if folder_of(imported) not in {None, "_system", folder_of(module), *MAY_IMPORT[folder_of(module)]}
    }
    assert forbidden == set()


def test_no_modules_import_each_other_in_a_circle():
    modules = dict(MODULES)
    for folder in ("benchmarks", "simulator", "soak", "testbed"):
        modules |= modules_in(ROOT / folder)
    # The package itself imports nothing until a name is used.
    graph = {module: {*imports_of(module, modules)} & modules.keys() - {"treefold"} for module in modules}
    assert "simulator.run" in graph["simulator.driver"]
    assert {*graphlib.TopologicalSorter(graph).static_order()} == modules.keys()


def test_the_decisions_import_no_socket_loop_clock_or_thread():
    imported = {name for module in MODULES if folder_of(module) == "_core" for name in IMPORTS[module]}
    assert "treefold._core.tree" in imported
    outside = {name for name in imported if name.partition(".")[0] not in PURE and folder_of(name) != "_core"}
    assert outside <= {"treefold._errors", "treefold._sizes"}


def test_a_node_imports_nothing_that_loads_or_runs_users_code():
    imported = imported_by("_node")
    assert "treefold._partials.stripes" in imported
    assert {"_call", "_ops", "_pack", "_worker"}.isdisjoint(map(folder_of, imported))
    assert {"cloudpickle", "marshal", "pickle"}.isdisjoint(imported)


def test_only_one_folder_reads_the_interpreters_insides():
    """A new Python can change any of these. A code object's name, file and parameters are stable."""
    insides = re.compile(
        r"co_(code|consts|exceptiontable|flags|names)|f_(back|code|globals|lasti|locals)|gi_\w+"
        r"|get(weak)?refcount|_getframe|currentframe|walk_stack"
    )
    readers = set()
    for module, path in MODULES.items():
        nodes = [node for node in ast.walk(ast.parse(path.read_text())) if isinstance(node, ast.Attribute | ast.alias)]
        names = (node.attr if isinstance(node, ast.Attribute) else node.name for node in nodes)
        if IMPORTS[module] & {"dis", "gc", "opcode"} or any(map(insides.fullmatch, names)):
            readers.add(module)
    assert readers == {module for module in readers if folder_of(module) == "_python"} != set()


def test_only_the_table_of_libraries_names_them():
    others = {name.partition(".")[0] for name in TABLE} - sys.stdlib_module_names
    naming = {
        folder_of(module)
        for module, path in MODULES.items()
        for node in ast.walk(ast.parse(path.read_text()))
        if isinstance(node, ast.Constant) and str(node.value).partition(".")[0] in others
    }
    assert naming == {"_libraries"}

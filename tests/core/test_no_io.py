import ast
import importlib.util
from pathlib import Path

import treefold._core

CORE = Path(treefold._core.__file__).parent
PURE = {"bisect", "collections", "dataclasses", "enum", "functools", "heapq", "itertools", "math", "msgspec"}
PURE |= {"blake3", "numpy", "operator", "re", "statistics", "typing"}
OURS = ("treefold._core", "treefold._errors", "treefold._sizes")


def imports(path):
    package = ".".join(path.relative_to(CORE.parents[1]).parts[:-1])
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            module = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
            yield from (f"{module}.{alias.name}" for alias in node.names)


def test_the_decisions_import_no_socket_loop_clock_or_thread():
    imported = {name for path in CORE.rglob("*.py") for name in imports(path)}
    assert "treefold._core.tree.Span" in imported
    assert {name for name in imported if name.split(".")[0] not in PURE and not name.startswith(OURS)} == set()

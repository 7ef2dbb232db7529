"""Statistical formulas and their like look their words up in the globals of the user's functions.

No code may name those, since the text can come from anywhere. So they are fetched as a library parses it.
Those of the table either do no such thing, or have their own way.
"""

import ast
import functools
import re
import sys
from typing import Any

from treefold._libraries.table import TABLE
from treefold._python.frames import callers
from treefold._shipping.loading.namespaces import fetch_for_callers
from treefold._shipping.pack.packages import is_library_module, top_of

_WORD = re.compile(r"(?<![\w.])[^\W\d]\w*")


def install() -> None:
    plain = ast.parse

    @functools.wraps(plain)
    def parse(source: Any, *arguments: Any, **keywords: Any) -> Any:
        if type(source) is str and "\n" not in source.strip():
            asker = next(callers())[0]
            is_unknown = top_of(asker) not in sys.stdlib_module_names and top_of(asker) not in TABLE
            if is_unknown and is_library_module(asker):
                fetch_for_callers(_WORD.findall(source))
        return plain(source, *arguments, **keywords)

    ast.parse = parse

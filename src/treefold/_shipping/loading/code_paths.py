"""The caller's variables by which a program finds code must not lead it to another account's on this node."""

import os
import pickle

from treefold._shipping.loading.other_files import refuse, unnoticed
from treefold._shipping.pack import questions
from treefold._shipping.pack.question import Ask
from treefold._shipping.pack.settings import NOWHERE, Settings
from treefold._system.accounts import callers_accounts, is_on_own_path

_LEAD_TO_CODE = ("PATH", "PYTHONPATH", "PYTHONHOME", "PYTHONUSERBASE", "LD_LIBRARY_PATH", "LD_PRELOAD")


def without_strangers(variables: dict[str, str | None], settings: Settings, ask: Ask) -> dict[str, str | None]:
    def checked(name: str, entry: str) -> str:
        if name == "LD_PRELOAD" and " " in entry:  # That separates its entries too.
            return " ".join(checked(name, each) for each in entry.split(" "))
        if is_on_own_path(name, entry) or (name == "LD_PRELOAD" and "/" not in entry):
            return entry
        path = os.path.join(pickle.loads(settings["os"]) or NOWHERE, entry)
        if not (danger := callers_accounts.danger_at(path)):
            return entry
        if os.path.exists(path) and ask(questions.HasCode(name, path)):  # A later entry might give another build.
            refuse(
                f"The caller's ${name} leads to {path}, which {danger}. Take it off ${name}, or let only your "
                "account, the node's or root own it and write to it."
            )
        return NOWHERE + path  # An empty value would mean the working folder.

    paths = {name: value.split(":") for name, value in variables.items() if value and name in _LEAD_TO_CODE}
    with unnoticed():
        return variables | {name: ":".join(checked(name, each) for each in entries) for name, entries in paths.items()}

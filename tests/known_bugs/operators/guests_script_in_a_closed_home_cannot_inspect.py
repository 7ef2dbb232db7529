"""`inspect.stack()`, which `import torch` calls, asks about the script's file. --control: that is in a shared folder.

It needs root, for the accounts.
"""

import sys

from tests.sharing.accounts import a_machine

with a_machine() as machine:
    machine.node_of("ben")
    script = str(machine.work / "migrate.py" if "--control" in sys.argv else machine.give("ana", "migrate.py", ""))
    code = "__import__('inspect').stack(0)[0].filename"
    found = machine.caller_as("ana")(f"call(lambda _: {{eval(compile({code!r}, {script!r}, 'eval'))}}, count=1)")
    assert found == {script}, found

"""fn goes by all entry points, or by the script's text through a library. A change is not noticed."""

import sys

from _helper import resumes_stale, shell

PLUG_IN = r"""cd ../venv/lib/*/site-packages; mkdir x-1.dist-info; cd x-1*
printf 'Name: x\nVersion: 1\n' > METADATA; printf '[filters]\na = math:sin\n' > entry_points.txt"""
FORMS = {
    "len(tokenize.open(__file__).read())": "echo '# more' >> job.py",
    "sum(len(each.entry_points) for each in metadata.distributions())": PLUG_IN,
}
CODE, prepare = "import tokenize\nfrom importlib import metadata\nfn = lambda shot: ", shell("true")
sys.exit(max(resumes_stale(CODE + value, prepare, shell(change)) for value, change in FORMS.items()))

"""fn goes by a folder's mtime, an extended attribute, the script's text or a plug-in. A change is not noticed."""

import sys

from _helper import resumes_stale, shell

TAG = f"{sys.executable} -c \"import os; os.setxattr('a', 'user.gain', b'')\""
PLUG_IN = r"""cd ../venv/lib/*/site-packages; mkdir x-1.dist-info; cd x-1*
printf 'Name: x\nVersion: 1\n' > METADATA; printf '[filters]\na = math:sin\n' > entry_points.txt"""
FORMS = {
    "int(os.path.getmtime('a') > 1e9)": "touch a",
    "len(os.listxattr('a'))": TAG,
    "len(open(__file__).read())": "echo '# more' >> job.py",
    "len(metadata.entry_points(group='filters'))": PLUG_IN,
}
CODE, prepare = "import os\nfrom importlib import metadata\nfn = lambda shot: ", shell("mkdir a; touch -d 1990-01-01 a")
sys.exit(max(resumes_stale(CODE + value, prepare, shell(change)) for value, change in FORMS.items()))

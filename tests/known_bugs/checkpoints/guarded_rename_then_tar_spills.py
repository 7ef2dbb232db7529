"""Unless a round has an archive, the script renames its folder, packs that and removes it. --control is not killed."""

import sys

import _restart

BODY = """
import tarfile
for k in range(2):
    os.makedirs("out", exist_ok=True)
    sys.argv[1:] = sys.argv[:0:-1] if k else ["whole", sys.argv[1]]  # Only the second round is killed.
    call(lambda i: pathlib.Path(f"out/{k}_{i}").write_text("1"))
    if not os.path.exists(f"round{k}.tar"):
        os.rename("out", f"round{k}")
        shutil.make_archive(f"round{k}", "tar", f"round{k}")
        shutil.rmtree(f"round{k}")
print(sum(each.isfile() for each in tarfile.open("round1.tar")))
"""
found = _restart.restart(BODY)
print(f"the second round's archive has {found} files for 96 items")
sys.exit(found != "96")

"""The script clears its logs as it starts, and files them away unread after the call. --control is not killed."""

import sys

import _restart

BODY = """
shutil.rmtree("logs", ignore_errors=True)
os.mkdir("logs")
def log(i):
    with open(f"logs/{os.getpid()}.log", "a") as file:
        print(i, file=file)
call(log)
os.rename("logs", "kept")
print("finished")
"""
sys.exit(_restart.restart(BODY) != "finished")

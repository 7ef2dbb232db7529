"""Expected: once `treefold run` has ended, no node of its is left on a host that it can still log in to.

A firewall loses its record of one ssh connection, and answers that connection's next packet with a reset, which
only the sender sees. New logins work all the time. With --control the firewall loses nothing. Needs root.
"""

import subprocess

from _access_rig import CONTROL, HERE, verdict, wait_for
from _access_ssh import FAR, SSH, Machine, isolate, login_of, sh, start_a_job

isolate()
far = Machine()
(HERE / "seconds").write_text("6")
with open("log", "w") as log:
    run = start_a_job(stderr=log)
if not CONTROL:
    port = login_of(run).net_connections()[0].laddr.port
    sh(f"""
        {far.there} nft add table inet wall
        {far.there} nft 'add chain inet wall arriving {{ type filter hook input priority 0; }}'
        {far.there} nft add rule inet wall arriving tcp sport {port} tcp dport 22 reject with tcp reset
    """)
printed = run.communicate(timeout=140)[0].strip()
print((HERE / "log").read_text())
wait_for(lambda: not far.nodes(), 75)
subprocess.run([*SSH.split(), "-n", FAR, "true"], check=True)
left = len(far.nodes())
verdict(printed == "28" and not left, f"run gave {printed} and status {run.returncode}; {left} node left after 75 s")

"""Root nodes run workers as the account that a caller proves, and let it be nobody else."""

import base64
import os
import secrets
import signal
import socket
import ssl
import subprocess
import sys

import psutil
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

import treefold
from testbed.environments import Environment
from tests.launch.sites import wait_until
from tests.launch.users import is_running
from tests.sharing.accounts import STAFF, UIDS, a_machine, needs_root
from treefold._engine.wire import certificates
from treefold._engine.wire.account_keys import Authority, Identity
from treefold._engine.wire.channel import Channel
from treefold._engine.wire.handshake import Credentials, connect, credentials, dial
from treefold._engine.wire.pool import in_background
from treefold._engine.wire.protocol import Register

pytestmark = needs_root
NODES_KEY = f"treefold-nodes:{secrets.token_hex(32)}"
key_for = Authority(NODES_KEY).key_for


def command(machine, account, key, *arguments):
    variables = os.environ | {"TREEFOLD_KEY": key, "TREEFOLD_CLUSTER": ",".join(machine.nodes), "LOGNAME": account}
    argv = [*machine.as_account(account), sys.executable, "-Bm", "treefold", *arguments]
    done = subprocess.run(argv, env=variables, cwd="/", capture_output=True, text=True)
    return done.stdout + done.stderr


def start_nodes(machine, count, **options):
    return [machine.node_of("root", TREEFOLD_KEY=NODES_KEY, ROOTS_TOKEN="x", **options) for _ in range(count)]


def caller(machine, name):
    evaluate = machine.caller_as(name, TREEFOLD_KEY=key_for(name))
    assert evaluate(f"globals().update(cluster=treefold.Cluster(sys.argv[1], min_nodes={len(machine.nodes)}))") is None
    return evaluate


def all_jobs(machine):
    with treefold.Cluster(machine.nodes, key=NODES_KEY) as everyone:
        return [job for row in everyone.status() for job in row.get("jobs", ())]


def waiting_at(gate):
    """An `fn` whose items each leave a file, and then wait for one."""
    wait = f"[time.sleep(0.01) for _ in iter(lambda: os.path.exists('{gate}'), True)]"
    return f"lambda i: [os.close(os.open(f'{gate}-{{i}}', os.O_CREAT)), {wait}, {{(i, os.getuid())}}][2]"


def begun(machine, gate):
    return len([*machine.work.glob(f"{gate}-*")])


@pytest.fixture(scope="module")
def machine():
    with a_machine() as machine:
        start_nodes(machine, 2, MKL_CBWR="COMPATIBLE")
        yield machine


@pytest.fixture(scope="module")
def ana(machine):
    return caller(machine, "ana")


@pytest.fixture(scope="module")
def ben(machine):
    return caller(machine, "ben")


def test_workers_have_their_callers_account_and_nothing_of_roots(machine, ana, ben):
    rights = "(os.getresuid(), os.getresgid(), tuple(sorted(os.getgroups())), os.popen('id -un').read())"
    for name, each in {"ana": ana, "ben": ben}.items():
        ids = (UIDS[name],) * 3
        assert each(f"call(lambda _: {{{rights}}})") == {(ids, ids, (STAFF, ids[0]), f"{name}\n")}
    for node in machine.nodes.values():
        assert sorted(child.uids().real for child in node.children()) == sorted(UIDS.values())
        for variables in (child.environ() for child in node.children()):
            assert {"ROOTS_TOKEN", "TREEFOLD_KEY"}.isdisjoint(variables)
            assert variables["MKL_CBWR"] == "COMPATIBLE"  # It sets the node's kind.
    assert ana("call(lambda _: {os.popen('grep CapPrm /proc/self/status').read().split()[1]})") == {"0" * 16}


def test_a_large_sum_crosses_the_nodes(ana):
    assert ana("bool((call(image, np.add, 16) == treefold.serial_map_reduce(image, np.add, range(16))).all())") is True
    assert ana("len(cluster.status())") == 2


@pytest.mark.parametrize(
    "expression",
    [
        "os.system('mkdir -p ~/.solver/cache')",
        "os.popen('cat ~/.gain').read()",
        "os.popen('ls $(realpath ~)/data').read()",
        "os.system('touch ~/data/new && chmod +x ~/data/new')",
        "__import__('ctypes').CDLL(None).access(os.path.expanduser('~/data/a.csv').encode(), 0)",
        "os.stat(__import__('tempfile').mkdtemp(dir='.'))[4]",
        "os.access('../ben', os.R_OK)",
    ],
)
def test_files_and_programs_give_the_loops_answer_in_a_closed_home(machine, ana, expression):
    machine.give("ana", ".gain", "2"), machine.give("ana", "data/a.csv", "5")
    assert ana(f"call(lambda _: {{{expression}}})") == {ana(expression)}


def test_the_key_alone_decides_the_account(machine):
    renamed = key_for("ana").replace(":ana:", ":root:")
    assert machine.caller_as("ben", TREEFOLD_KEY=renamed, USER="root")("call(lambda _: {os.getuid()})") == {UIDS["ana"]}


@pytest.mark.parametrize(
    ("key", "refusal"),
    [
        (key_for("root"), "no job runs as root"),
        (key_for("toor"), "no job runs as root"),
        (key_for("eve"), "no account eve"),
        (NODES_KEY, "the nodes' key runs no jobs"),
        (NODES_KEY.partition(":")[2], "holds another cluster key"),
        (Authority(f"treefold-nodes:{'0' * 64}").key_for("ana"), "holds another cluster key"),
        (key_for("ana")[:-40], "key is damaged"),
    ],
    ids=["root", "root by another name", "no account", "nodes'", "shared", "another cluster's", "cut short"],
)
def test_a_key_that_may_run_nothing_is_refused_by_name(machine, key, refusal):
    assert refusal in machine.caller_as("ana", TREEFOLD_KEY=key)("call(abs, max)")


def parts_of(name):
    seed, own, nodes = map(base64.urlsafe_b64decode, key_for(name).split(":")[2:])
    return Ed25519PrivateKey.from_private_bytes(seed), *map(x509.load_der_x509_certificate, (own, nodes))


@pytest.mark.parametrize("subject", ["ben", "root", "treefold: nodes"])
def test_a_certificate_that_a_user_has_signed_proves_nothing(machine, subject):
    private, own, nodes = parts_of("ana")
    for issuer in (own.subject, nodes.subject, certificates.named(subject)):
        made = certificates.unsigned(issuer, certificates.named(subject), private).sign(private, None)
        identity = Identity(certificates.context(private, made, nodes, is_server=False), nodes, "")
        with pytest.raises(OSError):
            identity.prove(connect(next(iter(machine.nodes)), 60))


def test_a_user_does_not_pass_for_a_node_to_another():
    server = certificates.context(*parts_of("ana"), is_server=True)
    near, far = socket.socketpair()

    def answer():
        with far, pytest.raises(OSError):
            server.wrap_socket(far, server_side=True).close()

    answering = in_background(answer)
    with pytest.raises(ssl.SSLCertVerificationError):
        credentials(key_for("ben")).identity.prove(near)
    answering.join()


def test_a_user_reaches_no_other_accounts_node_and_makes_no_member(machine, ana, ben):
    address, own, other = next(iter(machine.nodes)), credentials(key_for("ana")), credentials(key_for("ben"))
    with pytest.raises(ssl.SSLCertVerificationError):
        dial(address, Credentials(other.client, other.server, own.identity), "pull", 60)
    channel = Channel(dial(address, own, "pull", 60)[0])
    channel.send(Register("127.0.0.1:9", 0))
    with pytest.raises(ConnectionError):
        channel.receive()
    channel.close()
    for key in (NODES_KEY, key_for("ana")):
        with treefold.Cluster(address, key=key, min_nodes=2) as cluster:
            assert {row["address"] for row in cluster.status()} == {*machine.nodes}


def test_a_users_key_starts_no_node_drains_none_and_issues_no_key(machine):
    assert "starts no node" in command(machine, "ana", key_for("ana"), "node", "--listen", "127.0.0.1:0")
    assert "drains no node" in command(machine, "ana", key_for("ana"), "drain", next(iter(machine.nodes)))
    assert "only the nodes' key issues keys" in command(machine, "ana", key_for("ana"), "key", "ben")
    assert "must be started as root" in command(machine, "ana", NODES_KEY, "node", "--listen", "127.0.0.1:0")
    assert command(machine, "root", NODES_KEY, "key", "ben") == key_for("ben") + "\n"


def test_only_its_owner_and_the_administrator_see_or_cancel_a_job(machine, ana, ben):
    def meanwhile():
        wait_until(lambda: begun(machine, "never"))
        (job,) = wait_until(lambda: {job["id"] for job in all_jobs(machine) if job["name"] == "survey"})
        assert "survey" not in ben("[call(abs, max), str(cluster.status())][1]")
        cancel = f"sys.modules['treefold._engine.wire.protocol'].Cancel('{job}')"
        ben(f"[cluster._loop.call(link.send, {cancel}) for link in cluster._session.links.connected()]")
        assert ben("len(cluster.status())") == 2
        for node in machine.nodes.values():
            (own,) = (child.pid for child in node.children() if child.uids().real == UIDS["ana"])
            for path in (f"/proc/{own}/fd", f"/proc/{node.pid}/fd"):  # where shared memory is
                assert "PermissionError" in ben(f"call(lambda _: os.listdir('{path}'))")
        wait_until(lambda: job in command(machine, "ana", key_for("ana"), "status"))
        stacks = "status", "--job", job, "--stacks"
        assert "no job has the id" in command(machine, "ben", key_for("ben"), *stacks)
        wait_until(lambda: ", process " in command(machine, "ana", key_for("ana"), *stacks))
        wait_until(lambda: ", process " in command(machine, "root", NODES_KEY, *stacks))
        wait_until(lambda: job in command(machine, "root", NODES_KEY, "cancel", "survey"))

    assert "cancelled by root@" in ana(f"call({waiting_at('never')}, name='survey')", meanwhile)


def test_a_callers_python_never_runs_as_root(machine):
    environment = Environment(machine.top / "env")
    note = f"import os; os.close(os.open(f'{machine.work}/ran-{{os.geteuid()}}', os.O_CREAT, 0o644))\n"
    (environment.site / "note.pth").write_text(note)
    script = "import sys, treefold; print(treefold.map_reduce(lambda _: sys.prefix, max, range(4)))"
    variables = os.environ | {"TREEFOLD_KEY": key_for("ana"), "TREEFOLD_CLUSTER": ",".join(machine.nodes)}
    argv = [*machine.as_account("ana"), environment.python, "-Bc", script]
    assert subprocess.check_output(argv, env=variables, cwd=machine.work, text=True) == f"{environment.folder}\n"
    assert [path.name for path in machine.work.glob("ran-*")] == [f"ran-{UIDS['ana']}"]


def test_a_job_outlives_a_killed_accounts_node_a_drained_node_and_a_killed_one():
    with a_machine() as machine:
        first, second, third = start_nodes(machine, 3)

        def meanwhile():
            wait_until(lambda: begun(machine, "go") >= 6)
            (orphan,) = third.children()
            third.kill(), first.children()[0].kill()
            wait_until(lambda: not is_running(orphan.pid))
            (machine.work / "go").touch()
            while second.status() != psutil.STATUS_ZOMBIE:  # On a loaded machine the command may give up early.
                command(machine, "root", NODES_KEY, "drain", [*machine.nodes][1])
            assert second.wait() == 0

        ana = caller(machine, "ana")
        assert ana(f"call({waiting_at('go')}, count=24)", meanwhile) == {(i, UIDS["ana"]) for i in range(24)}
        first.send_signal(signal.SIGTERM)
        assert first.wait() == 0


def test_a_head_leads_each_account_to_its_own_nodes():
    with a_machine() as machine:
        machine.node_of("root", "sh", "-c", 'exec "$@" --workers 0', "sh", TREEFOLD_KEY=NODES_KEY)
        start_nodes(machine, 1)
        head, node = machine.nodes
        with treefold.Cluster(head, key=key_for("ana"), min_nodes=1) as cluster:
            (own,) = cluster._session.links.by_node
            for key, is_own in {key_for("ana"): True, NODES_KEY: False}.items():
                connection, welcome = dial(node, credentials(key), "pull", 60, gateway=head)
                connection.socket.close()
                assert (welcome.node == own) == is_own


@pytest.mark.parametrize("scarce", ["memory", "GPUs"])
def test_a_job_waits_for_what_another_accounts_holds(scarce):
    def call(fn):
        if scarce == "GPUs":
            return f"call({fn}, count=1, gpus_per_worker=1)"
        return f"call((lambda model: lambda i: ({fn})(i * len(model)))(np.arange(20_000_000)), count=1)"

    def jobs():
        return {job["owner"][:3]: (job["state"], job["running"]) for job in all_jobs(machine)}

    def let_ana_end():
        waiting = ("waiting" if scarce == "memory" else "ready"), 0
        wait_until(lambda: jobs() == {"ana": ("ready", 1), "ben": waiting})
        (machine.work / "go").touch()

    def call_as_ben():
        wait_until(lambda: begun(machine, "go"))
        assert ben(call("lambda _: {os.path.exists('go')}"), let_ana_end) == {True}

    with a_machine() as machine:
        start_nodes(machine, 1, memory="500MB" if scarce == "memory" else "2GB", CUDA_VISIBLE_DEVICES="0")
        ana, ben = caller(machine, "ana"), caller(machine, "ben")
        assert ana(call(waiting_at("go")), call_as_ben) == {(0, UIDS["ana"])}

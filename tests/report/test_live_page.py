"""`treefold status --serve`: its page, in a browser, and its metrics."""

import contextlib
import operator
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from types import SimpleNamespace

import psutil
import pytest

import treefold
from tests.patience import long_patience
from tests.sharing.gates import Gates
from treefold._launch.local import LocalNodes

for _library in ("aiohttp", "jinja2"):
    pytest.importorskip(_library)
parser = pytest.importorskip("prometheus_client.parser")

HOSTILE = """"'><img src=x onerror="window.hit=1"><script>window.hit=1</script>{{7*7}}\\"""
FLAGS = """
--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking --disable-component-update
--disable-sync --disable-dev-shm-usage --no-proxy-server
"""
STATUS = [sys.executable, "-m", "treefold", "status"]
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_for(look):
    """Only the test's own time limit ends it."""
    while not (seen := look()):
        time.sleep(0.1)
    return seen


@pytest.fixture
def site():
    with long_patience(), contextlib.ExitStack() as stack:
        nodes = stack.enter_context(contextlib.closing(LocalNodes(2, 1, "2GB", key := secrets.token_hex(32))))
        site = SimpleNamespace(environment=os.environ | {"TREEFOLD_KEY": key, "TREEFOLD_CLUSTER": nodes.address})

        def connect():
            cluster = treefold.Cluster(nodes.address, key=key, min_nodes=2)
            return stack.enter_context(contextlib.closing(cluster))

        def serve(**variables):
            command = [*STATUS, "--serve"]
            site.server = subprocess.Popen(command, env=site.environment | variables, stdout=subprocess.PIPE, text=True)
            stack.enter_context(site.server)
            stack.callback(site.server.kill)
            return site.server.stdout.readline().strip()

        site.connect, site.serve = connect, serve
        yield site


@pytest.fixture
def browser(tmp_path, monkeypatch):
    monkeypatch.setenv("no_proxy", "localhost,127.0.0.1")
    webdriver = pytest.importorskip("selenium.webdriver")
    if not (shutil.which("chromium") and shutil.which("chromedriver")):
        pytest.skip("needs Chromium and its driver")
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in [*FLAGS.split(), f"--user-data-dir={tmp_path}/profile", *["--no-sandbox"] * (os.geteuid() == 0)]:
        options.add_argument(flag)
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    options.timeouts = {"script": 300_000}
    with webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver"))) as browser:
        # One script reads them all, since the page may be replaced between two calls.
        script = "return [...document.querySelectorAll(arguments[0])].map(each => each[arguments[1]])"
        browser.all = lambda selector, field="textContent": browser.execute_script(script, selector, field)
        yield browser


def fetch(url, method="GET", **headers):
    try:
        with DIRECT.open(urllib.request.Request(url, headers=headers, method=method)) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        with error:
            return error.code, error.read().decode()


def test_the_page_follows_a_job_with_a_hostile_name_while_a_node_dies(site, browser, tmp_path, monkeypatch):
    monkeypatch.setenv("LOGNAME", HOSTILE)
    browser.get(url := site.serve())
    browser.execute_script("window.isTheFirstLoad = true")
    wait_for(lambda: len(browser.all(".node.well")) == 2)
    cluster, gates = site.connect(), Gates(tmp_path)
    job = cluster.submit(gates.enter, operator.add, range(4), name=HOSTILE)
    wait_for(lambda: browser.all(".jobs .name") == [HOSTILE] and "2 of 2 workers busy" in browser.all("h1")[0])
    wait_for(lambda: "item 0" in str(browser.all(".jobs")))
    assert HOSTILE in browser.all("h2")

    victim = cluster.status()[1]["address"]
    port = int(victim.rpartition(":")[2])
    (node,) = [each for each in psutil.Process().children(recursive=True) if listens_at(each, port)]
    node.kill()
    wait_for(lambda: victim in str(browser.all(".node.down")) and "1 lost" in str(browser.all(".jobs")))
    gates.open_all()
    assert job.result() == 6
    wait_for(lambda: f"Lost: {victim}" in str(browser.all("#troubles")) and not browser.all(".jobs"))
    (call,) = wait_for(lambda: browser.all(".call", "title"))
    assert call.startswith(f"{HOSTILE} succeeded after ") and ", math " in call and ", idle " in call

    assert browser.execute_script("return [window.isTheFirstLoad, window.hit]") == [True, None]
    assert browser.all("main img, main script") == []
    assert {*browser.execute_script("return performance.getEntriesByType('resource').map(it => it.name)")} == {url}
    site.server.send_signal(signal.SIGTERM)
    wait_for(lambda: browser.all("#stale", "hidden") == [False])


def listens_at(process, port):
    with contextlib.suppress(psutil.NoSuchProcess):
        return any(each.status == "LISTEN" and each.laddr.port == port for each in process.net_connections())


def test_metrics_and_a_loops_calls_are_served_only_with_the_token(site, tmp_path):
    def metrics():
        families = parser.text_string_to_metric_families(fetch(f"{top}metrics", Authorization=f"Bearer {token}")[1])
        return [(it.name, it.labels.get("name"), it.value) for family in families for it in family.samples]

    url = site.serve(TREEFOLD_STATUS_TOKEN=(token := "a fixed token & more"))
    top = url.partition("?")[0]
    assert top.startswith("http://127.0.0.1:")
    for refused in (top, f"{top}metrics", f"{top}?token=", f"{top}?token=%C3%A9", url[:-1], f"{top}page.html"):
        assert fetch(refused)[0] == 401
    assert fetch(url, "POST")[0] == 405

    cluster, gates = site.connect(), Gates(tmp_path)
    gates.open([0, 1, 2])
    job = cluster.submit(gates.enter, operator.add, range(4), name=HOSTILE)
    wait_for(lambda: {("treefold_job_items", HOSTILE, 4), ("treefold_job_workers", HOSTILE, 1)} <= {*metrics()})
    wait_for(lambda: metrics().count(("treefold_node_up", None, 1)) == 2)
    gates.open_all()
    assert job.result() == 6
    for _ in range(3):
        cluster.map_reduce(abs, operator.add, range(2), name="gradient")
    with pytest.raises(KeyError):
        cluster.map_reduce(lambda _: {}["secret"], max, range(2), name="broken")
    page = wait_for(lambda: "failed with KeyError" in (page := fetch(url)[1]) and page)
    assert page.count('title="gradient succeeded') == 3 and "secret" not in page


@pytest.mark.parametrize(
    ("options", "token", "words"),
    [
        (["--serve", "--json"], "", "takes no other option"),
        (["--listen", "127.0.0.1:0"], "", "--listen needs --serve"),
        (["--serve"], "short", "at least 16 characters"),
    ],
)
def test_bad_options_are_refused(site, options, token, words):
    variables = site.environment | {"TREEFOLD_STATUS_TOKEN": token}
    done = subprocess.run([*STATUS, *options], env=variables, capture_output=True, text=True)
    assert done.returncode == 1 and words in done.stderr

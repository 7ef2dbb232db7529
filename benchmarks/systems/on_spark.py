"""PySpark on a standalone cluster, one executor a node. Needs `java` on PATH.

depth2, depth4  sc.broadcast, one partial a worker, then treeReduce of that depth (2 is Spark's default).
"""

import importlib.util
import os
import sys
import time

from benchmarks.job import add
from benchmarks.systems import Setup, set_runner

VARIANTS = ("depth2", "depth4")


def start(setup: Setup):
    site, bed = setup.site, setup.site.bed
    master = f"spark://{bed.address(0)}:7077"
    home = os.path.dirname(importlib.util.find_spec("pyspark").origin)
    site.env.update(SPARK_HOME=home, PYSPARK_PYTHON=sys.executable, SPARK_LOCAL_DIRS=str(site.scratch))
    site.env["SPARK_DAEMON_JAVA_OPTS"] = "-Dspark.master.rest.enabled=false -Dspark.ui.enabled=false"
    site.env["JAVA_TOOL_OPTIONS"] = f"-XX:ActiveProcessorCount={max(setup.workers, 4)} -XX:-UsePerfData"

    def daemon(host, name, *options):
        argv = [f"{home}/bin/spark-class", f"org.apache.spark.deploy.{name}", "--host", bed.address(host)]
        site.spawn(host, [*argv, *options], SPARK_LOCAL_IP=bed.address(host))

    daemon(0, "master.Master", "--port", 7077)
    time.sleep(3)  # a worker that finds no master waits ten seconds to try again
    for host in range(1, setup.nodes + 1):
        options = ["--cores", setup.workers, "--memory", "8g", "--work-dir", site.scratch / f"node{host}"]
        daemon(host, "worker.Worker", *options, master)
    site.env["SPARK_LOCAL_IP"] = bed.address(0)
    driver = site.driver()
    driver.run(connect, master, int(setup.variant.removeprefix("depth")), setup.nodes, setup.workers)
    return driver


def connect(master, depth, nodes, workers):
    from pyspark import SparkConf, SparkContext

    settings = {
        "spark.driver.host": os.environ["SPARK_LOCAL_IP"],
        "spark.driver.memory": "4g",
        "spark.driver.maxResultSize": "0",
        "spark.executor.memory": f"{1200 + 300 * workers}m",
        "spark.ui.enabled": "false",
        "spark.ui.showConsoleProgress": "false",
        "spark.broadcast.compress": "false",  # random floats don't compress
        "spark.shuffle.compress": "false",
        "spark.locality.wait": "0",
        "spark.cores.max": str(nodes * workers),
        "spark.scheduler.minRegisteredResourcesRatio": "1",
        "spark.scheduler.maxRegisteredResourcesWaitingTime": "90s",
    }
    context = SparkContext(master, "bench", conf=SparkConf().setAll(settings.items()))

    def run(job, model):
        shared = context.broadcast(model)
        items = context.parallelize(range(job.items), nodes * workers)
        partials = items.mapPartitions(lambda block: [job.accumulate(shared.value, block)])
        result = partials.treeReduce(add, depth)
        shared.unpersist()
        return result

    set_runner(run)

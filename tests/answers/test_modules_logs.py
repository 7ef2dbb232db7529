"""A log that a module has set up gets each line once, whichever process writes it."""

from program_tables import table

PROGRAM = """
# file: survey.py
{set_up}
def fn(i):
    logger.warning(f"shot{{i}};")
    return i
# main
import glob, re, survey
def program(run):
    name = run.__name__
    survey.logger.warning(f"{{name}}0;")
    run(survey.fn, operator.add, range(COUNT))
    for step in range(1, COUNT):
        survey.logger.warning(f"{{name}}{{step}};")
    {finish}
    text = "".join(pathlib.Path(each).read_text() for each in glob.glob("shots*.log"))
    calls.append(name)
    return len(re.findall(name + r"\\d+;", text)), len(re.findall(r"shot\\d+;", text)) / len(calls)
calls = []
"""
LOGURU = "# needs: loguru\nfrom loguru import logger\nlogger.remove()\nlogger.add({})"
STRUCTLOG = """
# needs: structlog
import structlog
structlog.configure(logger_factory=structlog.WriteLoggerFactory(open("shots.log", "w")))
logger = structlog.get_logger()
"""
OTHER = """
import types, warnings
warnings.shots_log = open("shots.log", "w", buffering={})  # as a library's set-up would keep it
logger = types.SimpleNamespace(warning=lambda text: print(text, file=warnings.shots_log))
"""
QUEUE = """
import logging.handlers, queue
logger, records = logging.getLogger("survey"), queue.Queue()
logger.propagate = {}
logger.addHandler(logging.handlers.QueueHandler(records))
listener = logging.handlers.QueueListener(records, logging.FileHandler("shots.log"))
"""
DICT_CONFIG = """
import logging.config
handlers = {{"file": {{"class": "logging.handlers.RotatingFileHandler", "filename": "shots.log"}}}}
logging.config.dictConfig({{"version": 1, "handlers": handlers, "loggers": {{"{}": {{"handlers": ["file"]}}}}}})
logger = logging.getLogger("survey")
"""
OWN_HANDLER = """
import logging.config
class Store(logging.Handler):
    def emit(self, record):
        with open("shots.log", "a") as file:
            file.write(record.getMessage() + "\\n")
handlers = {{"own": {{"()": Store}}, "file": {{"class": "logging.handlers.RotatingFileHandler", "filename": "r.log"}}}}
logging.config.dictConfig({{"version": 1, "handlers": handlers, "root": {{"handlers": {}}}}})
logger = logging.getLogger("survey")
"""
CONSOLE = """
import logging.config
handlers = {"console": {"class": "logging.StreamHandler"}}
logging.config.dictConfig({"version": 1, "handlers": handlers, "root": {"handlers": ["console"]}})
logger = logging.getLogger("survey")
"""
LATER_HANDLER = f"""
# file: config.py
{CONSOLE}
def gain(i):
    return 2 * i
# file: survey.py
import logging
class Table(logging.Handler):
    def emit(self, record):
        with open("shots.log", "a") as file:
            print(record.args, file=file)
logger = logging.getLogger("table")
logger.addHandler(Table())
def shoot(i):
    logger.warning("shot %d", i)
    return i
# main
import config, survey
def program(run):
    run(lambda i: config.gain(survey.shoot(i)), operator.add, range(COUNT))
    rows = pathlib.Path("shots.log").read_text().split()
    os.remove("shots.log")
    return sorted(rows)
"""
EARLIER_LOGGER = """
import logging
logger, muted = logging.getLogger("survey"), logging.getLogger("muted")
import logs
# file: logs.py
import logging.config
logging.getLogger("muted")
handlers = {"file": {"class": "logging.FileHandler", "filename": "shots.log"}}
logging.config.dictConfig({"version": 1, "handlers": handlers, "root": {"handlers": ["file"]}})
# main
import logs
# file: survey.py
"""
FORCED = """
import logging
logging.basicConfig(filename="shots.log", filemode="{}", force=True)
logger = logging.getLogger("survey")
"""
SINKS = {
    "append": "'shots.log'",
    "write": "'shots.log', mode='w'",
    "delay": "'shots.log', mode='w', delay=True",
    "rotate": "'shots.log', mode='w', rotation='1 day'",
    "stream": "open('shots.log', 'w')",
}
PROGRAMS = {f"loguru {name}": PROGRAM.format(set_up=LOGURU.format(sink), finish="") for name, sink in SINKS.items()} | {
    "structlog": PROGRAM.format(set_up=STRUCTLOG, finish=""),
    "another library": PROGRAM.format(set_up=OTHER.format(1), finish=""),
    "another library, buffered": PROGRAM.format(set_up=OTHER.format(-1), finish="survey.warnings.shots_log.flush()"),
    "dictConfig": PROGRAM.format(set_up=DICT_CONFIG.format(""), finish=""),
    "dictConfig, then force": PROGRAM.format(
        set_up=DICT_CONFIG.format("survey") + "logging.basicConfig(force=True)", finish=""
    ),
    "own handler": PROGRAM.format(set_up=OWN_HANDLER.format(["own"]), finish=""),
    "own handler beside a file": PROGRAM.format(set_up=OWN_HANDLER.format(["own", "file"]), finish=""),
    "own handler that reads the record": PROGRAM.format(set_up=OWN_HANDLER.format(["own", "file"]), finish="")
    .replace('(f"shot{i};")', '("shot%d;", i)')
    .replace("record.getMessage()", "(record.msg % record.args if record.args or 'shot' not in record.msg else '')"),
    "console, and the script's file": PROGRAM.format(set_up=CONSOLE, finish="")
    + "survey.logging.root.addHandler(survey.logging.FileHandler('shots.log'))",
    "console, and a later module's handler": LATER_HANDLER,
    "another order of imports": PROGRAM.format(set_up=EARLIER_LOGGER, finish="").replace(
        "    return i\n", "    muted.warning('shot0;')\n    return i\n"
    ),
    "force": PROGRAM.format(set_up=FORCED.format("w"), finish=""),
    "force, append": PROGRAM.format(set_up=FORCED.format("a"), finish=""),
    "queue": PROGRAM.format(set_up=QUEUE.format(True) + "listener.start()", finish="survey.records.join()"),
    "queue that the script serves": PROGRAM.format(set_up=QUEUE.format(False), finish="survey.records.join()")
    + "survey.listener.start()",
}


@table(PROGRAMS)
def test_each_line_is_in_the_file_once(script, program):
    script(program)

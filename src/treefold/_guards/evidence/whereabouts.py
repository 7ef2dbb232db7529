"""What only says where a job runs, and so is no input of it. docs/long-jobs.md has these lists."""

import re

from treefold._system.machine import is_the_nodes_own

_OF_A_SESSION = re.compile(
    r"""
    (SLURM|SRUN|SBATCH|SALLOC|PBS|LSB|LSF|SGE|KUBERNETES|DASK)_.* | JOB_ID | JOB_NAME | ENVIRONMENT
    # Solvers have fluxes, rays, terms and POD modes too.
    | FLUX_(JOB|TASK|KVS|PMI|URI|PROXY|TERMINUS|ENCLOSING)(_.*)? | POD_(NAME|NAMESPACE|IPS?|UID|NODE_NAME)
    | RAY_(JOB|RAYLET|NODE|HEAD|WORKER|CLUSTER|CLOUD|CLIENT|DASHBOARD|AUTH|USAGE|LD|ADDRESS|IP|PORT|[a-z]+)(_.*)?
    | PE | PE_HOSTFILE | NSLOTS | NHOSTS | NQUEUES | QUEUE | JOB_SCRIPT | RESTARTED | REQUEST | REQNAME | LS_JOBPID
    | __LSF_JOB_TMPDIR__ | RM_(CPUTASK\d+|MEM_AFFINITY) | NCPUS | SLINGSHOT_(VNIS|SVC_IDS|DEVICES|TCS)
    | (OMPI|ORTE|PRTE|PMI[X2]?|HYDRA|I_MPI_HYDRA)_.* | MPI_LOCAL.* | MPIR_CVAR_CH3_INTERFACE_HOSTNAME
    | (SSH|XDG|DBUS|SUDO|SYSTEMD|MEMORY_PRESSURE|VSCODE|JPY|PYTEST)_.* | INVOCATION_ID | JOURNAL_STREAM | KRB5CCNAME
    | HOME | USER | LOGNAME | MAIL | SHELL | HOST | (OLD)?PWD | SHLVL | _ | MOTD_SHOWN | TMP | .*_TMPDIR | .*SCRATCH
    | TERM(_PROGRAM.*|_SESSION_ID|INFO.*|CAP)? | COLOR(TERM|FGBG) | LS_COLORS | COLUMNS | LINES | TMUX(_PANE)?
    | STY | WINDOW(ID)? | DISPLAY | XAUTHORITY | GPG_TTY
    """,
    re.VERBOSE,
)
_GIVES_ACCESS = re.compile(
    r"""
    MASTER_(ADDR|PORT) | NCCL_COMM_ID | JAX_COORDINATOR_ADDRESS | GOOGLE_APPLICATION_CREDENTIALS
    | AWS_(ACCESS_KEY_ID|SECRET_ACCESS_KEY|SESSION_TOKEN|WEB_IDENTITY_TOKEN_FILE|CONTAINER_.*)
    | AZURE_(CLIENT_SECRET|STORAGE_KEY|STORAGE_SAS_TOKEN)
    """,
    re.VERBOSE,
)
_OF_A_MACHINE = re.compile(
    r"""
    /sys(/.*)? | /etc/(passwd|group|hosts?(name|\.conf)?|(nsswitch|resolv|gai)\.conf|machine-id|mtab|ld\.so\..*)
    | /etc/(ssh|ssl|pki|slurm|selinux)/.* | .*/os-release | .*/(ld-linux|libc\.so|libnss_|libpython)[^/]*
    | .*/pyvenv\.cfg
    """,
    re.VERBOSE,
)
_OF_A_PROFILE = re.compile(r"PATH|LD_.*|PYTHON.*|VIRTUAL_ENV|CONDA_.*|LANG(UAGE)?|LC_.*")
_PLAIN_TOOL = re.compile(r"(/usr)?/bin/(uname|hostname|lscpu|nproc|cat|cp|ln|mkdir|mv|rm|rmdir|sleep|true)")
PLAIN_TOOLS_VARIABLES = ("POSIXLY_CORRECT", "SIMPLE_BACKUP_SUFFIX", "VERSION_CONTROL")


def is_a_plain_tool(program: str) -> bool:
    """It describes the machine or moves bytes, and no other variables change more than its messages."""
    return bool(_PLAIN_TOOL.fullmatch(program))


def is_a_sessions_variable(name: str) -> bool:
    """The user's own code may compute with one, and then it counts."""
    return bool(_OF_A_SESSION.fullmatch(name)) or is_the_nodes_own(name) or is_a_rendezvous_or_credential(name)


def is_a_rendezvous_or_credential(name: str) -> bool:
    return bool(_GIVES_ACCESS.fullmatch(name))


def is_a_search_path_or_locale(name: str) -> bool:
    """Many installed libraries name these. What is found by a search counts by itself."""
    return bool(_OF_A_PROFILE.fullmatch(name))


def is_a_machines_file(path: str) -> bool:
    return bool(_OF_A_MACHINE.fullmatch(path))

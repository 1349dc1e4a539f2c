"""What the faults and the lab's runner borrow from the rest of the repository."""

import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / "bench"), str(ROOT / "tests/cluster")]

from deadly import MIB, OomKiller, limit_data  # noqa: E402
from harness.lab import UNDERSTUDY, Lab, LabError, flags, wait_for, with_port  # noqa: E402
from harness.load import GENERATOR, plant  # noqa: E402
from harness.ordinary_rows import limit_card  # noqa: E402
from harness.power_loss import open_disk, refuse_writes, unmount  # noqa: E402
from harness.servers import SERVERS, Server  # noqa: E402
from harness.shares import NO_IO_THREADS, ganesha, samba  # noqa: E402
from harness.slow_disk import SlowDisk, drop_from_cache  # noqa: E402
from operating import editing, hang_up, spawn_node, wait_carrying  # noqa: E402

FORGER = ROOT / "tests/cluster/forged_packets.py"

__all__ = ["FORGER", "GENERATOR", "MIB", "NO_IO_THREADS", "ROOT", "SERVERS", "UNDERSTUDY",
           "Lab", "LabError", "OomKiller", "Server", "SlowDisk", "drop_from_cache", "editing",
           "flags", "ganesha", "hang_up", "limit_card", "limit_data", "open_disk", "plant",
           "refuse_writes", "samba", "spawn_node", "unmount", "wait_carrying", "wait_for",
           "with_port"]

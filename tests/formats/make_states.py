"""Saves a group's three state folders twice: after a power loss, and after a clean stop.

record-release runs this. A release's archives are made with its own build, and never again.

Each holds the folders a, b and c, the configuration, and acknowledged.json: the tree as the server
last showed it to a client, and the notes that it held only in memory.
"""

import json
import mmap
import os
import random
import shutil
import stat
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parents[1] / "bench"))

from call_client import CallClient, build_call_server  # noqa: E402
from harness.lab import UNDERSTUDY, Lab  # noqa: E402

DATA = Path("/mnt/share")
AT_FDCWD = -100
ACL = struct.pack("I" + "HHi" * 5, 2, 1, 6, -1, 2, 4, 1234, 4, 4, -1, 16, 4, -1, 32, 0, -1)


def write_round(client, name):
    """One of everything, in a new folder. Returns the note that the server now holds in memory."""
    content = random.Random(name).randbytes
    client.call("mkdir", name, 0o755)
    client.write(f"{name}/plain", content(70_000))
    client.write(f"{name}/owned", b"private to " + name.encode())
    client.call("lchown", f"{name}/owned", 12, 34)
    client.call("chmod", f"{name}/owned", 0o4750)
    client.call("link", f"{name}/owned", f"{name}/hard")
    client.call("symlink", "owned", f"{name}/soft")
    client.call("mknod", f"{name}/fifo", stat.S_IFIFO | 0o600, 0)
    client.write(f"{name}/sparse", b"near")
    client.write(f"{name}/sparse", b"far", 8 << 30)
    client.call("truncate", f"{name}/sparse", 9 << 30)
    client.write(f"{name}/größe \n", b"")
    client.call("utimensat", AT_FDCWD, f"{name}/größe \n", struct.pack("4q", 1, 2, -86400, 5), 0)
    client.call("utimensat", AT_FDCWD, f"{name}/sparse", struct.pack("4q", 1, 2, 9 * 10**9, 7), 0)
    for path, key, value in (("plain", "user.colour", b"green"),
                             ("plain", "user.large", content(9000)),
                             ("plain", "trusted.mark", b"\0\1"),
                             ("plain", "system.posix_acl_access", ACL),
                             (".", "system.posix_acl_default", ACL)):
        client.call("lsetxattr", f"{name}/{path}", key, value, len(value), 0)
    client.write(f"{name}/inherits", b"its access list")
    client.write("imported", name.encode(), client.survey("imported")["imported"]["size"])

    # These two stay open.
    client.write(f"{name}/mapped", bytes(8192))
    file = client.call("open", f"{name}/mapped", os.O_RDWR)
    address = client.call("mmap", 0, 8192, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, file)
    client.call("store", address + 4090, b"stored through a mapping")
    client.write(f"{name}/orphan", b"unlinked" * 8192)
    client.call("open", f"{name}/orphan", os.O_RDONLY)
    client.call("unlink", f"{name}/orphan")

    client.write(f"/tmp/{name}", b"scratch")
    client.call("remember", f"{name}\n".encode())
    return f"{name}\n"


def start_with_oldest_processor(lab, name):
    """From its next start on, the server then uses only what every processor has."""
    shim = lab.folder / "oldest_processor.so"
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", shim, HERE / "oldest_processor.c"], check=True)
    lab.crash(name)
    lab.start(name, env=[f"LD_PRELOAD={shim}"])
    lab.wait_ready()


def archive(folder, name):
    version = subprocess.check_output([UNDERSTUDY, "--version"], text=True).split()[-1]
    subprocess.run(["tar", "--create", "--sparse", "--numeric-owner", "--sort=name", "--xz",
                    "--file", HERE / f"state-{version}-{name}.tar.xz", "-C", folder, "."],
                   check=True)


def save(ending, work):
    with Lab(work / "lab") as lab:
        lab.up(["/mnt/call-server"], data=[DATA], set=['user = "root"'])
        start_with_oldest_processor(lab, "c")
        lab.understudy("restart")
        client = CallClient(lab)
        notes = write_round(client, "before the checkpoint")
        for name in "abc":
            lab.understudy("export", "--from", name, f"/mnt/export-{ending}-{name}")
        notes += write_round(client, "after the checkpoint")
        lab.understudy("switchover")
        lab.wait_ready()
        first, second = lab.backups()
        if ending == "power-loss":
            lab.crash(first)
        notes += write_round(client, "last")
        client.call("rename", "before the checkpoint/plain", "last/moved")
        client.call("unlink", "before the checkpoint/inherits")
        acknowledged = {"tree": client.survey(), "notes": notes}
        if ending == "power-loss":
            primary = lab.primary()
            lab.crash(second)
            client.send("mkdir", "/tmp/never acknowledged", 0o755)
            time.sleep(0.05)
            lab.crash(primary)
        else:
            lab.stop("a", "b", "c")
        saved = work / "saved"
        saved.mkdir()
        for name in "abc":
            subprocess.run(["cp", "-a", lab.machine(name).state_folder, saved / name], check=True)
        shutil.copy(lab.config, saved)
    (saved / "acknowledged.json").write_text(json.dumps(acknowledged, indent=1))
    archive(saved, ending)


if __name__ == "__main__":
    subprocess.run(["mount", "-t", "tmpfs", "none", "/mnt"], check=True)
    build_call_server("/mnt/call-server")
    DATA.mkdir()
    (DATA / "imported").write_text("from the host, then ")
    for ending in ("power-loss", "clean-stop"):
        with tempfile.TemporaryDirectory() as work:
            save(ending, Path(work))

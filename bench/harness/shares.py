"""Debian's SMB and NFS servers, each set up with one share for the load generator."""

from __future__ import annotations

import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

from .servers import Server

USER, PASSWORD = "www-data", "understudy"
SMB_CONF = """
[global]
server role = standalone server
server min protocol = SMB3_00
smb ports = 445
log file = /var/log/samba/log.%m
logging = file
load printers = no
disable spoolss = yes
private dir = {folder}/state
state directory = {folder}/state
cache directory = {folder}/state
{settings}
[share]
path = {folder}/share
read only = no
"""
NO_IO_THREADS = "aio read size = 0\naio write size = 0"
GANESHA_CONF = """
NFS_CORE_PARAM {{ Protocols = 4; Enable_NLM = false; Enable_RQUOTA = false;
                 RPC_Max_Connections = 10000; }}
NFSV4 {{ RecoveryRoot = {folder}/state; }}
EXPORT {{ Export_Id = 1; Path = {folder}/share; Pseudo = /share; FSAL {{ Name = VFS; }}
         Access_Type = RW; Squash = none; SecType = sys; }}
"""


def make_folders(data: Path) -> None:
    for name in ("share", "state"):
        (data / name).mkdir(parents=True)
    data.chmod(0o755)


def smbclient(script: str) -> list[str]:
    return ["smbclient", "//server/share", "-U", f"{USER}%{PASSWORD}", "-t", "120", "-c", script]


def set_up_samba(data: Path, settings: str = "") -> list[str]:
    """Returns its command. Its user must be able to reach `data`."""
    make_folders(data)
    shutil.chown(data / "share", USER)
    file = data / "smb.conf"
    file.write_text(SMB_CONF.format(folder=data, settings=settings))
    subprocess.run(["smbpasswd", "-c", str(file), "-s", "-a", USER], check=True,
                   input=f"{PASSWORD}\n{PASSWORD}\n", text=True, capture_output=True)
    return ["/usr/sbin/smbd", "--foreground", "--no-process-group", "-s", str(file)]


def samba(data: Path, settings: str = NO_IO_THREADS) -> Server:
    # Bare servers would share these with the host, and with each other.
    private = [f"{name} = {data}/state/{name.split()[0]}"
               for name in ("lock directory", "pid directory", "ncalrpc dir")]
    command = set_up_samba(data, "\n".join([*private, settings]))
    return Server(command, 445, "smb", data,
                  {"export": "share", "user": USER, "password": PASSWORD})


def ganesha(data: Path) -> Server:
    make_folders(data)
    file = data / "ganesha.conf"
    file.write_text(GANESHA_CONF.format(folder=data))
    command = ["/usr/bin/ganesha.nfsd", "-F", "-L", "STDOUT", "-p", f"{data}/state/pid",
               "-f", str(file)]
    return Server(command, 2049, "nfs", data, {"export": "/share"})


SHARES: dict[str, Callable[[Path], Server]] = {"samba": samba, "ganesha": ganesha}

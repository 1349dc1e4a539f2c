"""A namespace over all of a lab's groups, which begin with the same files."""

from __future__ import annotations

import json
import shutil
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

from .lab import UNDERSTUDY
from .servers import Server
from .shares import PASSWORD, USER

SHARE = "office"


def describe(protocol: str, data: Path, folders: Mapping[str, Sequence[str]]) -> str:
    """`folders` has each group's. The first group has the accounts."""
    lines = [f'protocol = "{protocol}"', f'share = "{SHARE}"',
             f'files = "{data}/files"', f'state = "{data}/state"',
             f'accounts = "{next(iter(folders))}"' if protocol == "smb" else 'clients = "*"',
             *(['share_settings = "Squash = none;"'] if protocol == "nfs" else [])]
    for group, names in folders.items():
        lines += ["[[group]]", f'name = "{group}"', f"folders = {json.dumps(list(names))}"]
    return "\n".join(lines) + "\n"


def member(protocol: str, data: Path) -> Server:
    """The server of each group."""
    if protocol == "nfs":
        return Server(["/usr/bin/ganesha.nfsd", "-F", "-L", "STDOUT", "-p", "/run/ganesha.pid",
                       "-f", f"{data}/state/ganesha.conf"], 2049, "nfs", data,
                      {"export": f"/{SHARE}"})
    return Server(["/usr/sbin/smbd", "--foreground", "--no-process-group", "-s",
                   f"{data}/state/smb.conf"], 445, "smb", data,
                  {"export": SHARE, "user": USER, "password": PASSWORD})


def prepare_member(server: Server, understudy: Sequence[str] = (str(UNDERSTUDY),),
                   environment: Mapping[str, str] | None = None) -> Server:
    """Gives it the namespace's settings, and a user who may write at the top of the share."""
    for folder in ("files", "state/private"):
        (server.data / folder).mkdir(parents=True, exist_ok=True)
    server.data.chmod(0o755)
    shutil.chown(server.data / "files", USER)
    description, settings = server.data.with_name("member.toml"), Path(server.command[-1])
    description.write_text(describe(server.protocol, server.data, {"any": []}))
    settings.write_bytes(subprocess.check_output(
        [*understudy, "namespace", "settings", "any", "--file", description], env=environment))
    if server.protocol == "smb":
        subprocess.run(["pdbedit", "-s", settings, "-t", "-a", USER], check=True, text=True,
                       input=f"{PASSWORD}\n{PASSWORD}\n", capture_output=True)
    return server

"""A namespace over all of a lab's groups, which begin with the same files."""

from __future__ import annotations

import json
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


def member(protocol: str, data: Path, program: Path = UNDERSTUDY) -> Server:
    """The server of each group, with the settings that the namespace gives it. `data` must be a
    folder that the share's user can reach."""
    for folder in ("files", "state/private"):
        (data / folder).mkdir(parents=True)
    data.chmod(0o755)
    description = data.with_name("member.toml")
    description.write_text(describe(protocol, data, {"any": []}))
    file = data / "state" / ("smb.conf" if protocol == "smb" else "ganesha.conf")
    file.write_bytes(subprocess.run([program, "namespace", "settings", "any", "--file", description],
                                    check=True, stdout=subprocess.PIPE).stdout)
    if protocol == "nfs":
        command = ["/usr/bin/ganesha.nfsd", "-F", "-L", "STDOUT", "-p", "/run/ganesha.pid", "-f"]
        return Server([*command, str(file)], 2049, "nfs", data, {"export": f"/{SHARE}"})
    subprocess.run(["pdbedit", "-s", file, "-t", "-a", USER], check=True, text=True,
                   input=f"{PASSWORD}\n{PASSWORD}\n", capture_output=True)
    return Server(["/usr/sbin/smbd", "--foreground", "--no-process-group", "-s", str(file)], 445,
                  "smb", data, {"export": SHARE, "user": USER, "password": PASSWORD})

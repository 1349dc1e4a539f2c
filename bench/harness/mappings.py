"""Apache httpd, which by default sends a file by mapping 4 MiB of it at a time, and what replicas
hold in memory for mapped files."""

from __future__ import annotations

import os
from contextlib import suppress
from pathlib import Path

from .lab import Lab, Machine

MODULES = "/usr/lib/apache2/modules"


def apache(share: Path) -> list[str]:
    """The command. Its workers run as www-data, who must be able to reach `share`."""
    directives = [f"LoadModule mpm_event_module {MODULES}/mod_mpm_event.so",
                  f"LoadModule authz_core_module {MODULES}/mod_authz_core.so",
                  "ServerName server", "Listen 80", "User www-data", "Group www-data",
                  f"PidFile {share}/pid", f"DefaultRuntimeDir {share}", "ErrorLog /dev/stderr",
                  f"DocumentRoot {share}"]
    return ["/usr/sbin/apache2", "-DFOREGROUND", "-f", "/dev/null",
            *(word for directive in directives for word in ("-C", directive))]


def held_on(machine: Machine) -> int:
    sizes = {}
    for pid in machine.processes()[:2]:  # The runtime's processes all share the first's files.
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                if os.readlink(descriptor).startswith("/memfd:mapping"):
                    status = descriptor.stat()
                    sizes[status.st_ino] = status.st_blocks * 512
    return sum(sizes.values())


def held_for_mappings(lab: Lab) -> int:
    """In bytes, on the replica that holds the most."""
    return max(held_on(machine) for machine in lab.nodes() if machine.kind == "replica")

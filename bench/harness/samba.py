"""Debian's smbd in a lab, and SMB3 sessions with it from Debian's impacket."""

from __future__ import annotations

import random
import time
from pathlib import Path
from typing import Any
from unittest import mock

from impacket import nmb, nt_errors, smb3, smb3structs  # type: ignore[import]
from impacket.smbconnection import SMBConnection  # type: ignore[import]

from .lab import Lab, wait_for
from .shares import PASSWORD, USER, set_up_samba, smbclient

BLOCK = 4096


def prepare(folder: Path) -> dict[str, Any]:
    """Sets up a share and its user in an empty folder. Returns the arguments for Lab.up."""
    return {"server": set_up_samba(folder), "data": [folder / "share", folder / "state"]}


def wait_until_serving(lab: Lab) -> None:
    wait_for(lambda: lab.run(*smbclient("ls"), check=False).returncode == 0, "smbd", timeout=60)


class Client:
    """A session with an upload under way, and a lock on its own block of a file that all share.
    The library never reconnects."""

    def __init__(self, lab: Lab, number: int) -> None:
        self.number = number
        self.socket = lab.connect(445, timeout=60)
        with mock.patch.object(nmb.NetBIOSTCPSession, "_setup_connection",
                               return_value=self.socket):
            self.session = SMBConnection("server", "server",
                                         preferredDialect=smb3structs.SMB2_DIALECT_30)
        self.session.login(USER, PASSWORD)
        self.tree = self.session.connectTree("share")
        self.common, self.own = self.open("common"), self.open(f"upload{number}")
        self.chance = random.Random(number)
        self.sent = b""
        assert self.try_lock(number)

    def open(self, name: str) -> Any:
        return self.session.createFile(self.tree, name,
                                       creationDisposition=smb3structs.FILE_OPEN_IF)

    def try_lock(self, block: int) -> bool:
        # The library's own lock() cannot encode its argument.
        element = smb3structs.SMB2_LOCK_ELEMENT()
        element["Offset"], element["Length"] = block * BLOCK, BLOCK
        element["Flags"] = (smb3structs.SMB2_LOCKFLAG_EXCLUSIVE_LOCK
                            | smb3structs.SMB2_LOCKFLAG_FAIL_IMMEDIATELY)
        request = smb3structs.SMB2Lock()
        request["FileID"], request["LockCount"] = self.common, 1
        request["Locks"] = element.getData()
        link = self.session.getSMBServer()
        packet = link.SMB_PACKET()
        packet["Command"], packet["TreeID"] = smb3structs.SMB2_LOCK, self.tree
        packet["Data"] = request
        status = link.recvSMB(link.sendSMB(packet))["Status"]
        if status not in (nt_errors.STATUS_SUCCESS, nt_errors.STATUS_LOCK_NOT_GRANTED):
            raise smb3.SessionError(status)
        return bool(status == nt_errors.STATUS_SUCCESS)

    def upload_more(self) -> None:
        block = self.chance.randbytes(BLOCK)
        self.session.writeFile(self.tree, self.own, block, len(self.sent))
        self.sent += block
        self.check_upload(self.chance.randrange(0, len(self.sent), BLOCK), BLOCK)

    def check_upload(self, offset: int, size: int) -> None:
        stored = self.session.readFile(self.tree, self.own, offset, size, singleCall=False)
        assert stored == self.sent[offset:offset + size]

    def save(self, size: int) -> float:
        """Saves a small file as an editor does, and reads it back. Returns the save's seconds."""
        content = self.chance.randbytes(size)
        start = time.monotonic()
        file = self.open(f"memo{self.number}")
        self.session.writeFile(self.tree, file, content)
        self.session.getSMBServer().flush(self.tree, file)
        self.session.closeFile(self.tree, file)
        took = time.monotonic() - start
        file = self.open(f"memo{self.number}")
        assert self.session.readFile(self.tree, file, 0, size, singleCall=False) == content
        self.session.closeFile(self.tree, file)
        return took

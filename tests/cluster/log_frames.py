"""The writes in a replica's log, as docs/formats.md lays them out."""

import struct
from pathlib import Path
from typing import NamedTuple

BLOCK = 4096
HEADER = struct.Struct("<5Q4I")


class Frame(NamedTuple):
    sequence: int
    offset: int
    path: Path
    payloads: bytes

    def overwrite(self, at, data):
        with open(self.path, "r+b") as file:
            file.seek(self.offset + at)
            file.write(data)


def frames(lab, name):
    """Oldest first. Only for a young log, whose files have not been reused."""
    found = []
    for path in (lab.machine(name).state_folder / "log/current").glob("*.segment"):
        content = path.read_bytes()
        for at in range(0, len(content) - HEADER.size, BLOCK):
            _, salt, sequence, offset, _, _, _, records, _ = HEADER.unpack_from(content, at)
            if salt and offset == at:
                found.append(Frame(sequence, at, path, content[at + HEADER.size:at + records]))
    return sorted(found)

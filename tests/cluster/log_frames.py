"""The writes in a replica's log, as src/log/README.md lays them out."""

import struct
from pathlib import Path
from typing import NamedTuple

from harness.recovery import SECTOR, SECTOR_CONTENT, content_of

BLOCK = 4096
HEADER = struct.Struct("<6Q4I")


class Frame(NamedTuple):
    sequence: int
    offset: int
    path: Path
    payloads: bytes

    def overwrite(self, at, data):
        with open(self.path, "r+b") as file:
            file.seek(self.offset + at)
            file.write(data)


def frames_in(path):
    """Also the old ones whose headers a reused file still has."""
    sectors = path.read_bytes()
    content = content_of(sectors)
    for at in range(0, len(sectors) - HEADER.size, BLOCK):
        _, salt, sequence, offset, *_, records, _ = HEADER.unpack_from(sectors, at)
        if salt and offset == at:
            start = at // SECTOR * SECTOR_CONTENT
            yield Frame(sequence, at, path, content[start + HEADER.size:start + records])


def frames(lab, name):
    """Oldest first. Only for a young log, whose files have not been reused."""
    paths = (lab.machine(name).state_folder / "log/current").glob("*.segment")
    return sorted(frame for path in paths for frame in frames_in(path))

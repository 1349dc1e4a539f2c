"""A log's last write goes bad while its replica is down."""

import ctypes
import struct

from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from harness.recovery import SECTOR, SECTOR_CONTENT, holding
from log_frames import BLOCK, HEADER, frames


def hash_of(data):
    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    xxh3.restype = ctypes.c_uint32
    return xxh3(data, ctypes.c_size_t(len(data)))


def undo(frame):
    """Puts blank sectors back, as if it was never begun. Zeros would be damage themselves."""
    salt = HEADER.unpack_from(frame.path.read_bytes(), frame.offset)[1]
    blank = bytes(SECTOR_CONTENT) + struct.pack("<2I", 2, 0)
    for at in range(0, BLOCK, SECTOR):
        address = struct.pack("<3Q", salt, int(frame.path.stem), frame.offset + at)
        frame.overwrite(at, blank + struct.pack("<I", hash_of(blank) ^ hash_of(address)))


def test_damage_to_a_long_last_write_is_noticed(start_lab):
    lab = start_lab(EVALUATOR)
    with lab.connect(7000, timeout=30) as client:
        for text in ("precious" * 100, "so the crash cannot tear the write before"):
            assert evaluate(client, "1 #" + text) == "1"
            wait_for(lambda: holding(lab.machine("c").state_folder, text.encode()), "c to store it")
    lab.crash("c")
    log = frames(lab, "c")
    last = max(at for at, each in enumerate(log) if b"precious" in each.payloads)
    for later in log[last + 1:]:  # So that none shows that it was durable.
        undo(later)
    log[last].overwrite(600, b"\xffrot\xff")
    lab.start("c")
    lab.wait_ready()
    assert "the log is damaged" in lab.machine("c").log.read_text()

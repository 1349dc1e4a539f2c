"""Mapped files on a real cluster. tests/syscalls compares them with Linux's."""

import mmap
import os
import signal
import zlib

import pytest
from evaluator import EVALUATOR, evaluate
from harness.mappings import held_for_mappings
from misbehaving import misbehaving_server, needs_rdrand

MIB = 1 << 20
LIMIT = 64 * MIB


@pytest.fixture
def start(start_lab, data):
    """Returns a lab, and a function that has its server evaluate an expression."""
    def start(*settings):
        lab = start_lab(EVALUATOR, data=[data],
                        set=[f'memory_limit="{LIMIT // MIB} MiB"', *settings])
        connection = lab.connect(7000, timeout=60)
        return lab, lambda expression: evaluate(connection, expression)

    return start


def map_file(server, name, **options):
    assert server(f"len({name} := __import__('mmap').mmap(os.open('file', os.O_RDWR), 0, "
                  f"**{options}))").isdigit()


def test_a_file_larger_than_the_memory_limit_is_read_and_written_through(start, data, tmp_path):
    size = 3 * LIMIT
    before = os.urandom(MIB) * (size // MIB)
    (data / "file").write_bytes(before)
    lab, server = start()
    libraries = held_for_mappings(lab)
    map_file(server, "private", flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ)
    map_file(server, "shared")
    assert server("shared[0]") == str(before[0])
    assert held_for_mappings(lab) - libraries < 2 * MIB

    checksum = "__import__('zlib').crc32(private)"
    assert server(checksum) == str(zlib.crc32(before))
    after = b"".join(bytes([n]) * MIB for n in range(size // MIB))
    server(f"[shared.write(bytes([n]) * {MIB}) for n in range({size // MIB})]")
    assert 0 < held_for_mappings(lab) - libraries < LIMIT / 4

    exporter = lab.backups()[0]
    lab.understudy("export", "--from", exporter, tmp_path / "export")
    assert zlib.crc32((tmp_path / f"export{data}/file").read_bytes()) == zlib.crc32(after)
    # The exporter starts from the checkpoint that it has just cut, and the others from the log.
    lab.crash("a", "b", "c")
    lab.start()
    assert server(checksum) == str(zlib.crc32(after))
    lab.wait_ready()
    assert [each["divergences"] for each in lab.group()["replicas"]] == [0, 0, 0]


def test_a_store_into_a_hole_needs_room_only_for_its_page(start, data):
    (data / "file").touch()
    os.truncate(data / "file", 1024 * MIB)
    _, server = start('volume_limit="4 MiB"')
    map_file(server, "pages")

    def store_in_child(offset):
        return int(server(f"os.waitpid(os.fork() or pages.__setitem__({offset}, 1) or os._exit(0), "
                          "0)[1] & 127"))

    assert store_in_child(0) == 0
    assert "No space" in server("fill('filler')")
    assert [store_in_child(offset) for offset in (1, 500 * MIB)] == [0, signal.SIGBUS]
    assert server(f"pages[{500 * MIB}], os.unlink('filler')") == "(0, None)"
    assert store_in_child(500 * MIB) == 0
    assert server(f"pages[:3], pages[{500 * MIB}], os.stat('file').st_blocks") == str(
        (b"\1\1\0", 1, 16))


def test_exports_whose_mapped_bytes_differ_have_different_times(start, data, tmp_path):
    (data / "file").write_bytes(bytes(16 * MIB))
    lab, server = start()
    map_file(server, "pages")
    times = set()
    for value in (1, 2, 3):
        server(f"pages.__setitem__(-1, {value})")
        lab.understudy("export", tmp_path / str(value))
        exported = tmp_path / f"{value}{data}/file"
        assert exported.read_bytes()[-1] == value
        times.add(exported.stat().st_mtime_ns)
    assert len(times - {(data / "file").stat().st_mtime_ns}) == 3


@needs_rdrand
def test_a_store_that_differs_between_replicas_reaches_no_export_unnoticed(
        start_lab, data, tmp_path):
    lab = start_lab(misbehaving_server(tmp_path, "store-rdrand"), data=[data])
    with lab.connect(7000) as connection:
        connection.sendall(b"x")
        assert connection.recv(1) == b"x"
    exports = set()
    for name in lab.backups():
        if lab.understudy("export", "--from", name, tmp_path / name, check=False).returncode == 0:
            exports.add(zlib.crc32((tmp_path / f"{name}{data}/file").read_bytes()))
    assert len(exports) <= 1
    assert "not deterministic" in lab.understudy("status", check=False).stdout

"""A sector of a stored file cannot be read. The replica names the file, and mends itself."""

import subprocess

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from harness.recovery import copies_made_by, holding, replica

# Stands in for the disk. The sector fails until the file is replaced or the sector written.
BAD_SECTOR = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int touches(int fd, size_t size, off_t at) {
  struct stat file, bad;
  return !fstat(fd, &file) && !stat(getenv("BAD_FILE"), &bad) && file.st_ino == bad.st_ino &&
         (size_t)(atol(getenv("BAD_OFFSET")) - at) < size;
}
ssize_t pread(int fd, void* into, size_t size, off_t at) {
  return touches(fd, size, at) ? (errno = EIO, -1) : syscall(SYS_pread64, fd, into, size, at);
}
ssize_t read(int fd, void* into, size_t size) {
  if (touches(fd, size, lseek(fd, 0, SEEK_CUR))) return errno = EIO, -1;
  return syscall(SYS_read, fd, into, size);
}
ssize_t pwrite(int fd, const void* from, size_t size, off_t at) {
  if (touches(fd, size, at)) unlink(getenv("BAD_FILE"));
  return syscall(SYS_pwrite64, fd, from, size, at);
}
"""


@pytest.fixture(scope="module")
def bad_sector(tmp_path_factory):
    library = tmp_path_factory.mktemp("bad_sector") / "bad_sector.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"], input=BAD_SECTOR,
                   text=True, check=True)
    return library


@pytest.mark.parametrize("name, offset, may_copy", [
    ("log/current/N.segment", None, True),
    ("log/current/label", 0, True),
    ("version", 0, False),
    ("volume/manifest", 0, False),
    ("volume/manifest", -1, False),
    ("volume/scrub", 0, False),
    ("volume/damaged", 0, True),
])
def test_an_unreadable_sector_is_mended(start_lab, data, tmp_path, bad_sector, name, offset,
                                        may_copy):
    lab = start_lab(EVALUATOR, data=data)
    state = lab.machine("c").state_folder
    with lab.connect(7000) as connection:
        for number in range(3):
            evaluate(connection, f"open('note', 'w').write('written {number}')")
        wait_for((state / "volume/scrub").exists, "c's files")
        [last_request] = wait_for(lambda: holding(state, b"written 2"), "c to store it")
        lab.crash("c")
        path = state / name
        if name == "volume/damaged":
            path.write_text("found earlier")
        if offset is None:
            path, offset = last_request
        (tmp_path / "bad").hardlink_to(path)
        copies = copies_made_by(lab, "c")
        lab.start("c", env=[f"LD_PRELOAD={bad_sector}", f"BAD_FILE={tmp_path}/bad",
                            f"BAD_OFFSET={offset % path.stat().st_size}"])
        wait_for(lambda: replica(lab, "c")["ready"], "c to be ready")
        assert any(str(path) in line and "be read" in line
                   for line in lab.machine("c").log.read_text().splitlines())
        assert may_copy or copies_made_by(lab, "c") == copies
        lab.understudy("switchover", "--to", "c")
        assert evaluate(connection, "open('note').read()") == "written 2"
    wait_for(lambda: not path.exists() or not path.samefile(tmp_path / "bad"), "a new file")

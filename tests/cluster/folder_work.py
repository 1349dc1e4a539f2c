"""Runs inside a group, and works on a folder that may be moving: `folder_work.py JOB PATH...`."""

import contextlib
import errno
import fcntl
import hashlib
import json
import mmap
import os
import random
import stat
import struct
import subprocess
import sys
import time

MEBIBYTE = 1 << 20
FICLONE = 0x40049409
GO_ON = "/run/go-on"
REFUSALS = errno.EBUSY, errno.ESTALE


def access_list(user):
    entries = [(1, 7, -1), (2, 5, user), (4, 5, -1), (16, 5, -1), (32, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *each) for each in entries)


def plant(top):
    """One of everything that a folder can hold."""
    os.chdir(top)
    chance = random.Random(1)
    os.makedirs("deep/" + "d" * 255)
    os.mkdir(b"not \xff UTF-8,\n\\")
    for name, size in [("empty", 0), ("small", 5), ("deep/plain", 9), ("large", 3 * MEBIBYTE + 1)]:
        with open(name, "wb") as file:
            file.write(chance.randbytes(size))
    with open("sparse", "wb") as file:
        for offset in (0, 8192, 5 * MEBIBYTE - 3, 1 << 40):
            os.pwrite(file.fileno(), b"island", offset)
        file.truncate(1 << 41)
    with open("large", "rb") as original, open("clone", "wb") as clone:
        fcntl.ioctl(clone, FICLONE, original.fileno())
    os.link("small", "deep/same")
    os.symlink("../nowhere", "deep/link")
    os.mkfifo("pipe")
    os.mknod("device", stat.S_IFCHR | 0o600, os.makedev(1, 3))
    for number, name in enumerate([".", "deep", "small", "deep/link", "large"]):
        os.lchown(name, 1000 + number, 2000 + number)
    os.chmod("large", 0o6755)
    os.chmod("deep", 0o3750)
    for name in ("user.DosStream.note:$DATA", "security.NTACL", "trusted.x"):
        os.setxattr("small", name, chance.randbytes(6000))
    # deep/plain came before it, and so has no list.
    os.setxattr("deep", "system.posix_acl_default", access_list(7))
    os.setxattr("empty", "system.posix_acl_access", access_list(8))
    os.utime("small", ns=(-10**15, 2**33 * 10**9 + 1))
    os.utime("deep/link", ns=(1, 2), follow_symlinks=False)
    os.chdir("deep")
    for _ in range(20):  # Beyond PATH_MAX.
        os.chdir("d" * 255)
        os.mkdir("d" * 255)


def content_of(name):
    """Its size, where it has data, and a digest of each block that is not all zeros."""
    digest, extents, end = hashlib.sha256(), [], 0
    with open(name, "rb") as file:
        size = os.fstat(file.fileno()).st_size
        with contextlib.suppress(OSError):
            while True:
                start = os.lseek(file.fileno(), end, os.SEEK_DATA)
                end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
                extents.append([start, end])
                for offset in range(start, end, 4096):
                    if (block := os.pread(file.fileno(), 4096, offset)).strip(b"\0"):
                        digest.update(b"%d " % offset + block)
    return [size, extents, digest.hexdigest()]


def describe(name, path, inodes):
    facts = os.lstat(name)
    found = {path: {
        "facts": [facts.st_mode, facts.st_uid, facts.st_gid, facts.st_nlink, facts.st_rdev],
        "times": [facts.st_atime_ns, facts.st_mtime_ns],
        "first name": inodes.setdefault(facts.st_ino, path),
        "attributes": {each: os.getxattr(name, each, follow_symlinks=False).hex()
                       for each in os.listxattr(name, follow_symlinks=False)},
        "content": (content_of(name) if stat.S_ISREG(facts.st_mode) else
                    os.readlink(name) if stat.S_ISLNK(facts.st_mode) else None)}}
    if stat.S_ISDIR(facts.st_mode):
        os.chdir(name)
        for child in sorted(os.listdir()):
            found |= describe(child, f"{path}/{child}", inodes)
        os.chdir("..")
    return found


def show(top):
    print(json.dumps(describe(top, "", {})))


def with_file(name, work):
    file = os.open(name, os.O_RDWR)
    try:
        work(file)
    finally:
        os.close(file)


def choose_change(chance):
    """Each makes one call that changes anything. The dates that files are given hide all others."""
    def place():
        return "/".join(chance.choice("abcd") for _ in range(chance.randint(1, 3)))

    one, other, number = place(), place(), chance.randrange(4 * MEBIBYTE)
    content = chance.randbytes(chance.choice([1, 5000, 300_000]))
    return chance.choice([
        lambda top: os.mkdir(f"{top}/{one}"),
        lambda top: os.rmdir(f"{top}/{one}"),
        lambda top: os.mknod(f"{top}/{one}"),
        lambda top: os.mknod(f"{top}/{one}"),
        lambda top: os.unlink(f"{top}/{one}"),
        lambda top: os.rename(f"{top}/{one}", f"{top}/{other}"),
        lambda top: os.link(f"{top}/{one}", f"{top}/{other}"),
        lambda top: os.truncate(f"{top}/{one}", number),
        lambda top: os.chown(f"{top}/{one}", number, number),
        lambda top: os.setxattr(f"{top}/{one}", f"user.{number % 2}", content[:100]),
        lambda top: os.removexattr(f"{top}/{one}", f"user.{number % 2}"),
        lambda top: os.setxattr(f"{top}/{one}", "system.posix_acl_default", access_list(number)),
        lambda top: os.utime(f"{top}/{one}", (0, 0)),
        *[lambda top: with_file(f"{top}/{one}", lambda file: os.pwrite(file, content, number))] * 5,
    ])


def churn(top, twin):
    """Makes each change that the folder confirms in its twin too, until the folder is closed."""
    chance, count = random.Random(os.urandom(8)), 0
    folder = f"/proc/self/fd/{os.open(top, os.O_PATH)}"
    while True:
        change = choose_change(chance)
        try:
            change(folder)
        except OSError as error:
            if error.errno in REFUSALS:
                return print(count)
            continue
        change(twin)
        if (count := count + 1) == 100:
            print("under way", flush=True)


def try_calls(top):
    """Opens a file in it. For each line of input, prints how each call on that ends."""
    folder, file = os.open(top, os.O_RDONLY), os.open(f"{top}/file", os.O_RDWR | os.O_CREAT)
    outside = os.open("/tmp/outside", os.O_RDWR | os.O_CREAT)
    for each in (file, outside):
        os.write(each, bytes(4096))
    calls = {
        "read": lambda: os.pread(file, 1, 0),
        "write": lambda: os.pwrite(file, b"x", 0),
        "stat": lambda: os.fstat(file),
        "truncate": lambda: os.ftruncate(file, 4096),
        "allocate": lambda: os.posix_fallocate(file, 0, 1),
        "copy in": lambda: os.copy_file_range(outside, file, 1, 0, 0),
        "copy out": lambda: os.copy_file_range(file, outside, 1, 0, 0),
        "send": lambda: os.sendfile(file, outside, 0, 1),
        "clone": lambda: fcntl.ioctl(file, FICLONE, outside),
        "map": lambda: mmap.mmap(file, 1).close(),
        "lock": lambda: (fcntl.lockf(file, fcntl.LOCK_EX), fcntl.lockf(file, fcntl.LOCK_UN)),
        "chmod": lambda: os.fchmod(file, 0o600),
        "chown": lambda: os.fchown(file, 1, 1),
        "date": lambda: os.utime(file),
        "attribute": lambda: os.setxattr(file, "user.x", b""),
        "reopen": lambda: os.close(os.open(f"/proc/self/fd/{file}", os.O_WRONLY)),
        "link": lambda: (os.link(f"/proc/self/fd/{file}", "link", dst_dir_fd=folder),
                         os.unlink("link", dir_fd=folder)),
        "make": lambda: (os.mkdir("new", dir_fd=folder), os.rmdir("new", dir_fd=folder)),
        "unnamed": lambda: os.close(os.open(".", os.O_TMPFILE | os.O_RDWR, dir_fd=folder)),
        "list": lambda: os.listdir(folder),
        "chmod the folder": lambda: os.fchmod(folder, 0o770),
    }

    def outcome(call):
        try:
            call()
            return "done"
        except OSError as error:
            return errno.errorcode[error.errno]

    for _ in sys.stdin:
        print(json.dumps({name: outcome(call) for name, call in calls.items()}), flush=True)


def relay(last_question, *agent):
    """Stands in front of an agent, and holds its answer to such a question back until GO_ON."""
    real = subprocess.Popen(agent, stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def read(stream):
        size = stream.read(8)
        return size and size + stream.read(int.from_bytes(size, "little"))

    while order := read(sys.stdin.buffer):
        real.stdin.write(order)
        if order[8] != 0:
            continue
        real.stdin.flush()
        reply = read(real.stdout)
        if order[9] == int(last_question) and not os.path.exists(GO_ON):
            print("stuck", file=sys.stderr, flush=True)
            while not os.path.exists(GO_ON):
                time.sleep(0.1)
        sys.stdout.buffer.write(reply)
        sys.stdout.flush()


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])

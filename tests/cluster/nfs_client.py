"""An NFSv4 session from Debian's libnfs, which is told never to reconnect.

The library makes its own socket, so each session is a process on the client machine. It takes one
call on each line of its input.
"""

import ast
import ctypes
import os
import subprocess
import sys

F_TLOCK, F_ULOCK = 1, 2  # As the library numbers them.
LOCKED_BYTES = 100


class Session:
    def __init__(self, export, name, server):
        self.library = ctypes.CDLL("libnfs.so.13")
        self.library.nfs_init_context.restype = ctypes.c_void_p
        self.library.nfs_get_error.restype = ctypes.c_char_p
        self.context = ctypes.c_void_p(self.library.nfs_init_context())
        self.library.nfs_set_version(self.context, 4)
        self.library.nfs4_set_client_name(self.context, name.encode())
        self.library.nfs_set_autoreconnect(self.context, 0)
        self.library.nfs_set_timeout(self.context, 120_000)
        self.call("mount", server, export)

    def call(self, name, *arguments):
        arguments = [each.encode() if isinstance(each, str) else each for each in arguments]
        result = getattr(self.library, f"nfs_{name}")(self.context, *arguments)
        if result < 0:
            raise OSError(-result, self.library.nfs_get_error(self.context).decode())
        return result

    def open(self, path, flags=os.O_RDWR):
        file = ctypes.c_void_p()
        self.call("open2", path, flags, 0o644, ctypes.byref(file))
        return file.value

    def write(self, file, offset, data):
        return self.call("pwrite", ctypes.c_void_p(file), ctypes.c_uint64(offset),
                         ctypes.c_uint64(len(data)), data)

    def read(self, file, offset, size):
        buffer = ctypes.create_string_buffer(size)
        count = self.call("pread", ctypes.c_void_p(file), ctypes.c_uint64(offset),
                          ctypes.c_uint64(size), buffer)
        return buffer.raw[:count]

    def lock(self, file):
        self.call("lockf", ctypes.c_void_p(file), F_TLOCK, ctypes.c_uint64(LOCKED_BYTES))

    def unlock(self, file):
        self.call("lockf", ctypes.c_void_p(file), F_ULOCK, ctypes.c_uint64(LOCKED_BYTES))


class Client:
    """Has the methods of Session."""

    def __init__(self, lab, export, name, server="server"):
        self.process = lab.spawn(sys.executable, __file__, export, name, server, text=True,
                                 stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def __getattr__(self, method):
        def call(*arguments):
            print((method, arguments), file=self.process.stdin, flush=True)
            result, error = ast.literal_eval(self.process.stdout.readline())
            if error:
                raise OSError(error)
            return result

        return call


def main():
    session = Session(*sys.argv[1:])
    for line in sys.stdin:
        method, arguments = ast.literal_eval(line)
        try:
            print((getattr(session, method)(*arguments), None), flush=True)
        except OSError as error:
            print((None, str(error)), flush=True)


if __name__ == "__main__":
    main()

"""What the clients of any file server do, and what they must find."""

# A client's open files. LOG is only appended to, and locked. RIVAL opens the same file again.
ROOT, LOG, RIVAL, BLOB, SCATTERED = range(5)
BLOCK, BULK_BLOCKS = 50_000, 4
LOG_FILES = f"audit*-{LOG}"


class FileScript:
    """One client's requests. Each method gives batches, and a batch is sent in one piece.

    A server may run pipelined requests in any order, so those of a batch never depend on each
    other. A later batch may depend on what `hear` was told.
    """

    def __init__(self, run, name, random, export):
        self._name, self._random, self._export = f"{run}-{name}", random, export
        self._sizes = {LOG: 0, SCATTERED: 0}
        self._heard = None

    def hear(self, reply):
        self._heard = reply

    def begin(self):
        yield from self.visit()
        for handle in LOG, BLOB, SCATTERED, RIVAL:
            yield from self._open(handle)
        yield [self._lock(LOG)]

    def streamed(self):
        return self._extend(SCATTERED)

    def step(self):
        then = self._random.choice([
            lambda: self._stat(LOG), lambda: self._lock(RIVAL),
            lambda at=max(self._sizes[LOG] - 200, 0): self._read(LOG, at)])
        return [[self._extend(LOG)], [then()]]

    def upload(self):
        return [[self._write(BLOB, block * BLOCK, self._random.randbytes(BLOCK))
                 for block in range(BULK_BLOCKS)]]

    def download(self):
        return [[self._read(BLOB, block * BLOCK) for block in range(BULK_BLOCKS)]]

    def end(self):
        return [[self._read(handle, offset)] for handle, size in self._sizes.items()
                for offset in range(0, size + 1, BLOCK)] + [[self._lock(RIVAL)]]

    def prepare_farewell(self):
        yield from self.visit()
        yield from self._open(BLOB)
        yield [self._write(BLOB, 0, self._random.randbytes(BLOCK))]

    def farewell(self):
        return self._read(BLOB, 0)

    def _file_name(self, handle):
        return f"{self._name}-{LOG if handle == RIVAL else handle}"

    def _extend(self, handle):
        data = self._random.randbytes(self._random.randint(1, 40))
        self._sizes[handle] += len(data)
        return self._write(handle, self._sizes[handle] - len(data), data)


class File:
    """One that no other client touches."""

    def __init__(self):
        self._data, self._inode, self._modified = bytearray(), None, ()

    def read(self, offset, count):
        return self._data[offset:offset + count]

    def write(self, offset, data):
        self._data[offset:offset + len(data)] = data

    def accepts_attributes(self, inode, size, *modified):
        before, self._modified = self._modified, modified
        self._inode = self._inode or inode
        return (inode, size) == (self._inode, len(self._data)) and modified >= before


def tag(message):
    return message[1]


def shared_faults(_exchanges):
    return []


def clock_reading(_exchange):
    return None

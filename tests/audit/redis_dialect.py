"""What the clients say to Redis, and what it must answer."""

import itertools

BULK_BYTES, FAREWELL_BYTES = 200_000, 50_000


def encoded(words):
    return [word if isinstance(word, bytes) else str(word).encode() for word in words]


def command(*words):
    words = encoded(words)
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in words)


def parse(buffer, at=0):
    """Returns (value, end), or None if the buffer ends first."""
    line_end = buffer.find(b"\r\n", at)
    if line_end < 0:
        return None
    kind, line, at = buffer[at:at + 1], bytes(buffer[at + 1:line_end]), line_end + 2
    if kind in (b"+", b"-"):
        return line.decode(), at
    if kind == b":":
        return int(line), at
    if kind == b"$":
        end = at + int(line)
        if end < at:
            return None, at
        if len(buffer) < end + 2:
            return None
        if buffer[end:end + 2] != b"\r\n":
            raise ValueError("a string does not end where it should")
        return bytes(buffer[at:end]), end + 2
    if kind != b"*":
        raise ValueError(f"no message starts with {bytes(kind)}")
    items = []
    for _ in range(int(line)):
        if not (parsed := parse(buffer, at)):
            return None
        items.append(parsed[0])
        at = parsed[1]
    return items, at


def tag(_message):
    """Replies come in the order of the requests."""
    return 0


class Script:
    """One client's requests. Each method returns batches, and a batch is sent in one piece."""

    _command = staticmethod(command)

    def __init__(self, run, name, random, _export):
        self._random, self._serial = random, itertools.count()
        self._counter = f"{run}:counter"
        self._log, self._set, self._blob = (f"{run}:{name}:{key}" for key in ("log", "set", "blob"))

    def visit(self):
        return self._log_in() + [self._count()]

    def begin(self):
        return self._log_in() + [[self._command("CLIENT", "ID"),
                                  self._command("SADD", self._set, *"abcdefgh"), self.streamed()]]

    def streamed(self):
        data = self._random.randbytes(self._random.randint(1, 40))
        return self._command("APPEND", self._log, data)

    def step(self):
        choices = [
            [self.streamed()], [self.streamed(), self._command("GETRANGE", self._log, -200, -1)],
            [self._command("SADD", self._set, f"m{next(self._serial)}"),
             self._command("SPOP", self._set)],
            [self._command("CLIENT", "ID")], self._count()]
        return [sum(self._random.sample(choices, self._random.randint(1, 3)), [])]

    def upload(self):
        return [[self._command("SET", self._blob, self._random.randbytes(BULK_BYTES))]]

    def download(self):
        return [[self._command("GET", self._blob)]]

    def end(self):
        return [[self._command("GET", self._log), self._command("SMEMBERS", self._set)]]

    def prepare_farewell(self):
        return [*self._log_in(),
                [self._command("SET", self._blob, self._random.randbytes(FAREWELL_BYTES))]]

    def farewell(self):
        return self.download()[0][0]

    def hear(self, _reply):
        """No request depends on one."""

    def _log_in(self):
        return []

    def _count(self):
        return [self._command("INCR", self._counter), self._command("TIME")]


class Model:
    """One client's keys, which no other touches."""

    def __init__(self):
        self._strings, self._members = {}, set()
        self._identity = None

    def accepts(self, request, reply):
        verb, *words = request
        return getattr(self, "_on_" + verb.decode().lower())(reply, *words)

    def _on_append(self, reply, key, value):
        self._strings.setdefault(key, bytearray()).extend(value)
        return reply == len(self._strings[key])

    def _on_set(self, reply, key, value):
        self._strings[key] = value
        return reply == "OK"

    def _on_get(self, reply, key):
        return reply == self._strings.get(key)

    def _on_getrange(self, reply, key, first, _last):
        return reply == self._strings[key][int(first):]

    def _on_sadd(self, reply, _key, *members):
        self._members.update(members)
        return reply == len(members)

    def _on_spop(self, reply, _key):
        present = reply in self._members
        self._members.discard(reply)
        return present

    def _on_smembers(self, reply, _key):
        return sorted(reply) == sorted(self._members)

    def _on_client(self, reply, _id):
        self._identity = self._identity or reply
        return reply == self._identity

    def _on_time(self, reply):
        return len(list(map(int, reply))) == 2

    def _on_incr(self, reply, _key):
        return isinstance(reply, int)


def appends(_exchanges):
    """Redis keeps its keys in memory, so an export owes them nothing."""
    return []


def shared_faults(exchanges):
    """The counter that all clients share gives out 1, 2, 3, ..., in the order of real time."""
    counts = sorted((each for each in exchanges
                     if each.request[0] == b"INCR" and isinstance(each.reply, int)),
                    key=lambda each: each.reply)
    unanswered = sum(each.request[0] == b"INCR" and each.answered is None for each in exchanges)
    previous, latest_start = 0, 0
    for each in counts:
        unanswered -= max(each.reply - previous - 1, 0)
        if each.reply == previous or unanswered < 0:
            yield each.answered, f"the shared counter went from {previous} to {each.reply}"
            unanswered = max(unanswered, 0)
        if each.answered < latest_start:
            yield each.answered, f"count {each.reply} came before a lower one was asked for"
        previous, latest_start = each.reply, max(latest_start, each.asked)


def clock_reading(exchange):
    if exchange.request[0] == b"TIME" and isinstance(exchange.reply, list):
        return int(exchange.reply[0]) + int(exchange.reply[1]) / 1e6
    return None

"""Clients with Linux's own SMB, NFS and 9P code: guests on Debian's kernel, in a lab.

    one, two = boot_desks(lab)
    one.run("mount -t nfs server:/share /mnt")

They are emulated, so each command takes a tenth of a second or more. They see the lab's /usr and
/etc, and so its names. They end with the lab.
"""

import contextlib
import queue
import shlex
import subprocess
import threading

from harness.lab import ROOT, LabError

KERNEL = ROOT / "tests/old_kernel"
CLIENT = "10.1.0.2"
END = "--- status "
# Linux's SMB client would load these amid its handshake, which it gives up after 20 s.
LOAD_CIPHERS = """python3 -S -c 'from _socket import *
for each in [("aead", "gcm(aes)"), *(("hash", name) for name in (
        "sha512", "hmac(md5)", "hmac(sha256)", "cmac(aes)"))]:
    socket(AF_ALG, SOCK_SEQPACKET).bind(each)' && """


class Desk:
    """One root shell, which keeps its variables and open files from one command to the next."""

    def __init__(self, lab, number):
        self.name, self.address, tap = f"desk{number}", f"10.1.0.{10 + number}", f"tap{number}"
        lab.run("sh", "-ec", f"""ip tuntap add {tap} mode tap; ip link set {tap} up
            ip route add {self.address} dev {tap}; echo 1 >/proc/sys/net/ipv4/ip_forward""")
        lab.run("ip", "route", "add", self.address, "via", CLIENT, "dev", "to-client", "onlink",
                on="router")
        # Linux shares the cores among sessions, so like each node it needs one of its own.
        self._guest = lab.spawn(
            "env", "-C", ROOT, "CORES=1", "MEMORY=768M", f"TMPDIR={lab.folder}",
            KERNEL / "real-kernel", "--tap", tap, "--input", "sh", "-c", f"echo {END}0; exec bash",
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=1,
            errors="replace", start_new_session=True)
        self._server = lab.address  # Kerberos goes by its first name.
        self._lines = queue.SimpleQueue()
        threading.Thread(target=self._listen, daemon=True).start()

    def join_network(self):
        self._answer("booting", 300)
        self.run(f"""hostname {self.name}; ip link set eth0 up; : >/etc/resolv.conf; mkdir -p /mnt
            sed -i '1i {self._server} server' /etc/hosts
            ip address add {self.address} dev eth0
            ip route add default via {CLIENT} dev eth0 onlink""")

    def attempt(self, script, timeout=300):
        """Returns the last command's status, and all output."""
        self._guest.stdin.write(f"eval {shlex.quote(script)} </dev/null; echo {END}$?\n")
        return self._answer(script, timeout)

    def run(self, script, timeout=300):
        """Returns the output. The last command must succeed."""
        status, output = self.attempt(script, timeout)
        if status != 0:
            _, kernel = self.attempt("dmesg | tail -n 30")
            raise LabError(f"{self.name}: `{script}` exited with {status}: {output}\n{kernel}")
        return output

    def connections(self, *ports):
        """Each connection to these ports, with a number that a reconnection would change."""
        wanted = " or ".join(f"dport = {port}" for port in ports)
        words = self.run(f"ss -Htne state established '( {wanted} )'").split()
        return {word for word in words if word.startswith("sk:")}

    def _listen(self):
        for line in self._guest.stdout:
            self._lines.put(line)
        self._lines.put(None)

    def _answer(self, what, timeout):
        output = ""
        with contextlib.suppress(queue.Empty):
            while line := self._lines.get(timeout=timeout):
                text, ended, status = line.partition(END)
                output += text
                if ended:
                    return int(status), output.strip()
        raise LabError(f"{self.name} hung or stopped in `{what}`: {output}")


def boot_desks(lab, count=2):
    # Inside the lab, the kernel could not be fetched.
    subprocess.run([KERNEL / "debian-kernel"], check=True, stdout=subprocess.DEVNULL)
    names = "".join(f"10.1.0.{11 + index} desk{1 + index}\n" for index in range(count))
    lab.run("sh", "-c", "cat >>/etc/hosts", input=names)
    desks = [Desk(lab, 1 + index) for index in range(count)]
    for desk in desks:
        desk.join_network()
    return desks

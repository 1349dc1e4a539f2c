"""Debian's nginx, with a master and four workers that run as www-data, serving WebDAV."""

import http.client
import os
import random
import shutil
import ssl
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness.lab import wait_for
from ordeal import Load, run_ordeal

CONFIGURATION = """
load_module /usr/lib/nginx/modules/ngx_http_dav_ext_module.so;
user www-data;
worker_processes 4;
daemon off;
pid /run/nginx.pid;
error_log /var/log/nginx/error.log;
events {{ worker_connections 1024; }}
http {{
    access_log /var/log/nginx/access.log;
    sendfile on;
    keepalive_timeout 1h;
    keepalive_requests 100000000;
    client_body_timeout 1h;
    client_max_body_size 0;
    dav_ext_lock_zone zone=locks:1m timeout=1h;
    server {{
        listen 80 reuseport;
        listen 443 ssl reuseport;
        ssl_certificate {folder}/certificate.pem;
        ssl_certificate_key {folder}/key.pem;
        ssl_protocols TLSv1.3;
        ssl_session_cache shared:sessions:1m;
        root {folder}/share;
        dav_methods PUT DELETE MKCOL COPY MOVE;
        dav_ext_methods PROPFIND OPTIONS LOCK UNLOCK;
        dav_ext_lock zone=locks;
        add_header Worker $pid always;
    }}
}}
"""
LOCK_REQUEST = (b'<?xml version="1.0"?><lockinfo xmlns="DAV:"><lockscope><exclusive/></lockscope>'
                b"<locktype><write/></locktype></lockinfo>")

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="nginx changes user")


@pytest.fixture
def folder():
    """Unlike pytest's own, it is open to the workers."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        folder.chmod(0o755)
        (folder / "share").mkdir()
        shutil.chown(folder / "share", "www-data")
        (folder / "share/secret").write_text("only for root")
        (folder / "share/secret").chmod(0o600)
        (folder / "nginx.conf").write_text(CONFIGURATION.format(folder=folder))
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ed25519", "-nodes", "-subj",
                        "/CN=server", "-keyout", "key.pem", "-out", "certificate.pem"],
                       cwd=folder, check=True, capture_output=True)
        yield folder


@pytest.fixture
def lab(start_lab, folder):
    lab = start_lab(["/usr/sbin/nginx", "-c", folder / "nginx.conf"],
                    data=[folder / "share", "/var/lib/nginx"])
    wait_for(lambda: lab.run("curl", "-s", "http://server/", check=False).returncode == 0, "nginx")
    return lab


class Client(http.client.HTTPConnection):
    """One connection, which is never made again."""

    auto_open = 0

    def __init__(self, lab, tls):
        super().__init__("server")
        self.sock = lab.connect(443 if tls else 80, timeout=30)
        if tls:
            self.sock = tls.wrap_socket(self.sock, server_hostname="server")

    def ask(self, method, path, body=None, **headers):
        self.request(method, path, body, {k.replace("_", "-"): v for k, v in headers.items()})
        return self.reply()

    def reply(self):
        reply = self.getresponse()
        reply.body = reply.read()
        assert not reply.will_close
        return reply


def rewriter(client, path):
    """A step that reads its file back, as it was and under the same tag, and then replaces it."""
    chance = random.Random(path)
    last = {}

    def step():
        if last:
            reply = client.ask("GET", path)
            assert (reply.body, reply.headers["ETag"]) == (last["body"], last["tag"])
        last["body"] = chance.randbytes(chance.choice([10, 5000, 100_000]))
        assert client.ask("PUT", path, last["body"]).status in (201, 204)
        last["tag"] = client.ask("HEAD", path).headers["ETag"]

    return step


class Upload:
    """A PUT under a lock, sent in three parts."""

    def __init__(self, client, path):
        self.client, self.path = client, path
        self.body = random.Random(path).randbytes(300_000)
        self.parts = [self.body[at:at + 100_000] for at in range(0, len(self.body), 100_000)]
        locked = client.ask("LOCK", path, LOCK_REQUEST)
        self.token, self.worker = locked.headers["Lock-Token"], locked.headers["Worker"]
        client.putrequest("PUT", path)
        client.putheader("Content-Length", len(self.body))
        client.putheader("If", f"({self.token})")
        client.endheaders(self.parts.pop(0))

    def finish(self):
        reply = self.client.reply()
        assert (reply.status, reply.headers["Worker"]) == (204, self.worker)
        assert self.client.ask("GET", self.path).body == self.body
        assert self.client.ask("UNLOCK", self.path, Lock_Token=self.token).status == 204


@pytest.mark.timed
@pytest.mark.parametrize("secure", [False, True], ids=["plain", "tls"])
def test_locks_and_half_sent_uploads_survive(lab, folder, secure):
    tls = ssl.create_default_context(cafile=folder / "certificate.pem") if secure else None
    uploads = [Upload(Client(lab, tls), f"/upload{number}") for number in range(40)]
    assert len({upload.worker for upload in uploads}) == 4
    rival = Client(lab, tls)

    def check():
        for upload in uploads:
            assert rival.ask("DELETE", upload.path).status == 423
            upload.client.send(upload.parts.pop(0))

    with Load([rewriter(Client(lab, tls), f"/file{number}") for number in range(8)]) as load:
        run_ordeal(lab, load, check)
    for upload in uploads:
        upload.finish()
        assert rival.ask("DELETE", upload.path).status == 204
    assert sorted(path.name for path in (folder / "share").iterdir()) == ["secret"]


def test_workers_do_not_have_the_reach_of_root(lab):
    assert Client(lab, None).ask("GET", "/secret").status == 403
    log = lab.machine(lab.primary()).state_folder / "logs/var/log/nginx/error.log"
    wait_for(lambda: log.exists() and "Permission denied" in log.read_text(), "nginx's own report")

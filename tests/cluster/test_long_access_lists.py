"""A view applies an access list that is too long for FUSE, and never shows a part of it."""

import test_cover_aside
from covering import VIEW
from viewing import needs_fuse

pytestmark = needs_fuse

start_host = test_cover_aside.start_host


def test_a_long_list_applies_to_each_user(start_host, data):
    host = start_host(data=[data])
    lab = host.lab
    host.start_replicas()
    lab.understudy("init")
    entries = ",".join([*(f"u:{user}:rx" for user in range(2000, 2600)), "u:2600:-", "g:3000:r"])
    lab.understudy("exec", "--", "sh", "-ec", "chmod 755 .; printf text > file; cp /bin/true .; "
                   f"chown 1:1 *; chmod 640 *; setfacl -m {entries} *")
    host.start_cover()
    host.wait_for_mounts(data, VIEW)

    def read(user, group):
        done = lab.run("env", "-C", data, "setpriv", f"--reuid={user}", "--regid=9",
                       f"--groups={group}", "cat", "file", check=False)
        return done.stdout or done.stderr.split(": ")[-1].strip()

    refused = "Permission denied"
    for user, group, outcome in [(0, 9, "text"), (2599, 9, "text"), (2700, 3000, "text"),
                                 (2600, 3000, refused), (2700, 9, refused), (2000, 9, "text")]:
        assert read(user, group) == outcome, (user, group)
    lab.run("env", "-C", data, "setpriv", "--reuid=2000", "sh", "-c", "./true")
    shown = lab.run("getfacl", "-n", data / "file", check=False)
    assert shown.returncode != 0 or shown.stdout.count("user:2") == 601

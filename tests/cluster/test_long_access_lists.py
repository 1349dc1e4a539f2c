"""A view applies an access list that is too long for FUSE, and never shows a part of it."""

import pytest
import test_cover_aside
from covering import VIEW
from test_known_issues import expect, still_open
from viewing import needs_fuse

pytestmark = needs_fuse

start_host = test_cover_aside.start_host

REFUSED = "Permission denied"


@pytest.fixture
def lab(start_host, data):
    host = start_host(data=[data])
    host.start_replicas()
    host.lab.understudy("init")
    entries = ",".join([*(f"u:{user}:rx" for user in range(2000, 2600)), "u:2600:-", "g:3000:r"])
    host.lab.understudy("exec", "--", "sh", "-ec",
                        "chmod 755 .; printf text | tee file public; cp /bin/true .; chown 1:1 *; "
                        f"chmod 640 *; chmod o+r public; setfacl -m {entries} *; "
                        "setfattr -n user.note -v kept file")
    host.start_cover()
    host.wait_for_mounts(data, VIEW)
    return host.lab


def read(lab, file, user, group):
    done = lab.run("env", "-C", file.parent, "setpriv", f"--reuid={user}", "--regid=9",
                   f"--groups={group}", "cat", file.name, check=False)
    return done.stdout or done.stderr.split(": ")[-1].strip()


def expect_all_or_nothing(lab, file):
    shown = lab.run("getfacl", "-n", file, check=False)
    assert shown.returncode != 0 or shown.stdout.count("user:2") == 601


def test_a_long_list_applies_to_each_user(lab, data):
    for user, group, outcome in [(0, 9, "text"), (2599, 9, "text"), (2700, 3000, "text"),
                                 (2600, 3000, REFUSED), (2700, 9, REFUSED), (2000, 9, "text")]:
        assert read(lab, data / "file", user, group) == outcome, (user, group)
    lab.run("env", "-C", data, "setpriv", "--reuid=2000", "sh", "-c", "./true")
    assert "kept" in lab.run("getfattr", "-n", "user.note", data / "file").stdout
    expect_all_or_nothing(lab, data / "file")


@still_open("view-refused-long-access-lists")
def test_a_long_list_is_shown(lab, data):
    expect(lab.run("getfacl", "-n", data / "file", check=False).returncode == 0, "the list")


def test_an_overlay_takes_no_part_of_a_list_for_the_whole(lab, data, tmp_path):
    top = tmp_path / "overlay"
    top.mkdir()
    mounted = lab.run("sh", "-ec", f"mount -t tmpfs layers {top}; cd {top}; mkdir upper work; "
                      f"mount -t overlay -o lowerdir={data},upperdir=upper,workdir=work over {top}",
                      check=False)
    if mounted.returncode != 0:
        pytest.skip("needs overlayfs")
    assert read(lab, top / "public", 0, 9) == "text"
    assert read(lab, top / "public", 2600, 9) == REFUSED
    assert read(lab, top / "file", 2600, 1) == REFUSED
    lab.run("touch", top / "public", check=False)
    expect_all_or_nothing(lab, top / "public")
    assert "system.posix_acl_access" in lab.run("getfattr", "-m-", data / "public").stdout

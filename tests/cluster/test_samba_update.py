"""The manual's recipe for a security update of Samba: old and new sessions respect each other."""

import re

import pytest
from covering import VIEW, Host
from desks import boot_desks
from harness.lab import BUILD, UNDERSTUDY, wait_for
from harness.samba import Client, wait_until_serving
from harness.shares import PASSWORD, USER, smbclient
from impacket import smb3structs
from impacket.smbconnection import SessionError
from scratch_host import recipe
from share_recipes import PAGE, start_samba
from test_keep_sessions import old_sessions
from viewing import mount_types, needs_fuse

APT = "DEBIAN_FRONTEND=noninteractive apt-get -qq -y --allow-downgrades --no-install-recommends"
MOUNT = f"mount -t cifs //server/share /mnt -o user={USER},password={PASSWORD},vers=3.1.1"

pytestmark = pytest.mark.slow


def update(lab):
    """The recipe's last block, which follows the one that installs."""
    commands = recipe(PAGE, "Updating Samba")[-1]
    lab.run("sh", "-ec", f'PATH="{BUILD}:$PATH"; {commands}', on="router", input="", timeout=180)


def assert_keeps_out(holder, rival):
    assert not rival.try_lock(holder.number)
    name = f"private{holder.number}"
    file = holder.session.createFile(holder.tree, name, shareMode=0,
                                     creationDisposition=smb3structs.FILE_OPEN_IF)
    with pytest.raises(SessionError, match="SHARING_VIOLATION"):
        rival.open(name)
    holder.session.closeFile(holder.tree, file)
    rival.session.closeFile(rival.tree, rival.open(name))


def watch(lab, log):
    with log.open("w") as file:
        return lab.spawn("stdbuf", "-oL", *smbclient("notify /"), stdout=file)


def wait_until_told(log, client, name):
    """The watcher may not be watching yet."""
    def is_told():
        client.session.closeFile(client.tree, client.open(name))
        client.session.deleteFile("share", name)
        return name in log.read_text()

    wait_for(is_told, f"news of {name}")


def install_samba(host, version):
    """With all else that is installed from the same source."""
    host.run(f"""{APT} install $(
        dpkg-query -Wf '${{db:Status-Status}} ${{source:Package}} ${{Package}}\\n' |
        awk '/^installed samba / {{ print $3 }}' | xargs apt-cache madison |
        awk '$3 ~ /{version.rpartition("-")[2].replace("+", ".")}$/ {{ print $1 "=" $3 }}')""")
    assert host.run("dpkg-query -Wf '${Version}' samba") == version


def test_locks_hold_between_old_and_new_sessions(scratch_host, tmp_path):
    lab = start_samba(scratch_host)
    wait_until_serving(lab)
    old = Client(lab, 0)
    old_watcher = watch(lab, tmp_path / "old.log")
    wait_until_told(tmp_path / "old.log", old, "first")
    update(lab)
    wait_for(lambda: old_sessions(lab) == {2}, "two old sessions")
    new = Client(lab, 1)
    watch(lab, tmp_path / "new.log")
    for _ in range(2):
        assert_keeps_out(old, new)
        assert_keeps_out(new, old)
        old.upload_more()
        new.upload_more()
        lab.start(*lab.crash())
        lab.wait_ready(180)
    wait_until_told(tmp_path / "old.log", new, "second")
    wait_until_told(tmp_path / "new.log", old, "third")

    old_watcher.kill()
    old.socket.close()
    wait_for(lambda: old_sessions(lab) == {0}, "the old sessions to end")
    assert new.try_lock(old.number)
    # The new smbd still relies on the old one's helper for these.
    latest = Client(lab, 2)
    watch(lab, tmp_path / "latest.log")
    wait_until_told(tmp_path / "new.log", latest, "fourth")
    wait_until_told(tmp_path / "latest.log", new, "fifth")
    assert_keeps_out(new, latest)
    lab.understudy("exec", "--", "smbcontrol", "smbd", "ping", input="")


def test_leases_are_broken_between_two_patch_releases(scratch_host):
    """From the oldest that the archive has to the newest."""
    versions = scratch_host.run("apt-cache madison samba | awk '{ print $3 }'").split()
    if len(set(versions)) < 2:
        pytest.skip("the archive has only one version")
    install_samba(scratch_host, versions[-1])
    lab = start_samba(scratch_host)
    wait_until_serving(lab)
    old, new = boot_desks(lab)
    old.run(MOUNT)
    holder = Client(lab, 0)
    connections = old.connections(445)

    install_samba(scratch_host, versions[0])
    update(lab)
    new.run(MOUNT)
    rival = Client(lab, 1)
    for round in range(2):
        assert_keeps_out(holder, rival)
        assert_keeps_out(rival, holder)
        for writer, reader in (old, new), (new, old):
            name = f"/mnt/{writer.name}-{round}"
            # A close would flush it.
            writer.run(f"{{ printf cached; touch /tmp/{round}; exec sleep inf; }} >{name} &\n"
                       f"until [ -e /tmp/{round} ]; do sleep 0.2; done")
            leases = lab.understudy("exec", "--", "smbstatus", "--locks", input="").stdout
            assert re.search(rf"LEASE\(RWH\).* {writer.name}-{round} ", leases)
            assert reader.run(f"cat {name}") == "cached"
        lab.start(*lab.crash())
        lab.wait_ready(180)
    assert old.connections(445) == connections


@needs_fuse
@pytest.mark.parametrize("is_down", [False, True])
def test_the_package_installs_on_a_covered_host(scratch_host, tmp_path, is_down):
    scratch_host.run("cd /srv; apt-get -qq -o APT::Sandbox::User=root download "
                     "$(dpkg-query -Wf '${Package}=${Version} ' samba samba-common)")
    host = Host(start_samba(scratch_host), tmp_path / "state")
    lab = host.lab
    host.start_cover()
    host.start_replicas()
    lab.understudy("init")
    host.wait_for_mounts("/var/lib/samba", VIEW)
    if is_down:
        host.stop_replicas()
        wait_for(lambda: lab.run("ls", "/var/lib/samba", check=False).returncode, "errors", 90)
        assert lab.run("sh", "-c", "dpkg --install /srv/*.deb", check=False).returncode != 0
    lab.run("sh", "-c", f"{UNDERSTUDY} cover --empty -- dpkg --install /srv/*.deb", timeout=300)
    assert lab.run("dpkg", "--audit").stdout == ""
    assert mount_types(lab, "/var/lib/samba") == VIEW
    if is_down:
        host.start_replicas()
    wait_until_serving(lab)

"""Linux's own clients, with the manual's recipes, through two crashes and a rebuild."""

import re
from functools import partial

import pytest
from desks import boot_desks
from ordeal import Load, run_ordeal
from share_recipes import PASSWORD, USER, start_diod, start_ganesha, start_samba

SMB = f"mount -t cifs //server/share /mnt -o user={USER},password={PASSWORD},vers=3.1.1"
NFS = "mount -t nfs server:/share /mnt -o vers="
CHANNELS = 'interfaces = "198.18.0.1;capability=RSS,speed=10000000000"'
MOUNTS = {
    "smb-signed": (start_samba, f"{SMB},sign"),
    "smb-encrypted": (start_samba, f"{SMB},seal"),
    "smb-multichannel": (partial(start_samba, more_global=CHANNELS),
                         f"{SMB},sign,multichannel,max_channels=3"),
    "nfs4.0": (start_ganesha, f"{NFS}4.0"),
    "nfs4.1": (start_ganesha, f"{NFS}4.1"),
    "nfs4.2": (start_ganesha, f"{NFS}4.2"),
    "9p": (start_diod, "modprobe -a 9p 9pnet_fd; "
           "mount -t 9p 198.18.0.1 /mnt -o trans=tcp,aname=/srv/share,uname=root,access=any"),
}
PORTS = 445, 564, 2049
# Saves a file as an editor does, and notes its sum both here and in the open ledger.
SAVE = """((++count)); head -c $((RANDOM * 16)) /dev/urandom >/tmp/$count &&
    dd if=/tmp/$count of=/mnt/new bs=1M conv=fsync status=none && mv /mnt/new /mnt/$count &&
    (cd /tmp && md5sum $count) | tee -a /tmp/ledger >&9 && sync /dev/fd/9 && rm /tmp/$count"""
TRY_LOCK = "flock --nonblock --conflict-exit-code 75 9"
REFUSALS = (75, ""), (65, "flock: 9: Permission denied")  # As NFS and SMB word it.


def work_through_faults(lab, mount):
    one, two = desks = boot_desks(lab)
    for desk in desks:
        desk.run(mount)
        desk.run("exec 9<>/mnt/ledger")
    one.run(TRY_LOCK)
    connections = [desk.connections(*PORTS) for desk in desks]
    assert all(connections)

    def check():
        assert two.attempt(TRY_LOCK) in REFUSALS

    check()
    with Load([lambda: one.run(SAVE)]) as load:
        run_ordeal(lab, load, check)

    assert [desk.connections(*PORTS) for desk in desks] == connections
    one.run("exec 9>&-")
    two.run("flock --timeout 60 9 && exec 9>&-")
    assert two.run("md5sum </mnt/ledger") == one.run("md5sum </tmp/ledger")
    assert two.run("cd /mnt && md5sum --check --strict ledger").count(": OK") == load.counts[0]
    for desk in desks:
        assert not re.search("reconnect|lost .*lock|reclaim|stale", desk.run("dmesg"), re.I)
    assert not any(each.get("divergences") for each in lab.group()["replicas"])


@pytest.mark.slow
@pytest.mark.parametrize("kind", MOUNTS)
def test_a_mount_keeps_its_files_and_its_lock(scratch_host, kind):
    start, mount = MOUNTS[kind]
    work_through_faults(start(scratch_host), mount)

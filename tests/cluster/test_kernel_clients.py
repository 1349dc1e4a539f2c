"""Linux's own clients, with the manual's recipes, through two crashes and a rebuild."""

import re
from functools import partial

import pytest
from desks import LOAD_CIPHERS, boot_desks
from harness.shares import PASSWORD, USER
from ordeal import Load, run_ordeal
from share_recipes import (blocks, start_diod, start_ganesha, start_ganesha_3,
                           start_ganesha_with_kerberos, start_samba, start_samba_with_kerberos)

SMB = f"{LOAD_CIPHERS}mount -t cifs //server/share /mnt -o vers=3.1.1,user={USER},pass={PASSWORD}"
NFS = "mount -t nfs server:/share /mnt -o vers="
CHANNELS = '[global]\ninterfaces = "198.18.0.1;capability=RSS,speed=10000000000"'
MOUNTS = {
    "smb-signed": (start_samba, f"{SMB},sign"),
    "smb-encrypted": (start_samba, f"{SMB},seal"),
    "smb-multichannel": (partial(start_samba, more_configuration=CHANNELS),
                         f"{SMB},sign,multichannel,max_channels=3"),
    "smb-kerberos": (start_samba_with_kerberos, f"kinit -kt /etc/desk.keytab {USER} && "
                     f"{LOAD_CIPHERS}mount -t cifs //server/share /mnt -o sec=krb5i"),
    "nfs3": (start_ganesha_3, "mkdir -p /run/rpcbind /var/lib/nfs/sm{,.bak}; rpcbind; "
             f"rpc.statd --no-notify; {blocks('NFSv3')[-1]}"),
    "nfs4.0": (start_ganesha, f"{NFS}4.0"),
    "nfs4.1": (start_ganesha, f"{NFS}4.1"),
    "nfs4.2": (start_ganesha, f"{NFS}4.2"),
    "nfs-kerberos": (start_ganesha_with_kerberos, "modprobe rpcsec_gss_krb5; "
                     "mount --mkdir -t rpc_pipefs pipes /run/rpc_pipefs; "
                     f"rpc.gssd -k /etc/desk.keytab; {NFS}4.2,sec=krb5p"),
    "9p": (start_diod, "modprobe -a 9p 9pnet_fd; "
           "mount -t 9p 198.18.0.1 /mnt -o trans=tcp,aname=/srv/share,uname=root,access=any"),
}
USUAL = "smb-signed", "nfs4.2"
PORTS = 445, 564, 2049
# Saves a file as an editor does, and notes its sum both here and in the open ledger.
SAVE = """((++count)); head -c $((RANDOM * 16)) /dev/urandom >/tmp/$count &&
    dd if=/tmp/$count of=/mnt/new bs=1M conv=fsync status=none && mv /mnt/new /mnt/$count &&
    (cd /tmp && md5sum $count) | tee -a /tmp/ledger >&9 && sync /dev/fd/9 && rm /tmp/$count"""
SCRIPT = """python3 -S -c 'import time; from fcntl import *; file = open("/mnt/lock", "a"); {}'"""
TRY_LOCK = SCRIPT.format("lockf(file, LOCK_EX | LOCK_NB)")
WAIT_FOR_LOCK = SCRIPT.format("lockf(file, LOCK_EX)")
HOLD_LOCK = SCRIPT.format('lockf(file, LOCK_EX); open("/tmp/held", "w"); time.sleep(1e6)') + """&
    holder=$!; until [ -e /tmp/held ]; do sleep 0.2; done"""


def assert_locked_out(desk):
    _, output = desk.attempt(TRY_LOCK)
    assert re.search(r"\[Errno (11|13)\] [\w ]+$", output)  # As NFS and SMB word it.


def work_through_faults(lab, mount):
    one, two = desks = boot_desks(lab)
    for desk in desks:
        desk.run(mount)
    one.run("exec 9>/mnt/ledger")
    one.run(HOLD_LOCK)
    connections = [desk.connections(*PORTS) for desk in desks]
    assert all(connections)

    assert_locked_out(two)
    with Load([lambda: one.run(SAVE)]) as load:
        run_ordeal(lab, load, lambda: assert_locked_out(two))

    assert [desk.connections(*PORTS) for desk in desks] == connections
    # With NFSv3 the server must call the waiter back.
    two.run(f"{WAIT_FOR_LOCK} &")
    one.run("sleep 3; kill $holder; exec 9>&-")
    two.run("wait $!")
    assert two.run("md5sum </mnt/ledger") == one.run("md5sum </tmp/ledger")
    assert two.run("cd /mnt && md5sum --check --strict ledger").count(": OK") == load.counts[0]
    for desk in desks:
        assert not re.search("reconnect|lost .*lock|reclaim|stale", desk.run("dmesg"), re.I)
    assert not any(each.get("divergences") for each in lab.group()["replicas"])


@pytest.mark.parametrize("kind", [
    kind if kind in USUAL else pytest.param(kind, marks=pytest.mark.slow) for kind in MOUNTS])
def test_a_mount_keeps_its_files_and_its_lock(scratch_host, kind):
    start, mount = MOUNTS[kind]
    work_through_faults(start(scratch_host), mount)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["nfs3", "nfs4.2"])
def test_nfs_clients_reclaim_their_locks_after_a_restart(scratch_host, kind):
    start, mount = MOUNTS[kind]
    lab = start(scratch_host)
    one, two = desks = boot_desks(lab)
    for desk in desks:
        desk.run(mount)
    one.run("exec 9>/mnt/ledger")
    one.run(HOLD_LOCK)
    one.run(SAVE)
    lab.understudy("restart", timeout=180)
    one.run(SAVE)
    assert_locked_out(two)
    assert two.run("cd /mnt && md5sum --check --strict ledger").count(": OK") == 2
    one.run("kill $holder")
    two.run(WAIT_FOR_LOCK)

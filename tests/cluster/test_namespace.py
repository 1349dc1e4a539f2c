"""docs/namespace.md, to the letter, with Samba, NFS-Ganesha and their stock clients."""

import json
import re
import subprocess

import pytest
from desks import LOAD_CIPHERS, boot_desks
from evaluator import EVALUATOR
from fleets import survey, wait_whole
from harness.lab import UNDERSTUDY, wait_for
from nfs_client import Client
from ordeal import Load
from scratch_host import recipe

PAGE = "namespace.md"
USER, PASSWORD = "alice", "secret"
ROOT, FILES1, FILES2 = (f"198.18.0.{number}" for number in (11, 12, 13))
SIGNED = "-U", f"{USER}%{PASSWORD}", "--client-protection=sign"
MOUNT_SMB = f"{LOAD_CIPHERS}mount -t cifs //{ROOT}/office /mnt -o user={USER},pass={PASSWORD},sign"
# Saves a file in a folder, and notes its sum once the server has confirmed it.
SAVE = """((++count)); head -c $((RANDOM * 4)) /dev/urandom >/tmp/file &&
    dd if=/tmp/file of=/mnt/{0}/$count bs=1M conv=fsync status=none &&
    echo "$(md5sum </tmp/file | cut -c-32)  {0}/$count" >>/tmp/ledger"""


def follow(lab, heading, block=0):
    script = f"PATH={UNDERSTUDY.parent}:$PATH PASSWORD={PASSWORD}\n{recipe(PAGE, heading)[block]}"
    return lab.run("sh", "-ec", script, on="m1", timeout=600).stdout


def start_namespace(host, protocol):
    host.run(f"useradd --no-create-home {USER}")
    lab = host.up(f'command = {json.dumps(EVALUATOR)}\ndata = []\nreplace_after = "never"',
                  machines=3)
    [description] = recipe(PAGE, "Describe it")
    if protocol == "nfs":
        description = (recipe(PAGE, "For NFS")[0].replace("192.0.2.", "10.1.0.")
                       + re.sub("^(protocol|accounts).*", "", description, flags=re.M))
    lab.config.with_name("namespace.toml").write_text(description)
    follow(lab, "Make it")
    if protocol == "smb":
        follow(lab, "Add users")
    else:
        for group in ("files1", "files2"):
            lab.understudy("exec", "--group", group, "--", "find", f"/srv/{group}/files",
                           "-maxdepth", 1, "-perm", 770, "-exec", "chmod", 777, "{}", "+")
    wait_whole(lab)
    return lab


def crash_primary_of(lab, name):
    [group] = [each for each in survey(lab)["groups"] if each["name"] == name]
    lab.crash(*(each["machine"] for each in group["replicas"] if each["name"] == group["primary"]))


def smbclient(lab, host, script, check=True):
    done = lab.run("smbclient", f"//{host}/office", *SIGNED, "-c", script, check=False)
    assert done.returncode == 0 or not check, done.stdout + done.stderr
    return done.stdout + done.stderr


@pytest.mark.slow
def test_smbclient_follows_a_folder_through_a_crash_and_a_move(scratch_host):
    lab = start_namespace(scratch_host, "smb")
    text = scratch_host.run("cat /etc/passwd")
    for host in (ROOT, FILES1, FILES2):
        assert set(re.findall(r"^  (\w+) +D", smbclient(lab, host, "ls"), re.M)) == {
            "sales", "legal", "drawings"}
    smbclient(lab, ROOT, r"put /etc/passwd sales\plan; put /etc/passwd sales\plan:note")
    assert "NT_STATUS" in smbclient(lab, ROOT, r"rename sales\plan drawings\plan", check=False)

    def access_list(host, *change):
        return lab.run("smbcacls", f"//{host}/office", r"sales\plan", *SIGNED, *change).stdout

    access_list(FILES1, "--set", f"ACL:{USER}:ALLOWED/0/FULL,ACL:S-1-5-32-545:DENIED/0/W")
    before = access_list(FILES1, "--numeric"), smbclient(lab, FILES1, r"allinfo sales\plan")
    upload = lab.spawn("smbclient", f"//{ROOT}/office", *SIGNED, "-c", r"put - legal\upload",
                       stdin=subprocess.PIPE)
    upload.stdin.write(b"a" * 3_000_000)
    crash_primary_of(lab, "files1")
    follow(lab, "Split a busy group", 1)
    upload.communicate(b"b" * 1000, 60)
    assert upload.returncode == 0
    assert smbclient(lab, FILES2, r"get legal\upload -").startswith("a" * 3_000_000 + "b" * 1000)

    assert access_list(FILES2, "--numeric") == before[0]
    assert f"FILES2\\{USER}" in access_list(FILES2)
    assert smbclient(lab, FILES2, r"allinfo sales\plan") == before[1]
    for host in (ROOT, FILES1, FILES2):
        assert smbclient(lab, host, r"get sales\plan:note -").startswith(text)

    lab.understudy("exec", "--group", "root1", "--", "pdbedit", "-x", "-u", USER)
    lab.understudy("namespace apply")
    assert "LOGON_FAILURE" in smbclient(lab, FILES2, "ls", check=False)


def test_libnfs_loses_no_write_to_a_move(scratch_host):
    lab = start_namespace(scratch_host, "nfs")
    wait_for(lambda: lab.run("nfs-ls", f"nfs://{FILES1}/office/sales?version=4",
                             check=False).returncode == 0, "the export", 60)
    with pytest.raises(OSError, match="NFS4ERR_MOVED"):
        Client(lab, "/office", "lost", ROOT).call("stat64", f"/.groups/{FILES1}", bytes(256))
    client = Client(lab, "/office", "writer", FILES1)
    sales, legal = (client.open(f"/{folder}/file", 0o102) for folder in ("sales", "legal"))
    client.lock(legal)
    confirmed = []

    def write():
        block = b"%08d" % len(confirmed)
        assert client.write(legal, 0, block) == 8
        try:
            client.write(sales, 8 * len(confirmed), block)
            confirmed.append(block)
        except OSError as error:
            assert re.search("NFS4ERR_(DELAY|STALE)", str(error))

    with Load([write]) as load:
        load.progress()
        crash_primary_of(lab, "files1")
        follow(lab, "Split a busy group", 1)
        load.progress()
    with pytest.raises(OSError, match="NFS4ERR_STALE"):
        client.read(sales, 0, 8)
    moved = lab.run("nfs-cat", f"nfs://{FILES2}/office/sales/file?version=4", text=False).stdout
    assert moved == b"".join(confirmed)
    rival = Client(lab, "/office", "rival", FILES1)
    with pytest.raises(OSError, match="NFS4ERR_DENIED"):
        rival.lock(rival.open("/legal/file"))


@pytest.mark.slow
@pytest.mark.parametrize("protocol, mount", [
    ("smb", MOUNT_SMB), ("nfs", f"mount -t nfs {ROOT}:/office /mnt")], ids=["smb", "nfs"])
def test_linux_works_on_through_crashes_and_a_move(scratch_host, protocol, mount):
    lab = start_namespace(scratch_host, protocol)
    mover, bystander = desks = boot_desks(lab)
    for desk in desks:
        desk.run(mount)
    bystander.run("exec 9<>/mnt/legal/lock; flock 9; ls /mnt/drawings")
    connections = bystander.connections(445, 2049)
    steps = [lambda: bystander.run(f"{SAVE.format('legal')} && {SAVE.format('drawings')}")]
    with Load([*steps, lambda: mover.run(SAVE.format("sales"))]) as load:
        for group in ("files1", "root1"):
            load.progress()
            crash_primary_of(lab, group)
            load.progress()
            lab.start()
            wait_whole(lab)
    with Load([*steps, lambda: mover.attempt(SAVE.format("sales"))]) as load:
        load.progress()
        follow(lab, "Split a busy group", 1)
        load.progress()
    if protocol == "smb":
        mover.run("umount /mnt/sales")
    wait_for(lambda: mover.attempt(SAVE.format("sales"))[0] == 0, "the folder in its new group", 60)
    assert bystander.connections(445, 2049) == connections
    assert mover.attempt("flock --nonblock /mnt/legal/lock true")[0] != 0
    for desk in desks:
        desk.run("cd /mnt && md5sum --quiet --check --strict /tmp/ledger")
    lab.understudy("exec", "--group", "files2", "--directory", "/srv/files2/files", "--", "md5sum",
                   "--quiet", "--check", "--strict", input=mover.run("cat /tmp/ledger"))


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError,
                   reason="journal/bugs/linux-smb-keeps-a-moved-folders-mount.md")
def test_linux_finds_a_moved_folder_by_itself(scratch_host):
    lab = start_namespace(scratch_host, "smb")
    [desk] = boot_desks(lab, 1)
    desk.run(f"{MOUNT_SMB} && echo first >/mnt/sales/file")
    follow(lab, "Split a busy group", 1)
    assert desk.attempt("echo second >/mnt/sales/other")[0] == 0


@pytest.mark.parametrize("old, new, complaint", [
    ('"smb"', '"ftp"', ':1: write protocol = "smb" or "nfs"'),
    ('"smb"', '"nfs"', ':3: "accounts" is not for NFS'),
    ('accounts = "root1"', 'accounts = "root2"', 'there is no [[group]] "root2"'),
    ('accounts = "root1"', 'realm = "EXAMPLE.COM"', "workgroup"),
    ('"drawings"', '"Sales"', 'the folder "sales" is already on line'),
    ('"drawings"', '"a,b"', "has a comma"),
    ('"drawings"', '"../etc"', "is not at the top"),
    ('"files2"', '"files1"', 'the group "files1" is already on line'),
    ("folders", "folder", '"folders"'),
    ('share = "office"', 'share = "office"\nstate = "/srv/{group}/files/x"', "overlap"),
    ('share = "office"', 'share = "office"\nfiles = "/srv/a; b"', "may have only letters"),
    ('"office"', "office", "not valid TOML")])
def test_a_bad_file_is_refused_with_its_line(tmp_path, old, new, complaint):
    (tmp_path / "namespace.toml").write_text(recipe(PAGE, "Describe it")[0].replace(old, new))
    done = subprocess.run([UNDERSTUDY, "namespace", "apply", "--config", tmp_path / "none.toml"],
                          capture_output=True, text=True)
    assert done.returncode == 1 and complaint in done.stderr


def test_samba_accepts_the_settings_of_a_domains_member(tmp_path):
    description = recipe(PAGE, "Describe it")[0].replace('accounts = "root1"',
                                                         recipe(PAGE, "In a domain")[0])
    (tmp_path / "namespace.toml").write_text("\ufeff" + description.replace("\n", "\r\n"))
    (tmp_path / "smb.conf").write_bytes(subprocess.check_output(
        [UNDERSTUDY, "namespace", "settings", "files1", "--file", tmp_path / "namespace.toml"]))
    checked = subprocess.run(["testparm", "-s", "-l", tmp_path / "smb.conf"], text=True,
                             capture_output=True, check=True)
    assert "ROLE_DOMAIN_MEMBER" in checked.stderr and "Unknown" not in checked.stderr
    assert "idmap config example : backend = rid" in checked.stdout

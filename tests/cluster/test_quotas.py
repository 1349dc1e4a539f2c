"""`understudy quota`, as stock SMB and NFS clients meet it."""

import json
import os
import re
import tempfile
from pathlib import Path

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from harness.samba import prepare, wait_until_serving
from harness.shares import USER, ganesha, smbclient
from test_known_issues import expect, still_open

PATIENCE = 120

pytestmark = pytest.mark.skipif(os.getuid() != 0, reason="the servers change user")


def counted(lab):
    def listing():
        found = json.loads(lab.understudy("quota list", "--json").stdout)
        return not found["counting"] and found

    return wait_for(listing, "the count", PATIENCE)


def test_an_smb_user_sees_and_meets_the_limit_also_after_a_rebuild(start_lab):
    def smb(script, size=0):
        done = lab.run(*smbclient(script), input="x" * size, check=False, timeout=PATIENCE)
        return done.stdout + done.stderr

    def check():
        assert re.search(r"\b1024 blocks of size 1024. 4\d\d blocks available", smb("ls"))
        assert "NT_STATUS_DISK_FULL" in smb("put - second", 600_000)
        assert "NT_STATUS" not in smb("rm second")

    with tempfile.TemporaryDirectory() as folder:
        lab = start_lab(**prepare(Path(folder)))
        wait_until_serving(lab)
        assert "NT_STATUS" not in smb("put - first", 600_000)
        lab.understudy("quota set", "--user", USER, "--size", "1MiB")
        counted(lab)
        check()
        [rebuilt] = lab.wipe("primary")
        lab.start(rebuilt)
        wait_for(lambda: lab.understudy("switchover", "--to", rebuilt, check=False).returncode == 0,
                 "the rebuilt replica to lead", PATIENCE)
        check()
        lab.understudy("quota remove", "--user", USER)
        assert "NT_STATUS" not in smb("put - second", 600_000)


@pytest.mark.slow
def test_an_smb_save_that_grows_at_the_limit_is_rescued(start_lab, tmp_path):
    def smb(script, content=""):
        done = lab.run(*smbclient(script), input=content, check=False, timeout=PATIENCE)
        return done.stdout + done.stderr

    def shell(script):
        return lab.understudy("exec", "--", "sh", "-ec", f"cd {share}; {script}").stdout

    with tempfile.TemporaryDirectory() as folder:
        settings = prepare(Path(folder))
        share = settings["data"][0]
        lab = start_lab(**settings)
        wait_until_serving(lab)
        assert "NT_STATUS" not in smb("put - report", "o" * 600_000)
        lab.understudy("snapshot take")
        lab.understudy("quota set", "--user", USER, "--size", "1MiB")
        counted(lab)
        assert "NT_STATUS_DISK_FULL" in smb("put - report", "n" * 2_000_000)
        assert "NT_STATUS" in smb("ls .snapshots/rescued/*")
        lab.crash("primary")
        wait_for(lambda: "were rescued: 1 in" in lab.understudy("status", check=False).stdout,
                 "the note", PATIENCE)
        lab.understudy("export", tmp_path / "image", "--image")
        lab.understudy("export", tmp_path / "tree", "--state", tmp_path / "image")
        [exported] = (tmp_path / "tree/.scratch/rescued").iterdir()
        assert exported.read_text() == "o" * 600_000 and exported.stat().st_mode & 0o77 == 0
        shell("cp .snapshots/rescued/*%report report; rm .snapshots/rescued/*")
        assert shell("cat report") == "o" * 600_000
        assert "rescued" not in lab.understudy("status", check=False).stdout


@pytest.fixture
def outside_scratch():
    """Ganesha asks about the outermost mount of a file system, which would be /tmp."""
    with tempfile.TemporaryDirectory(dir="/var/lib") as folder:
        yield Path(folder)


def test_an_nfs_client_sees_and_meets_its_folders_limit(outside_scratch, start_lab, tmp_path):
    data = outside_scratch
    lab = start_lab(ganesha(data))
    (tmp_path / "large").write_bytes(bytes(2 << 20))

    def nfs(*words):
        return lab.run(*words, check=False, timeout=PATIENCE)

    wait_for(lambda: nfs("nfs-ls", "nfs://server/share?version=4").returncode == 0, "the export",
             PATIENCE)
    lab.understudy("quota set", "--folder", data, "--size", "1MiB")
    lab.understudy("quota set", "--folder", data / "share", "--files", 1)
    assert re.search(r"of +1048576 bytes free",
                     nfs("nfs-ls", "-s", "nfs://server/share?version=4").stdout)
    wait_for(lambda: "NFS4ERR_DQUOT" in nfs("nfs-cp", tmp_path / "large",
                                            "nfs://server/share/large?version=4").stderr,
             "the refusal", PATIENCE)


@still_open("nfs-clients-see-one-quota")
def test_an_nfs_client_sees_an_inner_folders_limit(outside_scratch, start_lab):
    lab = start_lab(ganesha(outside_scratch))

    def size():
        said = lab.run("nfs-ls", "-s", "nfs://server/share?version=4", check=False,
                       timeout=PATIENCE).stdout
        return re.search(r"of +(\d+) bytes free", said)

    wait_for(size, "the export", PATIENCE)
    lab.understudy("quota set", "--folder", outside_scratch / "share", "--size", "1MiB")
    expect(wait_for(size, "the export", PATIENCE)[1] == "1048576", "the folder's limit")


def test_a_folders_limit_counts_what_was_there_and_outlasts_a_rename_and_a_restart(start_lab, data):
    for number in range(3000):
        (folder := data / "team" / str(number % 7)).mkdir(parents=True, exist_ok=True)
        (folder / str(number)).touch()
    lab = start_lab(EVALUATOR, data=[data])
    assert lab.understudy("quota list").stdout == "no quotas are set\n"
    for bad in ([data / "none", "--size", "1MiB"], ["/tmp", "--size", "1MiB"], [data],
                [data, "--size", "lots"]):
        assert lab.understudy("quota set", "--folder", *bad, check=False).returncode == 1
    lab.understudy("quota set", "--folder", f"{data}/team/", "--size", "1MiB")
    lab.understudy("quota set", "--folder", data / "team", "--files", 4000)
    lab.understudy("exec", "--", "mv", "team", "the crew")
    lab.understudy("restart")
    assert counted(lab)["folders"] == [{"path": str(data / "the crew"), "bytes": 8 * 4096,
                                        "files": 3008, "bytes_limit": 1 << 20, "files_limit": 4000}]
    with lab.connect(7000, timeout=PATIENCE) as session:
        assert evaluate(session, "fill('the crew/0/large')") \
            == str(("Disk quota exceeded", (1 << 20) - 8 * 4096))
        assert evaluate(session, "open('elsewhere', 'wb', 0).write(bytes(2000000))") == "2000000"


def two_exports(folder, start_lab):
    server = ganesha(folder / "one")
    (folder / "two").mkdir()
    with open(folder / "one/ganesha.conf", "a") as settings:
        settings.write(f"EXPORT {{ Export_Id = 2; Path = {folder}/two; Pseudo = /two; "
                       "FSAL { Name = VFS; } Access_Type = RW; Squash = none; SecType = sys; }")
    return start_lab(server, data=[folder / "one", folder / "two"])


def size_of_export(lab, name):
    def size():
        said = lab.run("nfs-ls", "-s", f"nfs://server/{name}?version=4", check=False,
                       timeout=PATIENCE).stdout
        return re.search(r"of +(\d+) bytes free", said)

    return int(wait_for(size, "the export", PATIENCE)[1])


@pytest.mark.slow
@still_open("nfs-clients-see-one-quota")
def test_an_nfs_client_sees_a_second_data_folders_limit(outside_scratch, start_lab):
    lab = two_exports(outside_scratch, start_lab)
    lab.understudy("quota set", "--folder", outside_scratch / "one", "--size", "1MiB")
    lab.understudy("quota set", "--folder", outside_scratch / "two", "--size", "2MiB")
    sizes = size_of_export(lab, "share"), size_of_export(lab, "two")
    expect(sizes == (1 << 20, 2 << 20), f"each folder's limit, not {sizes}")

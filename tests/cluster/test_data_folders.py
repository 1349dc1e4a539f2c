"""What becomes of the files when `data` changes, or names its folders through links."""

import errno
import os

import pytest
import test_files
from harness.lab import LabError, wait_for
from operating import editing
from upgrading import REPLICAS, end_old_group, start_old_group, upgrade

start, scratch = test_files.start, test_files.scratch


def set_data(lab, *folders):
    with editing(lab) as config:
        config["group"][0]["data"] = list(map(str, folders))


def expect_refusal(lab, words):
    assert lab.understudy("restart", "--timeout", 1, check=False).returncode != 0
    wait_for(lambda: words in lab.logs(), "a notice")


def exported(lab, target, path, *options):
    lab.understudy("export", target, *options)
    return (target / path.relative_to("/")).read_text()


def test_a_linked_data_folder_is_not_hidden_by_logs(start, tmp_path):
    logs, link = tmp_path / "the-logs", tmp_path / "d"
    (logs / "journal").mkdir(parents=True)
    link.symlink_to(logs / "journal")
    server = start(data=[link], set=[f'logs = ["{logs}"]'])
    server.write(link / "file", "saved")
    assert server.read(logs / "journal/file") == "saved"
    assert exported(server.lab, tmp_path / "out", link / "file") == "saved"


def test_a_link_in_a_scratch_folder_leads_to_data_though_the_host_loses_it(start, data, tmp_path):
    link = tmp_path / "links/share"
    link.parent.mkdir()
    link.symlink_to(data)
    server = start(data=[link])
    server.write(link / "file", "saved")
    link.unlink()
    link.parent.rmdir()
    server.lab.understudy("reload", "--signal", "WINCH")
    assert server.read(link / "file") == "saved"


def test_folders_that_overlap_through_a_link_are_refused(start, data, tmp_path):
    (data / "inner").mkdir()
    link = tmp_path / "link"
    link.symlink_to(data / "inner")
    with pytest.raises(LabError, match="overlap, once symbolic links are followed"):
        start(data=[data, link])

    server = start()
    server.write(link / "file", "saved")
    set_data(server.lab, data, link)
    expect_refusal(server.lab, f"{link} leads into {data} by a symbolic link")
    set_data(server.lab, data)
    server.restart()
    assert server.read(link / "file") == "saved"


def test_a_new_data_folder_does_not_hide_scratch_files(start, data, tmp_path):
    spool = tmp_path / "spool"
    spool.mkdir()
    server = start()
    server(f"os.mkdir('{spool}/deep')")
    server.write(spool / "deep/orders", "three")
    set_data(server.lab, data, spool)
    expect_refusal(server.lab, "would hide the scratch files")
    set_data(server.lab, data)
    server.restart()
    assert server.read(spool / "deep/orders") == "three"


def test_a_folder_that_returns_to_data_has_one_copy_or_none(start, data, scratch):
    folder = scratch / "folder"
    server = start(data=[data, folder])
    server.write(folder / "inner", "the group's")
    set_data(server.lab, data)
    server.restart()
    assert server.read(folder / "inner") == "inner"
    set_data(server.lab, data, folder)
    expect_refusal(server.lab, f"the group has files in {folder} too")
    (folder / "inner").unlink()
    server.restart()
    assert server.read(folder / "inner") == "the group's"


def test_no_folder_leaves_scratch_without_the_hosts_files(start, data, scratch):
    (scratch / "empty/deep").mkdir(parents=True)
    server = start()
    server(f"os.mkdir('{scratch}/own'), os.mkdir('{data}/other')")
    assert server(f"os.rename('{scratch}/folder', '{scratch}/own/folder')") is None
    assert server(f"os.rename('{scratch}/own', '{data}/own')") == "EXDEV"
    assert server("(c := __import__('ctypes')).CDLL(None, use_errno=True).renameat2("
                  f"-100, b'{data}/other', -100, b'{scratch}/own', 2), c.get_errno()") == [
        -1, errno.EXDEV]
    server.lab.understudy("exec", "--", "mv", scratch / "own", data)
    assert exported(server.lab, scratch.parent / "out", data / "own/folder/inner") == "inner"

    assert server(f"os.rename('{scratch}/empty', '{data}/empty')") == "EXDEV"
    assert server.names(scratch / "empty/deep") == []
    assert server(f"os.rename('{scratch}/empty', '{data}/empty')") is None
    (scratch / "empty/deep/late").touch()
    server.lab.understudy("reload")
    assert server.names(data / "empty/deep") == []


def test_an_upgrade_keeps_the_served_copy_of_a_linked_folder(start_lab, data, tmp_path):
    (data / "inner").mkdir()
    (data / "inner/file").write_text("imported")
    link = tmp_path / "a-longer-name"
    link.symlink_to(data / "inner")

    def start_with_both(command):
        lab = start_lab(command, data=[data])
        set_data(lab, data, link)
        return lab

    lab = start_old_group(start_with_both, test_files.COMMAND, "0.3.0")
    test_files.Server(lab).write(link / "file", "served")
    end_old_group(lab, "clean-stop")
    upgrade(lab)
    lab.start(*REPLICAS, "g1")
    wait_for(lambda: "take the first out of `data`" in lab.logs(), "a notice")
    set_data(lab, data)
    lab.understudy("restart")
    assert test_files.Server(lab).read(link / "file") == "served"


def test_an_export_says_that_an_older_list_has_cost_it_a_folder(start, data, tmp_path):
    second = tmp_path / "second"
    second.mkdir()
    server = start(data=[data, second])
    server.write(second / "file", "saved")
    set_data(server.lab, data)
    server.restart()
    assert f"{second} is left out" in server.lab.understudy("export", tmp_path / "meant").stderr
    set_data(server.lab, data, second)
    assert server.lab.understudy("export", tmp_path / "out", check=False).returncode == 1
    assert f"{second} is left out" in (tmp_path / "out/export-losses.txt").read_text()


def test_an_export_keeps_the_servers_empty_scratch_folders(start, scratch, tmp_path):
    server = start()
    server("os.makedirs('/tmp/spool/incoming'), os.mkdir('/run/empty')")
    server.write("/tmp/spool/index", "saved")
    assert server.names(scratch / "folder") == ["inner"]
    server.lab.understudy("export", tmp_path / "out")
    top = tmp_path / "out/.scratch"
    assert sorted(str(path.relative_to(top)) for path in top.rglob("*")) == [
        "run", "run/empty", "tmp", "tmp/spool", "tmp/spool/incoming", "tmp/spool/index"]
    assert os.listxattr(top / "tmp") == server("os.listxattr('/tmp')") == []


def test_an_image_keeps_what_the_server_did_to_the_hosts_scratch_files(start, scratch, tmp_path):
    for name in ("emptied", "again", "closed"):
        (scratch / name).mkdir()
        (scratch / name / "pid").touch()
    server = start()
    server(f"os.chdir('{scratch}'), os.rename('folder', 'renamed'), os.unlink('emptied/pid'), "
           "os.unlink('again/pid'), os.rmdir('again'), os.mkdir('again'), "
           "os.chmod('closed', 0o700)")

    def look():
        names = ("", "renamed", "emptied", "again", "closed")
        return [(server.names(scratch / name), server(f"os.stat('{scratch / name}').st_mode"))
                for name in names]

    before, lab = look(), server.lab
    lab.understudy("export", tmp_path / "image", "--image")
    lab.wipe("a", "b", "c")
    lab.start()
    lab.understudy("init", "--image", tmp_path / "image")
    server.reconnect()
    assert look() == before


def test_a_backup_has_the_groups_folders_and_its_scratch_files(start, data, tmp_path):
    second = tmp_path / "second"
    second.mkdir()
    server = start(data=[data, second])
    lab, paths = server.lab, [data / "file", second / "file", "/var/tmp/upload"]
    for path in paths:
        server.write(path, "saved")
    set_data(lab, data)
    assert exported(lab, tmp_path / "tree", second / "file") == "saved"
    lab.understudy("export", tmp_path / "image", "--image")

    set_data(lab, data, second)
    lab.wipe("a", "b", "c")
    lab.start()
    lab.understudy("init", "--image", tmp_path / "image")
    server.reconnect()
    assert [server.read(path) for path in paths] == ["saved"] * 3

"""A folder keeps its files and its guards when `data` is respelled, widened or narrowed."""

import os

import pytest
import test_files
from test_data_folders import exported, set_data
from upgrading import RELEASES, end_old_group, serve, start_old_group, upgrade

start, scratch = test_files.start, test_files.scratch


def ownership(server, path):
    return server(f"(lambda s: (s.st_mode & 0o7777, s.st_uid))(os.stat('{path}'))")


@pytest.mark.parametrize("before, after", [
    ("link", "disk/share"), ("disk/share", "link"), ("link", "disk"), ("link", "disk/share/in")])
def test_files_follow_another_spelling_and_come_back(start, tmp_path, before, after):
    (tmp_path / "disk/share/in").mkdir(parents=True)
    (tmp_path / "link").symlink_to(tmp_path / "disk/share")
    file = tmp_path / "disk/share/in/file"
    server = start(data=[tmp_path / before], set=['directory="/"'])
    server.write(file, "saved")
    if after == "disk":
        (tmp_path / "disk/share/in").rmdir()
        set_data(server.lab, tmp_path / after)
        assert server.lab.understudy("restart", "--timeout", 1, check=False).returncode != 0
    else:
        set_data(server.lab, tmp_path / after)
        server.restart()
        assert server.read(file) == "saved"
        stored = tmp_path / "link/in/file" if after == "link" else file
        assert exported(server.lab, tmp_path / "out", stored) == "saved"
    if after == "disk/share/in":
        return
    set_data(server.lab, tmp_path / before)
    server.lab.understudy("restart")
    server.reconnect()
    assert server.read(file) == "saved"


def test_widening_keeps_the_folders_closed(start, tmp_path):
    app = tmp_path / "app"
    (app / "var/db").mkdir(parents=True)
    for folder, mode in ((app, 0o750), (app / "var", 0o700)):
        os.chown(folder, 1, 1)
        folder.chmod(mode)
    server = start(data=[app / "var/db"], set=['directory="/"'])
    server.write(app / "var/db/secret", "private")
    os.rmdir(app / "var/db")
    os.rmdir(app / "var")
    set_data(server.lab, app)
    server.restart()
    assert ownership(server, app) == [0o750, 1]
    assert ownership(server, app / "var") == [0o700, 1]
    assert server.read(app / "var/db/secret") == "private"


def test_an_export_guards_a_folder_that_has_left(start, data, tmp_path):
    home = tmp_path / "alice"
    (home / "app").mkdir(parents=True)
    home.chmod(0o700)
    server = start(data=[data, home / "app"])
    server.write(home / "app/secret", "private")
    set_data(server.lab, data)
    server.restart()
    (tmp_path / "out").mkdir()
    assert exported(server.lab, tmp_path / "out", home / "app/secret", "--path",
                    home / "app") == "private"
    assert (tmp_path / f"out{home}").stat().st_mode & 0o777 == 0o700


@pytest.mark.parametrize("release", RELEASES)
def test_an_upgrade_keeps_a_scratch_folder_closed(start_lab, data, scratch, release):
    folder = scratch / "folder"
    lab = start_old_group(start_lab, test_files.COMMAND, release, data=[data])
    test_files.Server(lab)(f"os.chown('{folder}', 1, 1), os.chmod('{folder}', 0o700)")
    end_old_group(lab)
    upgrade(lab)
    serve(lab)
    server = test_files.Server(lab)
    assert ownership(server, folder) == [0o700, 1]
    folder.chmod(0o711)
    lab.understudy("reload")
    assert ownership(server, folder) == [0o711, 0]

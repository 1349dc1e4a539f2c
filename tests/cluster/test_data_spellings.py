"""A respelled `data` folder keeps its files, whatever has become of its old path."""

import pytest
import test_files
from test_data_folders import expect_refusal, exported, set_data

start = test_files.start


def serve_with(server, *folders):
    set_data(server.lab, *folders)
    server.lab.understudy("restart")
    server.reconnect()


def test_files_follow_a_link_that_is_gone(start, data, tmp_path):
    real, link = tmp_path / "disk/db", tmp_path / "link"
    real.mkdir(parents=True)
    link.symlink_to("disk")
    server = start(data=[link / "db"], set=['directory="/"'])
    server.write(link / "db/file", "saved")
    link.unlink()
    serve_with(server, real)
    assert server.read(real / "file") == "saved"
    assert exported(server.lab, tmp_path / "out", real / "file") == "saved"

    serve_with(server, link / "db")
    assert server.read(link / "db/file") == "saved"

    serve_with(server, link / "db", data)
    serve_with(server, data)
    serve_with(server, data, real)
    assert server.read(real / "file") == "saved"


@pytest.mark.parametrize("is_made_anew", [False, True])
def test_a_renamed_folder_does_not_start_empty(start, tmp_path, is_made_anew):
    old, new = tmp_path / "old", tmp_path / "new"
    old.mkdir()
    server = start(data=[old], set=['directory="/"'])
    server.write(old / "file", "saved")
    old.rename(new)
    if is_made_anew:
        old.mkdir()
    set_data(server.lab, new)
    expect_refusal(server.lab, f"{new} would start empty")
    if is_made_anew:
        old.rmdir()
    old.symlink_to(new)
    serve_with(server, new)
    assert server.read(new / "file") == "saved"


def test_folders_that_were_served_side_by_side_keep_their_own_files(start, tmp_path):
    """The name `old` was once that of the other folder."""
    old, new = tmp_path / "old", tmp_path / "new"
    old.mkdir()
    server = start(data=[old], set=['directory="/"'])
    server.write(old / "file", "first")
    old.rename(new)
    old.symlink_to(new)
    serve_with(server, new)
    old.unlink()
    old.mkdir()
    serve_with(server, new, old)
    server.write(old / "file", "second")
    for folder, text in ((new, "first"), (old, "second"), (new, "first")):
        serve_with(server, folder)
        assert server.read(folder / "file") == text


def test_a_rename_is_seen_through_a_scratch_folder_that_the_server_changed(start, tmp_path):
    """Its copies of the host's folders then stay, whatever becomes of those."""
    old, new = tmp_path / "old", tmp_path / "new"
    (old / "db").mkdir(parents=True)
    server = start(data=[old / "db"], set=['directory="/"'])
    server.write(old / "db/file", "saved")
    server.write(old / "pid", "1")
    old.rename(new)
    old.symlink_to(new)
    serve_with(server, new / "db")
    assert server.read(new / "db/file") == "saved"

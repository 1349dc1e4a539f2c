"""`init` does not form a group whose files leave its server no room."""

import test_cover_aside
from operating import editing

start_host = test_cover_aside.start_host


def test_init_refuses_more_files_than_there_is_room_for(start_host, data):
    host = start_host(data=[data])
    lab = host.lab
    (data / "large").write_bytes(b"x" * (80 << 20))
    (data / "kept").write_bytes(b"y" * (20 << 20))
    # Only the last replica is short of room.
    (host.folder / "c").mkdir(parents=True)
    lab.run("mount", "-t", "tmpfs", "-o", "size=300M", "disk", host.folder / "c")
    host.start_replicas()
    refused = lab.understudy("init", check=False)
    assert refused.returncode == 1 and "its files take 101 MiB" in refused.stderr

    (data / "large").unlink()
    with editing(lab) as config:
        config["group"][0]["volume_limit"] = "16MiB"
    assert "room for 16 MiB" in lab.understudy("init", check=False).stderr
    lab.understudy("init", "--accept-full-volume")
    assert lab.understudy("exec", "--", "ls").stdout == "kept\n"

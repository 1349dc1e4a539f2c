"""A log on a device of its own: `replica --log`."""

import pytest
from harness.lab import UNDERSTUDY, LabError, wait_for
from harness.recovery import copies_made_by
from harness.servers import diod, redis
from operating import under_load


def start_with_log(lab, name, folder):
    program = lab.folder / "with-log"
    program.write_text(f'#!/bin/sh\nexec {UNDERSTUDY} "$@" --log {folder}\n')
    program.chmod(0o755)
    try:
        lab.start(name, program=program)
        lab.wait_ready()
    finally:
        program.write_text(f'#!/bin/sh\nexec {UNDERSTUDY} "$@"\n')


def mount_device(lab, name):
    device = lab.folder / f"{name}.device"
    device.mkdir()
    lab.run("mount", "-t", "tmpfs", "-o", "size=2g", "device", device, on="router")
    return device


def test_logs_move_out_and_back_under_load(start_lab, data):
    server = diod(data)
    lab = start_lab(server)
    with under_load(lab, server):
        for name in "abc":
            lab.stop(name)
            start_with_log(lab, name, mount_device(lab, name))
        for _ in range(2):
            lab.start(*lab.crash("primary"))
            lab.wait_ready()
        for name in "abc":
            state, device = lab.machine(name).state_folder, lab.folder / f"{name}.device"
            assert (state / "log").readlink() == device / "log"
            lab.stop(name)
            start_with_log(lab, name, state)
            assert (state / "log/current").is_dir() and not (state / "log").is_symlink()
            assert lab.run("ls", "-A", device, on="router").stdout == ""
            lab.run("umount", device, on="router")


def test_a_device_that_is_absent_is_refused_and_an_old_one_loses_nothing(start_lab, data, tmp_path):
    lab = start_lab(redis(data))
    [name] = lab.stop("backup")
    device, old, away = (tmp_path / each for each in ("device", "old", "away"))
    start_with_log(lab, name, device)
    lab.stop(name)
    lab.run("cp", "-a", device, old, on="router")
    lab.start(name)
    lab.wait_ready()
    [other] = set(lab.backups()) - {name}
    with lab.connect(6379, timeout=60) as client:
        lab.crash(other)
        client.sendall(b"SET key confirmed\r\n")
        assert client.recv(5) == b"+OK\r\n"
        lab.crash(name)
        device.rename(away)
        device.mkdir()
        refused = lab.run(UNDERSTUDY, "replica", "--config", lab.config, "--name", name, "--state",
                          lab.machine(name).state_folder, on="router", check=False)
        assert refused.returncode == 1 and "Mount its device" in refused.stderr
        assert not list(device.iterdir())

        old.rename(device)
        [primary] = lab.crash(*({"a", "b", "c"} - {name, other}))
        lab.start(name, other)
        with pytest.raises(LabError):
            lab.wait_ready(timeout=3)
        lab.start(primary)
        lab.wait_ready()
        client.sendall(b"GET key\r\n")
        assert client.recv(100) == b"$9\r\nconfirmed\r\n"


def test_an_export_finds_the_log_and_the_server_does_not(start_lab, data, tmp_path):
    lab = start_lab(redis(data))
    [name] = lab.stop("backup")
    start_with_log(lab, name, tmp_path / "device")
    assert not copies_made_by(lab, name)[1:]
    assert lab.understudy("exec", "--", "ls", tmp_path / "device/log", check=False).returncode != 0
    lab.understudy("exec", "--", "sh", "-c", f"echo confirmed >{data}/file")
    lab.wait_ready()
    lab.stop(name)
    export = [UNDERSTUDY, "export", "--state", lab.machine(name).state_folder]
    lab.run(*export, tmp_path / "export", on="router")
    assert (tmp_path / "export" / data.relative_to("/") / "file").read_text() == "confirmed\n"
    (tmp_path / "device").rename(tmp_path / "away")
    refused = lab.run(*export, tmp_path / "second", on="router", check=False)
    assert refused.returncode == 1 and "Mount its device" in refused.stderr


def test_status_names_a_stuck_state_disk(start_lab, data, tmp_path):
    lab = start_lab(redis(data))
    [name] = lab.stop("backup")
    state, image = lab.machine(name).state_folder, tmp_path / "image"
    lab.run("sh", "-ec", 'mkfs.ext4 -q "$2" 4G; mv "$1" "$1.old"; mkdir "$1";'
            'mount -o loop "$2" "$1"; cp -a "$1.old/." "$1"', "sh", state, image, on="router")
    start_with_log(lab, name, mount_device(lab, name))

    def why():
        return next(each["why"] for each in lab.group()["replicas"] if each["name"] == name)

    lab.run("fsfreeze", "--freeze", state, on="router")
    try:
        lab.understudy("exec", "--", "sh", "-c", f"head -c 200M /dev/urandom >{data}/file")
        wait_for(lambda: why() == "its disk is stuck", "status to name the disk")
    finally:
        lab.run("fsfreeze", "--unfreeze", state, on="router")
    lab.wait_ready()
    lab.stop(name)
    lab.run("umount", state, lab.folder / f"{name}.device", on="router")

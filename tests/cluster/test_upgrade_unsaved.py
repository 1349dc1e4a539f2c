"""An upgrade keeps what only the old server's memory and its view of the host held."""

import re
import time

import pytest
import test_files
from deadly import MIB, OomKiller
from harness.lab import wait_for
from test_data_folders import set_data
from upgrading import (REPLICAS, each_release, end_old_group, finish, old_programs, serve,
                       since_0_3, spawn_upgrade, start_old_group, upgrade)

scratch = test_files.scratch


@each_release
def test_the_hosts_names_in_scratch_stay_removed_and_renamed(start_lab, data, scratch, release):
    top = scratch / "top"
    (top / "folder/deep").mkdir(parents=True)
    for name in ("removed", "renamed", "untouched", "folder/inner", "folder/deep/removed"):
        (top / name).write_text(name)
    lab = start_old_group(start_lab, test_files.COMMAND, release, data=[data])
    assert test_files.Server(lab)(
        f"os.chdir('{top}') or os.remove('removed') or os.remove('folder/deep/removed') or "
        "os.rename('renamed', 'file') or os.rename('folder', 'moved')") is None
    end_old_group(lab)
    upgrade(lab)
    serve(lab)
    server = test_files.Server(lab)
    assert server.names(top) == ["file", "moved", "untouched"]
    assert server.read(top / "moved/inner") == "folder/inner"
    assert server.names(top / "moved/deep") == []


@pytest.mark.parametrize("left_before", [False, True])
def test_a_linked_folder_may_leave_data_before_the_first_start(start_lab, data, tmp_path,
                                                               left_before):
    """Release 0.3.0 imported it twice, and served the inner copy while that was in `data`."""
    (data / "inner").mkdir()
    (data / "inner/file").write_text("imported")
    link = tmp_path / "a-longer-name"
    link.symlink_to(data / "inner")

    def start_with_both(command):
        lab = start_lab(command, data=[data])
        set_data(lab, data, link)
        return lab

    lab = start_old_group(start_with_both, test_files.COMMAND, "0.3.0")
    test_files.Server(lab).write(link / "file", "outdated" if left_before else "served")
    if left_before:
        set_data(lab, data)
        lab.run(old_programs("0.3.0") / "understudy", "restart", "--config", lab.config,
                on="router")
        test_files.Server(lab).write(link / "file", "served")
    end_old_group(lab, "clean-stop")
    set_data(lab, data)
    upgrade(lab)
    serve(lab)
    server = test_files.Server(lab)
    assert server.read(link / "file") == "served"
    server.restart()
    assert server.read(link / "file") == "served"


LARGE = f"len(large := b'x' * {200 * MIB})"


def short_of_memory(upgrades, times=None):
    return OomKiller([each.pid for each in upgrades], 150 * MIB, times)


def end_with_a_large_server(start_lab, data, release):
    lab = start_old_group(start_lab, test_files.COMMAND, release, data=[data])
    server = test_files.Server(lab)
    server("signal.signal(15, lambda *_: [os.mkdir('saved'), os._exit(0)])")
    server(LARGE)
    end_old_group(lab)
    return lab


def expect_a_save(lab, data):
    upgrade(lab)
    serve(lab)
    assert test_files.Server(lab).names(data) == ["saved"]


@since_0_3
def test_an_upgrade_stops_before_the_old_release_kills_the_server(start_lab, data, release):
    lab = end_with_a_large_server(start_lab, data, release)
    running = [spawn_upgrade(lab, name) for name in REPLICAS]
    with short_of_memory(running, times=1):
        assert all("would kill the server" in said for said in finish(running, 1))
    expect_a_save(lab, data)


def blindfold(tmp_path, release):
    """Old programs, and a file for whose removal their `status` waits."""
    programs, blind = tmp_path / "programs", tmp_path / "blind"
    programs.mkdir()
    (programs / "understudy-runtime").touch()
    (programs / "understudy").write_text(
        f'#!/bin/sh\nwhile [ "$1" = status ] && [ -e {blind} ]; do sleep 0.1; done\n'
        f'exec {old_programs(release)}/understudy "$@"\n')
    (programs / "understudy").chmod(0o755)
    blind.touch()
    return programs, blind


# As in a container whose manager has the one seccomp listener that Linux allows.
BESIDE_A_LISTENER = ["/usr/bin/python3", "-c", """
import ctypes, os, struct, sys
libc, allow_all = ctypes.CDLL(None), ctypes.c_uint64(0x7fff0000 << 32 | 6)
libc.prctl(38, 1, 0, 0, 0)
os.set_inheritable(libc.syscall(317, 1, 8, struct.pack("HP", 1, ctypes.addressof(allow_all))), True)
os.execv(sys.argv[1], sys.argv[1:])
"""]


@since_0_3
def test_an_upgrade_that_is_slow_to_look_still_stops_in_time(start_lab, data, tmp_path, release):
    programs, blind = blindfold(tmp_path, release)
    lab = end_with_a_large_server(start_lab, data, release)
    running = [spawn_upgrade(lab, name, programs=programs, environment=BESIDE_A_LISTENER)
               for name in REPLICAS]
    with short_of_memory(running) as killer:
        wait_for(lambda: sum(bool(killer.victims[each.pid]) for each in running) >= 2,
                 "two deaths", 120)
        time.sleep(2)  # For more deaths, which must not come.
        blind.unlink()
        assert all("would kill the server" in said for said in finish(running, 1))
    expect_a_save(lab, data)


def end_with_a_large_request(start_lab, data):
    lab = start_old_group(start_lab, test_files.COMMAND, "0.4.0", data=[data])
    server = test_files.Server(lab)
    server("os.mkdir('kept')")
    server(f"{LARGE}, sum(range(50_000_000)), os.mkdir('dropped')")  # Time to be killed in.
    end_old_group(lab)
    return lab


def entry_named_by(refusals):
    [entry] = {re.search(r"add --force --accept-data-loss-from (\d+)", said)[1]
               for said in refusals}
    return entry


def test_upgrades_that_look_late_refuse_as_the_first_did(start_lab, data, tmp_path):
    programs, blind = blindfold(tmp_path, "0.4.0")
    lab = end_with_a_large_request(start_lab, data)
    first = spawn_upgrade(lab, "a", "--force")
    late = [spawn_upgrade(lab, name, "--force", programs=programs) for name in "bc"]
    with short_of_memory([first, *late]):
        entry = entry_named_by(finish([first], 1))
        blind.unlink()
        assert entry_named_by(finish(late, 1)) == entry


def test_writes_that_no_replica_can_repeat_are_dropped_only_by_name(start_lab, data):
    lab = end_with_a_large_request(start_lab, data)
    running = [spawn_upgrade(lab, name, "--force") for name in REPLICAS]
    with short_of_memory(running):
        entry = entry_named_by(finish(running, 1))
    running = [spawn_upgrade(lab, name, "--force", "--accept-data-loss-from", entry)
               for name in REPLICAS]
    with short_of_memory(running):
        finish(running)
    serve(lab)
    assert "kept" in test_files.Server(lab).names(data)

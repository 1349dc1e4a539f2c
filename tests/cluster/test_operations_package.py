"""The Debian package and `cmake --install`, unpacked away from the checkout."""

import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness.lab import BUILD
from harness.servers import diod
from operating import editing, spawn_node, under_load, wait_protected


def output_of(*command, **options):
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE, **options).stdout


@pytest.fixture(scope="module")
def root():
    """The package's files, where any user can reach them."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        folder.chmod(0o755)
        output_of("cpack", "--config", BUILD / "CPackConfig.cmake", "-B", folder)
        [package] = folder.glob("*.deb")
        output_of("dpkg-deb", "--extract", package, folder / "root")
        yield folder / "root"


def unit(root, node):
    return root / f"usr/lib/systemd/system/understudy-{node}@.service"


def capabilities(root, node):
    """As setpriv spells them."""
    [names] = re.findall(r"^AmbientCapabilities=(.*)", unit(root, node).read_text(), re.MULTILINE)
    return ",".join(["-all", *(name.lower().replace("cap_", "+") for name in names.split())])


@pytest.mark.timed
@pytest.mark.skipif(os.geteuid() != 0, reason="changes user")
def test_the_package_survives_a_crash_with_the_privileges_of_its_units(root, start_lab, data):
    (data / "private").write_text("secret")
    (data / "private").chmod(0o600)
    server = diod(data)
    lab = start_lab(server)
    lab.stop("a", "b", "c", "g1")
    with editing(lab) as config:
        config["group"][0]["user"] = "root"

    def confined(node, *options):
        allowed = capabilities(root, node)
        return ["setpriv", *options, "--no-new-privs", f"--bounding-set={allowed}",
                f"--inh-caps={allowed}", f"--ambient-caps={allowed}", root / "usr/bin/understudy"]

    # It keeps its user, since without udev /dev/net/tun may be root's alone.
    spawn_node(lab, "gateway", "g1", "g1", program=confined("gateway"))
    lab.run("ip", "route", "replace", lab.address, "via", lab.machine("g1").address,
            "dev", "to-g1", "onlink", on="router")
    unprivileged = confined("replica", "--reuid=nobody", "--regid=nogroup", "--clear-groups")
    for name in "abc":
        state = root.parent / f"state-{name}"
        state.mkdir()
        shutil.chown(state, "nobody")
        spawn_node(lab, "replica", name, name, "--state", state, program=unprivileged)
    assert "export" in lab.understudy("init", "--timeout", 30).stdout
    wait_protected(lab)
    runtime = lab.group()["replicas"][0]["runtime_pid"]
    assert re.search(r"CapPrm:\s+0+\n", Path(f"/proc/{runtime}/status").read_text())
    with under_load(lab, server):
        lab.crash(lab.primary())
    assert lab.run("diodcat", "-s", lab.address, "-a", data, "private").stdout == "secret"


def test_cmake_installs_a_working_program_and_valid_units(tmp_path, start_lab, data):
    prefix = tmp_path / "prefix"
    output_of("cmake", "--install", BUILD, "--prefix", prefix)
    for node in ["replica", "gateway", "cover", "mirror", "machine"]:
        service = prefix / f"lib/systemd/system/understudy-{node}@.service"
        assert f"ExecStart={prefix}/bin/understudy {node} " in service.read_text()
        assert output_of("systemd-analyze", "verify", "--man=no", service,
                         stderr=subprocess.STDOUT) == ""
    (data / "greeting").write_text("hello")
    lab = start_lab(diod(data), program=prefix / "bin/understudy")
    assert lab.run("diodcat", "-s", lab.address, "-a", data, "greeting").stdout == "hello"


def test_the_units_run_the_packaged_program(root):
    assert "ExecStart=/usr/bin/understudy replica " in unit(root, "replica").read_text()


def test_a_boot_starts_the_covers_and_an_upgrade_restarts_them(root, tmp_path):
    assert os.access(root / "usr/lib/systemd/system-generators/understudy-covers", os.X_OK)
    [package] = root.parent.glob("*.deb")
    script = output_of("dpkg-deb", "--info", package, "postinst")
    tools = """
    systemctl() { echo "$@"; }; stat() { :; }; cat() { echo 1048576; }
    """
    script = script.replace("systemd-sysusers", ":").replace("/run/systemd/system", str(tmp_path))
    assert re.search(r"^try-restart .*understudy-cover@\*.* understudy-mirror@\*",
                     output_of("sh", "-c", tools + script, "postinst", "configure"), re.MULTILINE)


def test_a_replica_is_not_killed_for_reading_a_long_log(root):
    assert "\nTimeoutStartSec=infinity\n" in unit(root, "replica").read_text()


def test_the_manual_and_completion_know_every_command(root):
    program = root / "usr/bin/understudy"
    commands = re.findall(r"^  ([a-z]+) ", output_of(program, "--help"), re.MULTILINE)
    manual = output_of("man", "-l", root / "usr/share/man/man1/understudy.1.gz")

    def complete(line):
        script = ('source "$1"; shift; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); '
                  '_understudy "$1" "${@: -1}"; echo "${COMPREPLY[@]}"')
        return output_of("bash", "-c", script, "-",
                         root / "usr/share/bash-completion/completions/understudy",
                         program, *line.split(" ")).split()

    assert len(commands) > 10 and set(commands) <= set(complete(""))
    assert all(f"\n   {command}\n" in manual for command in commands)
    assert complete("status --wa") == ["--watch"]
    example = root / "etc/understudy/understudy.toml"
    assert complete(f"switchover --config {example} --to ") == ["a", "b", "c"]

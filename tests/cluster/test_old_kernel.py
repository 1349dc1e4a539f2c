"""Servers on Linux 6.1 on AMD, where cpuid cannot be trapped: imitated, mixed with other hosts, and
booted."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
import test_servers_languages as languages
from evaluator import EVALUATOR, evaluate
from harness import load as generator
from harness.lab import BUILD, ROOT, UNDERSTUDY
from harness.recovery import wait_for_checkpoints
from harness.servers import diod, redis
from old_kernel import ON_OLD_KERNEL
from ordeal import Load, run_ordeal
from recovery_scale import SETTINGS

REAL_KERNEL = ROOT / "tests/old_kernel/real-kernel"
NGINX = """
daemon off; pid /tmp/nginx.pid; events {{}}
http {{
    client_body_temp_path /tmp/1; proxy_temp_path /tmp/2; fastcgi_temp_path /tmp/3;
    uwsgi_temp_path /tmp/4; scgi_temp_path /tmp/5;
    server {{ listen 443 ssl; ssl_certificate {0}/pem; ssl_certificate_key {0}/pem; return 200; }}
}}
"""
# The dynamic loader keeps what cpuid told it, and its code has the most marks.
HASH_OF_LOADER = """__import__("zlib").crc32(b"".join(
    __import__("ctypes").string_at(start, end - start) for line in open("/proc/self/maps")
    if "ld-linux" in line for start, end in [[int(n, 16) for n in line.split()[0].split("-")]]))"""


def check_diod(folder):
    (folder / "file").write_text("text")
    return ["--data", folder, "--client", f"diodcat -s 127.0.0.1:$PORT -a {folder} file", "--",
            *diod(folder).command]


def check_redis(folder):
    return ["--client", "redis-benchmark -p $PORT -n 200 -q", "--", *redis(folder).command]


def check_nginx(folder):
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=x",
                    "-keyout", "pem", "-out", "pem"], cwd=folder, check=True, capture_output=True)
    (folder / "nginx.conf").write_text(NGINX.format(folder))
    return ["--client", "curl -sk https://127.0.0.1:$PORT/", "--", "nginx", "-c",
            folder / "nginx.conf"]


def check_node(_):
    return ["--client", "curl -s http://127.0.0.1:$PORT/", "--", "node", "-e", """
        require('http').createServer((_, reply) => reply.end(
            Math.random() + require('crypto').randomUUID())).listen(80)"""]


def check_nats(_):
    return ["--", "nats-server"]


def check_samba(folder):
    places = "".join(f"{kind} = {folder}\n" for kind in
                     ("private dir", "state directory", "cache directory", "lock directory"))
    (folder / "smb.conf").write_text(
        f"[global]\nsmb ports = 445\nlogging = file\nload printers = no\nmap to guest = bad user\n"
        f"{places}[share]\npath = {folder}\nguest ok = yes\n")
    return ["--port", 445, "--data", folder, "--client",
            f"smbclient -s {folder}/smb.conf -N //127.0.0.1/share -p $PORT -c ls", "--",
            "smbd", "--foreground", "--no-process-group", "-s", folder / "smb.conf"]


def check_postgresql(folder):
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    shutil.chown(folder, "postgres")
    subprocess.run([programs / "initdb", "--no-sync", "-A", "trust", folder], user="postgres",
                   cwd="/", check=True, capture_output=True)
    client = "until pg_isready -h 127.0.0.1 -p $PORT; do sleep 0.1; done; " \
             "psql -h 127.0.0.1 -p $PORT -U postgres -c 'SELECT random(), gen_random_uuid()'"
    return ["--user", "postgres", "--data", folder, "--client", client, "--",
            programs / "postgres", "-D", folder, "-h", "*"]


@pytest.mark.skipif(os.getuid() != 0, reason="these servers change user")
@pytest.mark.parametrize("words", [check_diod, check_redis, check_nginx, check_node, check_nats,
                                   check_samba, check_postgresql])
def test_stock_servers_pass_the_check(words):
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o755)
        done = subprocess.run([ON_OLD_KERNEL, "check", *map(str, words(Path(name)))], text=True,
                              capture_output=True, timeout=120)
    assert done.returncode == 0 and "same memory" in done.stdout, done.stdout + done.stderr
    assert "warning" not in done.stderr


def start_mixed(start_lab, server):
    """The primary is on the old kernel and the backups are not, unless this machine is old too."""
    lab = start_lab(server, set=SETTINGS, program=ON_OLD_KERNEL)
    for backup in lab.backups():
        lab.stop(backup)
        lab.start(backup, program=UNDERSTUDY)
        lab.wait_ready()
    return lab


def assert_none_diverged(lab):
    assert not any(each.get("divergences") for each in lab.group()["replicas"])


@pytest.mark.timed
def test_connections_survive_a_crash_and_a_rebuild(start_lab, server):
    lab = start_lab(server, set=SETTINGS, program=ON_OLD_KERNEL)
    with generator.Load(lab, server, connections=300) as load:
        wait_for_checkpoints(lab)
        [victim] = lab.crash()
        load.wait_until_flowing()
        lab.wipe(victim)
        lab.start(victim)
        lab.wait_ready()
        lab.crash()
        load.wait_until_flowing()
        load.finish().check()
    assert_none_diverged(lab)


@pytest.mark.timed
@pytest.mark.parametrize("command", [languages.node, languages.static_go])
def test_sessions_move_between_kinds_of_host(start_lab, tmp_path, command):
    lab = start_mixed(start_lab, command(tmp_path))
    with Load([languages.session(lab) for _ in range(4)]) as load:
        load.progress(steps=200)
        run_ordeal(lab, load, lambda: None)
    assert_none_diverged(lab)


def test_a_program_has_the_same_memory_on_both_kinds_of_host(start_lab):
    lab = start_mixed(start_lab, EVALUATOR)
    # A new process, so that each replica loads it by itself.
    script = f"print({HASH_OF_LOADER}, __import__('ssl').RAND_bytes(8).hex())"
    in_child = f"__import__('subprocess').check_output(['/usr/bin/python3', '-c', {script!r}])"
    with lab.connect(7000) as connection:
        answers = []
        for _ in range(2):
            answers.append(eval(evaluate(connection, in_child)).split())
            assert_none_diverged(lab)
            lab.start(*lab.crash())
            lab.wait_ready()
    assert answers[0][1] != answers[1][1]
    assert_none_diverged(lab)


def on_real_kernel(*command):
    done = subprocess.run([REAL_KERNEL, *command], cwd=ROOT, text=True, capture_output=True)
    assert done.returncode == 0, (done.stdout + done.stderr)[-10_000:]
    return done.stdout


@pytest.mark.slow
def test_system_calls_agree_with_the_real_kernel():
    on_real_kernel("python3", "tests/syscalls/compare.py", "--restores=20")


@pytest.mark.slow
def test_a_crash_is_survived_on_the_real_kernel():
    tests = "tests/cluster/test_main_job.py"
    output = on_real_kernel("sh", "-c", f"""uname -r && python3 -m pytest -q \
        {tests}::test_diodcat_reads_an_imported_file_across_a_crash \
        {tests}::test_redis_cli_keeps_its_transaction""")
    assert output.startswith("6.1.") and "2 passed" in output


@pytest.mark.slow
def test_the_package_survives_a_crash_on_the_real_kernel(tmp_path):
    subprocess.run(["cpack", "--config", BUILD / "CPackConfig.cmake", "-B", tmp_path], check=True)
    [package] = tmp_path.glob("*.deb")
    output = on_real_kernel("--systemd", "--share", tmp_path,
                            REAL_KERNEL.with_name("packaged-crash"), package)
    assert output.startswith("6.1.") and "every byte arrived" in output
